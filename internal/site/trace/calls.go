package trace

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A call is some system calls that are treated alike.
type call struct {
	names []string
	when  []seccomp.Test
	scope scope // which must be asked for
	// awaits is set for those that may wait for the socket in their first argument.
	awaits readiness
	// parts is set for those that show, set or hand on a thread's cores: see together.
	parts bool
	// enter, if set, runs before the call, and reports whether its result matters.
	enter func(*tracer, *thread) bool
	// leave, if set, gets the result, which is negative for an error.
	leave func(*tracer, *thread, int64)
}

// scope is which calls are stopped at, beyond those that always are.
type scope struct {
	objects bool // those that make System V objects
	closes  bool // a network's file system may tell of a failed write only then
	maps    bool // those that ask for memory
	inputs  bool // those that get a file's bytes without reading it
	sleeps  bool // those that wait for a time, which the kernel itself would go on with
	clones  bool // those that may share a file's blocks
}

func (s scope) covers(o scope) bool {
	return (s.objects || !o.objects) && (s.closes || !o.closes) && (s.maps || !o.maps) && (s.inputs || !o.inputs) && (s.clones || !o.clones) && (s.sleeps || !o.sleeps)
}

//nolint:gochecknoglobals // they are built once
var calls = sync.OnceValue(func() []call {
	return slices.Concat(cachedCalls(), fileCalls(), usedCalls(), verifyCalls(), timeoutCalls(), signalCalls(), waitCalls(), objectCalls(), debuggerCalls(), limitCalls(), togetherCalls())
})

// filter stops at the scope's calls, and tells the tracer the index of each.
func (s scope) filter() *unix.SockFprog {
	var rules []seccomp.Rule
	for i, c := range calls() {
		for _, name := range c.names {
			if s.covers(c.scope) {
				rules = append(rules, seccomp.Rule{Call: name, When: c.when, Action: unix.SECCOMP_RET_TRACE | uint32(i)})
			}
		}
	}
	return seccomp.Build(rules)
}

// callInfo is the kernel's struct ptrace_syscall_info, which is the same on every architecture.
type callInfo struct {
	op     uint8
	_      [3]uint8
	arch   uint32
	from   uint64
	_      uint64
	result int64 // before the call, its number
	args   [6]uint64
	index  uint32
	_      uint32
}

func infoOf(th *thread) (info callInfo, err error) {
	err = fetch(unix.PTRACE_GET_SYSCALL_INFO, th.id, unsafe.Sizeof(info), &info)
	return info, err
}

// called deals with a thread that is about to make a call, and reports whether it may.
func (t *tracer) called(th *thread) bool {
	defer t.attend(th)()
	th.call, th.name, th.entered = nil, "", time.Time{}
	th.feed.steady = th.feed.steady && th.finishing != nil
	switch left := th.remainder; {
	case left == nil:
	case left.doubtful: // no signal came with it
		th.remainder = nil
	case left.read:
		t.droppedRemainder()
	default:
		left.settled = true
	}
	info, err := infoOf(th)
	if errors.Is(err, unix.EIO) {
		t.refusal = fmt.Errorf("PTRACE_GET_SYSCALL_INFO, which came with Linux 5.3: %w", err)
		t.abandon()
	}
	if int(info.index) >= len(calls()) || calls()[info.index].parts {
		t.together.asks(th.id)
	}
	if err == nil && t.Companion != nil && !t.accompany(th, info, seccomp.Narrow(info.arch)) {
		return true
	}
	if err != nil || int(info.index) >= len(calls()) {
		return true
	}
	c := &calls()[info.index]
	if th.args, th.narrow = info.args, seccomp.Narrow(info.arch); th.narrow {
		for i := range th.args {
			th.args[i] = uint64(uint32(th.args[i]))
		}
	}
	if c.awaits != 0 && t.timesSockets && th.finishing == nil {
		th.number, th.entered, th.awaits = uint64(info.result), time.Now(), c.awaits
	}
	if th.finishing != nil && t.goesOn(th) {
		th.call = &call{leave: (*tracer).finish}
	} else if (c.enter == nil || c.enter(t, th)) && c.leave != nil {
		th.call = c
	}
	return !t.waits(th)
}

func (t *tracer) returned(th *thread) {
	defer t.attend(th)()
	c := th.call
	th.call = nil
	info, err := infoOf(th)
	if err != nil || info.op != unix.PTRACE_SYSCALL_INFO_EXIT {
		return
	}
	defer t.shareResult(th, info.result)
	if th.unmute(); c == nil || info.result == -int64(unix.EINTR) && !th.entered.IsZero() && th.outwait() {
		return
	}
	c.leave(t, th, info.result)
}

// int returns an argument that is a C int.
func (th *thread) int(arg int) int { return int(int32(th.args[arg])) }
