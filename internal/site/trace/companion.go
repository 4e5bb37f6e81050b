package trace

import "golang.org/x/sys/unix"

// A Companion sees more of a program than the tracer needs, and may change what that is told. It is called on the tracer's
// thread, while the thread that it hears of is stopped. A program that has one cannot read the time stamp counter without a fault.
type Companion interface {
	// Filter stops at further calls, with the index Unindexed. It must pass those at which the tracer's own does.
	Filter() *unix.SockFprog
	// Starting comes just before the first process is made.
	Starting()
	// Called hears of each call at which either filter stops, and reports whether Returned is to follow.
	Called(*Call) bool
	Returned(c *Call, result int64)
	Forked(parent, child int)
	// Replaced follows an exec.
	Replaced(thread int)
	Gone(thread int, status unix.WaitStatus)
	// Faulted follows SIGSEGV, and reports whether the program is to be spared it.
	Faulted(thread int, await Await) bool
}

// Unindexed marks the stops of a Companion's filter.
const Unindexed = unix.SECCOMP_RET_DATA

// Filters returns the tracer's own, with the fewest and the most stops that it has beside a Companion, whose filter must fit both.
// A program that is Shared has none.
func Filters() (least, most *unix.SockFprog) {
	return scope{sleeps: true}.filter(), scope{sleeps: true, closes: true, maps: true, inputs: true, clones: true}.filter()
}

// A Call is one that a thread is making.
type Call struct {
	Thread int
	Number uint64
	Args   [6]uint64
	From   uint64 // the address after its instruction
	Narrow bool   // it is a 32-bit one
	// Whole may be set by Called. Freeze then waits for the call's end, since it would come back short.
	Whole bool
}

// Push returns the address of some words, which it puts below what the thread uses of its stack, or zero if there is no room.
func (c *Call) Push(words ...uintptr) uint64 { return push(&thread{id: c.Thread}, words...) }

// SetArgument changes one, and leaves Args as it was.
func (c *Call) SetArgument(arg int, value uint64) { setArgument(&thread{id: c.Thread}, arg, value) }

// SetResult changes that of a call which has returned.
func (c *Call) SetResult(value int64) { setResult(&thread{id: c.Thread}, uint64(value)) }

// Await returns a thread's next stop or its end, to a caller that has set it going behind the tracer's back.
type Await func(thread int) unix.WaitStatus

// await keeps all other news, and that of an end, for the tracer. To wait for one thread alone would hang if its process were killed.
func (t *tracer) await(id int) unix.WaitStatus {
	for seen := 0; ; seen++ {
		if seen == len(t.backlog) {
			var c change
			if c.thread = t.wait(unix.WALL, &c.status, nil); c.thread <= 0 {
				return unix.WaitStatus(unix.SIGKILL)
			}
			t.backlog = append(t.backlog, c)
		}
		if c := t.backlog[seen]; c.thread == id {
			if c.status.Stopped() {
				t.backlog = append(t.backlog[:seen], t.backlog[seen+1:]...)
			}
			return c.status
		}
	}
}

// accompany tells the companion of a call that a thread is about to make, and reports whether it is to make that now.
func (t *tracer) accompany(th *thread, info callInfo, narrow bool) bool {
	c := &Call{Thread: th.id, Number: uint64(info.result), Args: info.args, From: info.from, Narrow: narrow}
	if th.shared = nil; t.Companion.Called(c) {
		th.shared = c
	}
	if c.Whole && t.frozen != nil { // an interrupt may be waiting for it already
		th.shared = nil
		putOff(th)
		return false
	}
	return true
}

// shareResult follows the tracer's own work on a call that has returned.
func (t *tracer) shareResult(th *thread, result int64) {
	if c := th.shared; c != nil {
		th.shared = nil
		t.Companion.Returned(c, result)
	}
}
