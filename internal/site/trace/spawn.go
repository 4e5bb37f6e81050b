package trace

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// Go's own ForkExec cannot hold a child back until it is traced, nor give it a filter, and a plain fork of this process would take
// longer than a small program does. So the child shares its memory, and runs nothing but a loop over a list of system calls.

// A step is one call of the child's.
type step struct {
	call     uintptr
	args     [4]uintptr
	optional bool
	tracing  bool // its failure is not the program's
}

// A script is all that the child does.
type script struct {
	steps  []step
	held   []any // what the steps point to
	failed mishap
}

func (s *script) add(call uintptr, args ...uintptr) *step {
	next := step{call: call}
	copy(next.args[:], args)
	s.steps = append(s.steps, next)
	return &s.steps[len(s.steps)-1]
}

// address keeps *p on the heap, where it does not move, for as long as the script lasts.
func address[T any](s *script, p *T) uintptr {
	s.held = append(s.held, p)
	return uintptr(unsafe.Pointer(p))
}

// mishap is how the child tells of a step that has failed.
type mishap struct {
	errno   syscall.Errno
	tracing bool
}

const (
	signalSetSize = 8
	lastSignal    = 64
)

// script starts p once the socket theirs is at its end, under the filter if there is one.
func (p *Program) script(ours, theirs int, filter *unix.SockFprog) (*script, error) {
	path, err := syscall.BytePtrFromString(p.Path)
	if err != nil {
		return nil, err
	}
	dir, err := syscall.BytePtrFromString(p.Dir)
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
	s := &script{steps: make([]step, 0, 2*lastSignal)}
	zeros := address(s, new([4]uint64)) // a default action, or no signals
	s.add(unix.SYS_CLOSE, uintptr(ours))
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
	s.add(unix.SYS_CHDIR, address(s, dir))
	for resource, limit := range p.Limits {
		s.add(unix.SYS_PRLIMIT64, 0, uintptr(resource), address(s, &limit)).optional = true
	}
	for signal := uintptr(1); signal <= lastSignal; signal++ {
		s.add(unix.SYS_RT_SIGACTION, signal, zeros, 0, signalSetSize).optional = true
	}
	s.add(unix.SYS_READ, uintptr(theirs), address(s, new(byte)), 1)
	if filter != nil {
		s.add(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, seccomp.Flags, address(s, filter)).tracing = true
	}
	s.add(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, zeros, 0, signalSetSize)
	s.add(unix.SYS_EXECVE, address(s, path), address(s, &args[0]), address(s, &env[0]))
	return s, nil
}

// spawn starts a child that follows the script, which must be kept until that has called exec or ended. The caller must be locked to its thread.
func (s *script) spawn() (int, error) {
	var all, before unix.Sigset_t
	all.Val[0] = ^uint64(0)
	// No handler of Go's must run in the child.
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before); err != nil {
		return 0, err
	}
	pid := clone(&s.steps[0], &s.steps[len(s.steps)-1], &s.failed)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil) // it has just worked
	if pid < 0 {
		return 0, syscall.Errno(-pid)
	}
	return pid, nil
}

const cloneFlags = unix.CLONE_VM | int(unix.SIGCHLD) //nolint:unused // the assembly has it

// clone returns only in the parent. The child uses no stack. It stops at the first step that fails and is not optional.
func clone(first, last *step, failed *mishap) (pid int)
