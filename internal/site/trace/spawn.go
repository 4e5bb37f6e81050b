package trace

import (
	"cmp"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// Go's own ForkExec cannot hold a child back until it is traced, nor give it a filter, and a plain fork of this process would take
// longer than a small program does. So the child shares its memory, and runs nothing but a loop over a list of system calls.

// A step is one call of the child's.
type step struct {
	call uintptr
	args [4]uintptr // any others are zero
	// What it returns decides which step is next. That is noted unless it is zero.
	ifZero, ifMore, ifFailed *step
	result                   int
}

// then gives the step a successor for each result that has none.
func (s *step) then(next *step) {
	s.ifZero, s.ifMore, s.ifFailed = cmp.Or(s.ifZero, next), cmp.Or(s.ifMore, next), cmp.Or(s.ifFailed, next)
}

func (s *step) errno() syscall.Errno { return syscall.Errno(max(-s.result, 0)) }

// A script is all that the child does.
type script struct {
	steps  []*step
	held   []any // what the steps point to
	giveUp *step
	before func() // if set, comes just before the child is made
}

// try adds a step whose failure does not matter.
func (s *script) try(call uintptr, args ...uintptr) *step {
	next := &step{call: call}
	copy(next.args[:], args)
	if len(s.steps) > 0 {
		s.steps[len(s.steps)-1].then(next)
	}
	s.steps = append(s.steps, next)
	return next
}

func (s *script) add(call uintptr, args ...uintptr) *step {
	next := s.try(call, args...)
	next.ifFailed = s.giveUp
	return next
}

// failure tells why a child that has ended gave up, if it did.
func (s *script) failure() error {
	for _, step := range s.steps {
		if step.ifFailed == s.giveUp && step.errno() != 0 {
			return step.errno()
		}
	}
	return nil
}

// address keeps *p on the heap, where it does not move, for as long as the script lasts.
func address[T any](s *script, p *T) uintptr {
	s.held = append(s.held, p)
	return uintptr(unsafe.Pointer(p))
}

const (
	signalSetSize = 8
	lastSignal    = 64

	asChild  = unix.CLONE_VM | uintptr(unix.SIGCHLD)
	asThread = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_SYSVSEM | unix.CLONE_THREAD
)

// script starts p once the socket theirs is at its end. Until exec it makes no call that a filter stops at.
func (p *Program) script(ours, theirs, dir int, companion Companion) (*script, error) {
	path, err := syscall.BytePtrFromString(p.Path)
	if err != nil {
		return nil, err
	}
	args, err := syscall.SlicePtrFromStrings(p.Args)
	if err != nil {
		return nil, err
	}
	env, err := syscall.SlicePtrFromStrings(p.Env)
	if err != nil {
		return nil, err
	}
	s := &script{steps: make([]*step, 0, 2*lastSignal), giveUp: &step{call: unix.SYS_EXIT_GROUP, args: [4]uintptr{127}}}
	zeros := address(s, new([4]uint64))                                  // a default action, or no signals
	s.add(unix.SYS_DUP3, uintptr(theirs), uintptr(ours), unix.O_CLOEXEC) // which closes ours
	for _, fd := range p.Private {
		s.add(unix.SYS_DUP3, uintptr(theirs), uintptr(fd), unix.O_CLOEXEC)
	}
	stdout, stderr := p.Stdout, p.Stderr
	if p.Terminal {
		stdout, stderr = p.Stdin, p.Stdin
		s.add(unix.SYS_SETSID)
		s.add(unix.SYS_IOCTL, uintptr(p.Stdin), unix.TIOCSCTTY)
	} else {
		s.add(unix.SYS_SETPGID)
	}
	if p.Stdin != 0 {
		s.add(unix.SYS_DUP3, uintptr(p.Stdin), 0)
	}
	s.add(unix.SYS_DUP3, uintptr(stdout), 1)
	s.add(unix.SYS_DUP3, uintptr(stderr), 2)
	if p.Account != 0 {
		s.add(unix.SYS_SETGROUPS)
		s.add(unix.SYS_SETGID, uintptr(p.Account))
		s.add(unix.SYS_SETUID, uintptr(p.Account))
	}
	s.add(unix.SYS_FCHDIR, uintptr(dir))
	for resource, limit := range p.Limits {
		s.try(unix.SYS_PRLIMIT64, 0, uintptr(resource), address(s, &limit))
	}
	for signal := uintptr(1); signal <= lastSignal; signal++ {
		s.try(unix.SYS_RT_SIGACTION, signal, zeros, 0, signalSetSize)
	}
	s.add(unix.SYS_RECVFROM, uintptr(theirs), address(s, new(byte)), 1, unwatched)
	if p.Cores != nil {
		s.add(unix.SYS_SCHED_SETAFFINITY, 0, unsafe.Sizeof(*p.Cores), address(s, p.Cores))
		s.add(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, seccomp.Flags, address(s, p.Pinned))
	}
	if companion != nil {
		s.before = companion.Starting
		s.add(unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_SIGSEGV)
		s.add(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, seccomp.Flags, address(s, companion.Filter()))
	}
	s.add(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, zeros, 0, signalSetSize)
	s.add(unix.SYS_EXECVE, address(s, path), address(s, &args[0]), address(s, &env[0]))
	return s, nil
}

// spawn starts a child or a thread that follows a script, which must be kept until that has called exec or ended. The caller must be locked to its thread.
func spawn(flags uintptr, first *step) (int, error) {
	var all, before unix.Sigset_t
	all.Val[0] = ^uint64(0)
	// No handler of Go's must run in the child.
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before); err != nil {
		return 0, err
	}
	pid := clone(flags, first)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // it has just worked
	if pid < 0 {
		return 0, syscall.Errno(-pid)
	}
	return pid, nil
}

// clone returns only in the parent. The child uses no stack.
func clone(flags uintptr, first *step) (id int)
