package trace

import (
	"cmp"
	"math"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A wait that tracing has interrupted is made again, for what is left of its time.

// restartUnlessHandled is the result -ERESTARTNOHAND, with which the kernel makes a call again, or gives EINTR if a handler runs.
const restartUnlessHandled = ^uint64(514 - 1)

// A timedWait is a thread's last.
type timedWait struct {
	args     [6]uint64
	deadline time.Time // zero if it is not known
	endless  bool      // it is given no time
	again    bool      // the kernel is about to make it again
	changed  int       // the argument that has been shortened, if not zero
}

// A timeout says which argument of a call gives its time: in milliseconds, or as the address of a timespec.
type timeout struct {
	arg     int
	address bool
}

func waitCalls() []call {
	timed := func(names string, limit timeout, when ...seccomp.Test) call {
		return call{names: strings.Fields(names), when: when, enter: limit.begins, leave: func(_ *tracer, th *thread, result int64) { th.endWait(result) }}
	}
	return []call{
		timed("epoll_wait epoll_pwait", timeout{arg: 3}, seccomp.AtLeast(3, 1)),
		timed("epoll_pwait2 semtimedop", timeout{3, true}),
		timed("io_getevents", timeout{4, true}),
		{
			names: strings.Fields("rt_sigtimedwait rt_sigtimedwait_time64"),
			enter: func(t *tracer, th *thread) bool { timeout{2, true}.begins(t, th); return true },
			leave: func(t *tracer, th *thread, result int64) { th.endWait(result); t.waited(th, result) },
		},
	}
}

// begins reports whether the call could be made again.
func (limit timeout) begins(_ *tracer, th *thread) bool {
	w := &th.wait
	if w.again && !w.endless && w.args == th.args {
		w.again, w.changed = false, limit.arg
		left := max(time.Until(w.deadline), 0)
		value := uint64((left + time.Millisecond - 1).Milliseconds())
		if limit.address {
			value = cmp.Or(push(th, uintptr(left/time.Second), uintptr(left%time.Second)), th.args[limit.arg])
		}
		setArgument(th, limit.arg, value)
		return true
	}
	*w = timedWait{args: th.args}
	switch address := th.args[limit.arg]; {
	case th.narrow:
	case limit.address && address == 0, !limit.address && th.int(limit.arg) < 0:
		w.endless = true
	case !limit.address:
		w.deadline = time.Now().Add(time.Duration(th.int(limit.arg)) * time.Millisecond)
	default:
		if given := peek[unix.Timespec](th, address); given != (unix.Timespec{}) { // or it cannot be read
			given.Sec = min(given.Sec, math.MaxInt32)
			w.deadline = time.Now().Add(time.Duration(given.Nano()))
		}
	}
	return w.repeatable()
}

func (w *timedWait) repeatable() bool { return w.endless || !w.deadline.IsZero() }

// endWait puts back what a program expects a call to leave alone. It does not wait to see the signal, which another thread may take.
func (th *thread) endWait(result int64) {
	w := &th.wait
	if w.changed != 0 {
		setArgument(th, w.changed, w.args[w.changed])
		w.changed = 0
	}
	if w.again = result == -int64(unix.EINTR) && w.repeatable(); w.again {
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
