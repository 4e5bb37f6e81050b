package trace

import (
	"cmp"
	"math"
	"runtime"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// The kernel wakes a traced thread even for a signal that it ignores, and some waits then give EINTR. No program may see that.
// Where the tracer knows how a call is given its time, it has the call made again for what is left. Any other call, such as a
// 32-bit program's, is made again as it was, with the ignored signals blocked. Its time starts anew just once, and a timeout may
// always be late. On arm64 such a call cannot be made again, and the run is void.

// restartUnlessHandled is the result -ERESTARTNOHAND, with which the kernel makes a call again, or gives EINTR if a handler runs.
const restartUnlessHandled = ^uint64(514 - 1)

// restartByKernel is -ERESTART_RESTARTBLOCK, which is the same, but has the kernel keep the deadline where no image could.
const restartByKernel = -516

// A timedWait is a thread's last.
type timedWait struct {
	args     [6]uint64
	deadline time.Time // zero if it is not known
	endless  bool      // it is given no time
	again    bool      // the kernel is about to make it again
	changed  int       // the argument that has been shortened, counted from 1
}

// A timeout says which argument of a call gives its time, and how.
type timeout struct {
	arg  int
	form form
}

type form int

const (
	inMilliseconds  form = iota
	inTimespec           // at that address
	inRingArguments      // the third word of a struct io_uring_getevents_arg at that address is that of a timespec
)

// The flags of io_uring_enter, in its fourth argument.
const ringWaits, ringHasArguments, ringAbsolute, ringRegistered = 1 << 0, 1 << 3, 1 << 5, 1 << 6

func waitCalls() []call {
	timed := func(names string, limit timeout, when ...seccomp.Test) call {
		return call{names: strings.Fields(names), when: when, enter: limit.begins, leave: func(_ *tracer, th *thread, result int64) { th.endWait(result) }}
	}
	sleep := func(names string, limit timeout, when ...seccomp.Test) call {
		c := timed(names, limit, when...)
		c.scope.sleeps = true
		return c
	}
	const futexCommand = 0x7f // FUTEX_WAIT is zero
	watchedRings := uint32(ringHasArguments)
	if runtime.GOARCH == "arm64" { // see repeatCall
		watchedRings = ringWaits
	}
	return []call{
		timed("epoll_wait epoll_pwait", timeout{arg: 3}, seccomp.AtLeast(3, 1)),
		sleep("nanosleep", timeout{0, inTimespec}),
		sleep("clock_nanosleep", timeout{2, inTimespec}, seccomp.Not(seccomp.Has(1, unix.TIMER_ABSTIME))),
		sleep("poll", timeout{arg: 2}, seccomp.AtLeast(2, 1)),
		sleep("futex", timeout{3, inTimespec}, seccomp.Not(seccomp.Has(1, futexCommand)), seccomp.Not(seccomp.Is(3, 0))),
		timed("epoll_pwait2 semtimedop", timeout{3, inTimespec}),
		timed("io_getevents", timeout{4, inTimespec}),
		timed("io_uring_enter", timeout{4, inRingArguments}, seccomp.Has(3, ringWaits), seccomp.Has(3, watchedRings)),
		{
			names: strings.Fields("rt_sigtimedwait rt_sigtimedwait_time64"),
			enter: func(t *tracer, th *thread) bool { timeout{2, inTimespec}.begins(t, th); return true },
			leave: func(t *tracer, th *thread, result int64) { th.endWait(result); t.waited(th, result) },
		},
	}
}

// begins reports whether the call could be made again.
func (limit timeout) begins(_ *tracer, th *thread) bool {
	w := &th.wait
	if w.again && !w.endless && w.args == th.args {
		w.again, w.changed = false, limit.arg+1
		left := max(time.Until(w.deadline), 0)
		setArgument(th, limit.arg, limit.of(th, left))
		return true
	}
	*w = timedWait{args: th.args}
	address := th.args[limit.arg]
	if flags := th.args[3]; limit.form == inRingArguments {
		if flags&ringRegistered != 0 {
			return false
		}
		if address = peek[[3]uint64](th, address)[2]; flags&ringHasArguments == 0 || flags&ringAbsolute != 0 {
			address = 0 // the same arguments will do
		}
	}
	switch {
	case th.narrow:
	case limit.form != inMilliseconds && address == 0, limit.form == inMilliseconds && th.int(limit.arg) < 0:
		w.endless = true
	case limit.form == inMilliseconds:
		w.deadline = time.Now().Add(time.Duration(th.int(limit.arg)) * time.Millisecond)
	default:
		if given := peek[unix.Timespec](th, address); given != (unix.Timespec{}) { // or it cannot be read
			given.Sec = min(given.Sec, math.MaxInt32)
			w.deadline = time.Now().Add(time.Duration(given.Nano()))
		}
	}
	return w.repeatable()
}

// of returns the argument that gives a call so much time, or the same as before if there is no room for it.
func (limit timeout) of(th *thread, left time.Duration) uint64 {
	if limit.form == inMilliseconds {
		return uint64((left + time.Millisecond - 1).Milliseconds())
	}
	words := []uintptr{uintptr(left / time.Second), uintptr(left % time.Second)}
	if limit.form == inTimespec {
		return cmp.Or(push(th, words...), th.args[limit.arg])
	}
	const timespec = 16
	given := peek[[3]uintptr](th, th.args[limit.arg])
	words = append(words, given[:]...)
	if words[4] = uintptr(push(th, words...)); words[4] == 0 { // which tells where they go
		return th.args[limit.arg]
	}
	return push(th, words...) + timespec
}

// mute blocks the signals that a thread ignores until its next call returns.
func (th *thread) mute() {
	var own set
	if fetch(unix.PTRACE_GETSIGMASK, th.id, unsafe.Sizeof(own), &own) == nil {
		byDefault := bit(unix.SIGCHLD) | bit(unix.SIGURG) | bit(unix.SIGWINCH)
		th.unmuted = &own
		_ = fetch(unix.PTRACE_SETSIGMASK, th.id, unsafe.Sizeof(own), new(own|th.signalsIn("SigIgn")|byDefault&^th.signalsIn("SigCgt"))) // it may have been killed
	}
}

// mutesForSocket is for a call that moves bytes from file to file, and so has no buffer from which the tracer could finish it.
// Only a socket, in the given argument, waits until it has taken them all.
func mutesForSocket(arg int) func(*tracer, *thread) bool {
	return func(_ *tracer, th *thread) bool {
		if th.unmuted == nil && strings.HasPrefix(th.file(th.int(arg)), "socket:") && th.blocks(th.int(arg)) {
			th.mute()
		}
		return true
	}
}

func (th *thread) unmute() {
	if th.unmuted != nil {
		_ = fetch(unix.PTRACE_SETSIGMASK, th.id, unsafe.Sizeof(*th.unmuted), th.unmuted) // likewise
		th.unmuted = nil
	}
}

func (w *timedWait) repeatable() bool { return w.endless || !w.deadline.IsZero() }

// endWait puts back what a program expects a call to leave alone. It does not wait to see the signal, which another thread may take.
func (th *thread) endWait(result int64) {
	w := &th.wait
	if w.changed != 0 {
		setArgument(th, w.changed-1, w.args[w.changed-1])
		w.changed = 0
	}
	if w.again = (result == -int64(unix.EINTR) || result == restartByKernel) && w.repeatable(); w.again {
		setResult(th, restartUnlessHandled)
	}
}

// push returns the address of some words, which it puts just below what a stopped thread may be using of its stack.
// It returns zero if there is no room.
func push(th *thread, words ...uintptr) uint64 {
	const redZone, size = 128, 8
	var now registers
	now.save(th) // or the rest fails too
	at := uintptr(now.stack()) - redZone - size*uintptr(len(words))
	for i, word := range words {
		if ptrace(unix.PTRACE_POKEDATA, th.id, at+size*uintptr(i), word) != nil {
			return 0
		}
	}
	return uint64(at)
}
