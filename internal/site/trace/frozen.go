package trace

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// To freeze a program, the tracer interrupts each thread and serves it as usual until it stops for that. The kernel forgets an interrupt
// at any other stop, so it is repeated after each. A thread that is held is between two calls, or is about to make one again, and
// all that the tracer knows of it is in its Notes. The child of a vfork is left to run, since its parent cannot stop before its exec.
//
// The program is frozen once /proc lists no thread that is not held. To thaw it, each is interrupted once more: the kernel then
// restarts its call or runs a handler, whatever has been done with the thread meanwhile.

// FreezeWait bounds how long some threads are held while others run, which no clock can hide.
const FreezeWait = 500 * time.Millisecond

// ErrEnded says that the program has.
var ErrEnded = errors.New("the program has ended")

// Frozen is a program of which no thread runs. The caller may use ptrace on them, and make more, but must leave each stopped.
type Frozen struct {
	Await Await

	t     *tracer
	held  map[int]bool
	since time.Time // zero until all are held
	err   error
}

// A freezeRequest waits for the end of a child, which is the only way to wake the tracer.
type freezeRequest struct {
	do    func(*Frozen) error
	exit  step
	waker int
	done  chan error
}

// Freeze has do called, on the tracer's thread, with the program frozen. Calls must not overlap, and the sandbox must have its own /proc.
func (r *Run) Freeze(do func(*Frozen) error) (err error) {
	request := &freezeRequest{do: do, exit: step{call: unix.SYS_EXIT_GROUP}, done: make(chan error, 1)}
	runtime.LockOSThread()
	r.mu.Lock()
	if err = ErrEnded; !r.over {
		request.waker, err = spawn(asChild, &request.exit)
		r.request = request
	}
	r.mu.Unlock()
	runtime.UnlockOSThread()
	if err != nil {
		return err
	}
	select {
	case err = <-request.done:
		return err
	case <-r.Ended:
		return ErrEnded
	}
}

// answer follows the end of any thread.
func (r *Run) answer(gone int) {
	r.mu.Lock()
	request := r.request
	asked := request != nil && request.waker == gone
	if asked {
		r.request = nil
	}
	r.mu.Unlock()
	if asked {
		request.done <- r.freeze(request.do)
	}
}

// resume kills a program that could not be made whole, before any of it runs.
func (r *Run) resume() {
	t := r.tracer
	if t.self != 1 {
		panic("trace: only the first process of a namespace can resume a program")
	}
	t.unresumed = r.freeze(func(f *Frozen) error {
		err := t.Resume(f)
		if err != nil {
			t.doomed.Store(true)
			_ = unix.Kill(-1, unix.SIGKILL) // the sandbox's process namespace, less the caller
		}
		return err
	})
	if t.Resume = nil; t.unresumed != nil {
		t.abandon()
	}
}

func (t *tracer) beginFreeze() {
	t.together.part()
	t.frozen = &Frozen{Await: t.await, t: t, held: map[int]bool{}}
}

func (r *Run) freeze(do func(*Frozen) error) error {
	t := r.tracer
	if t.frozen == nil {
		t.beginFreeze()
	}
	f := t.frozen
	defer f.thaw()
	for _, th := range t.threads {
		f.interrupt(th)
	}
	for began := time.Now(); ; {
		changes := r.changes(nil, unix.WNOHANG)
		r.serve(changes)
		switch {
		case r.over || t.doomed.Load():
			return ErrEnded
		case f.err != nil:
			return f.err
		case len(changes) == 0 && f.complete():
			f.since = time.Now()
			return do(f)
		case time.Since(began) > FreezeWait && t.Resume == nil:
			return errors.New("a thread did not stop in time")
		case len(changes) == 0:
			time.Sleep(100 * time.Microsecond)
		}
	}
}

func (f *Frozen) interrupt(th *thread) {
	if !f.held[th.id] && !th.borrows && (th.shared == nil || !th.shared.Whole) && f.t.started {
		_ = ptrace(unix.PTRACE_INTERRUPT, th.id, 0, 0) // it may have ended
	}
}

// holds reports whether a thread that has been served is to stay stopped. There need be no freeze.
func (f *Frozen) holds(th *thread, status unix.WaitStatus) bool {
	switch {
	case f == nil:
	case status>>16 != unix.PTRACE_EVENT_STOP:
		f.interrupt(th)
	case status.StopSignal() != unix.SIGTRAP:
		f.err = errors.New("a process is stopped")
	case !th.borrows:
		th.unmute()
		f.held[th.id] = true
		return true
	}
	return false
}

// vforked follows a vfork, whose child may have been held already.
func (t *tracer) vforked(child *thread) {
	if child.borrows = !child.replaced; child.borrows && t.frozen != nil && t.frozen.held[child.id] {
		delete(t.frozen.held, child.id)
		_ = ptrace(unix.PTRACE_CONT, child.id, 0, 0) // it may have been killed
	}
}

// complete passes over processes whose end the tracer has seen.
func (f *Frozen) complete() bool {
	processes, err := os.ReadDir("/proc")
	for _, p := range processes {
		pid, notOne := strconv.Atoi(p.Name())
		if notOne != nil || pid == f.t.self {
			continue
		}
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // it may have been reaped
		for _, th := range threads {
			if id, _ := strconv.Atoi(th.Name()); !f.held[id] && (!strings.HasPrefix(fieldOf(id, "status", "State"), "Z") || numberIn(id, "status", "TracerPid") != 0) {
				return false
			}
		}
	}
	return err == nil
}

// First is the id of the program's first process.
func (f *Frozen) First() int { return f.t.first }

// thaw leaves the pause out of the times that the tracer keeps for the program.
func (f *Frozen) thaw() {
	f.t.frozen = nil
	for id := range f.held {
		if th := f.t.threads[id]; th != nil && !f.since.IsZero() && !th.wait.deadline.IsZero() {
			th.wait.deadline = th.wait.deadline.Add(time.Since(f.since))
		}
		_, _ = ptrace(unix.PTRACE_INTERRUPT, id, 0, 0), ptrace(unix.PTRACE_CONT, id, 0, 0) // it may have been killed
	}
}

// Notes are what the tracer knows of a thread that is held.
type Notes struct {
	// Wait is set if the thread is to go on with a wait that has so much time Left.
	Wait *[6]uint64
	Left time.Duration
	// Rest is set if the tracer is finishing a read or a write for it.
	Rest *restNotes
}

type restNotes struct {
	Number      uint64
	Registers   registers
	First, Next [6]uint64
	Buffers     []uint64
	Done        uint64
}

// Notes fails if a thread is in the middle of something that they cannot hold.
func (f *Frozen) Notes(id int) (n Notes, _ error) {
	th := f.t.threads[id]
	if limit := f.t.processOf(id).cramped; limit != "" {
		return n, errors.New("a process has met this machine's limit of " + limit)
	}
	if th.remainder != nil || th.finishing != nil && (th.finishing.limit != 0 || !th.finishing.how.plain) {
		return n, errors.New("a thread is in the middle of a send, a receive or getrandom")
	}
	if w := th.wait; w.again && !w.endless {
		n.Wait, n.Left = &w.args, w.deadline.Sub(f.since)
	}
	if w := th.finishing; w != nil {
		number, _ := w.how.rest(w.first, 0, 0)
		n.Rest = &restNotes{number, w.registers, w.first, w.next, w.buffers, w.done}
	}
	return n, nil
}

// Adopt makes a stopped thread one of the program's, with the notes that were taken of it elsewhere.
func (f *Frozen) Adopt(id int, n Notes) {
	th := f.t.meet(id)
	f.held[id], th.replaced = true, true
	if n.Wait != nil {
		th.wait = timedWait{args: *n.Wait, deadline: f.since.Add(n.Left), again: true}
	}
	if w := n.Rest; w != nil {
		th.finishing = &finishing{how: finisher{rest: restBy(w.Number), plain: true}, registers: w.Registers, first: w.First, next: w.Next, buffers: w.Buffers, done: w.Done}
	}
}
