package trace

import (
	"cmp"
	"math"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A wait that is given a time, and that tracing has interrupted, is made again for what is left of that time.

// A timedWait is a thread's last.
type timedWait struct {
	args     [6]uint64
	deadline time.Time // zero if it is not known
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
		return call{names: strings.Fields(names), when: when, enter: limit.begins, leave: func(_ *tracer, th *thread, _ int64) { th.endWait() }}
	}
	return []call{
		timed("epoll_wait epoll_pwait", timeout{arg: 3}, seccomp.AtLeast(3, 1), seccomp.Not(seccomp.Has(3, 1<<31))),
		timed("epoll_pwait2 semtimedop", timeout{3, true}),
		{
			names: strings.Fields("rt_sigtimedwait rt_sigtimedwait_time64"),
			enter: func(t *tracer, th *thread) bool { timeout{2, true}.begins(t, th); return true },
			leave: func(t *tracer, th *thread, result int64) { th.endWait(); t.waited(th, result) },
		},
	}
}

// begins reports whether it has shortened the call.
func (limit timeout) begins(_ *tracer, th *thread) bool {
	w := &th.wait
	if w.again && w.args == th.args {
		w.again, w.changed = false, limit.arg
		left := max(time.Until(w.deadline), 0)
		value := uint64((left + time.Millisecond - 1).Milliseconds())
		if limit.address {
			value = cmp.Or(pushTime(th, left), th.args[limit.arg])
		}
		setArgument(th, limit.arg, value)
		return true
	}
	*w = timedWait{args: th.args}
	switch address := th.args[limit.arg]; {
	case th.narrow:
	case !limit.address:
		w.deadline = time.Now().Add(time.Duration(th.int(limit.arg)) * time.Millisecond)
	case address != 0:
		if given := peek[unix.Timespec](th, address); given != (unix.Timespec{}) { // or it cannot be read
			given.Sec = min(given.Sec, math.MaxInt32)
			w.deadline = time.Now().Add(time.Duration(given.Nano()))
		}
	}
	return false
}

// endWait puts back what a program expects a call to leave alone.
func (th *thread) endWait() {
	if w := &th.wait; w.changed != 0 {
		setArgument(th, w.changed, w.args[w.changed])
		w.changed = 0
	}
}
