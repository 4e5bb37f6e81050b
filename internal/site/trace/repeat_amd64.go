package trace

import (
	"time"

	"golang.org/x/sys/unix"
)

const wideCode = 0x33 // __USER_CS

// repeatCall has the kernel make a call again that has given EINTR, unless a handler runs first.
// The thread is stopped at a signal.
func repeatCall(th *thread) {
	const restartUnlessHandled = 514 // ERESTARTNOHAND
	var regs unix.PtraceRegs
	if fetch(unix.PTRACE_GETREGS, th.id, 0, &regs) != nil || regs.Cs != wideCode || int64(regs.Rax) != -int64(unix.EINTR) {
		return
	}
	if isTimed(&regs) {
		w := &th.wait
		if w.again = !w.deadline.IsZero() && w.args == [...]uint64{regs.Rdi, regs.Rsi, regs.Rdx, regs.R10, regs.R8, regs.R9}; !w.again {
			return
		}
	}
	if call := int64(regs.Orig_rax); call >= 0 && call != unix.SYS_CLOSE && call != unix.SYS_CONNECT { // those two have had their effect
		regs.Rax = ^uint64(restartUnlessHandled - 1)
		_ = fetch(unix.PTRACE_SETREGS, th.id, 0, &regs)
	}
}

// isTimed reports whether a call is given a time to wait. That would start anew at each signal, so that an event loop's timers might never fire.
func isTimed(regs *unix.PtraceRegs) bool {
	const withTimeout = 1 << 3 // IORING_ENTER_EXT_ARG
	switch regs.Orig_rax {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return int32(regs.R10) >= 0
	case unix.SYS_EPOLL_PWAIT2, unix.SYS_SEMTIMEDOP:
		return regs.R10 != 0
	case unix.SYS_RT_SIGTIMEDWAIT:
		return regs.Rdx != 0
	case unix.SYS_IO_GETEVENTS:
		return regs.R8 != 0
	case unix.SYS_IO_URING_ENTER:
		return regs.R10&withTimeout != 0
	}
	return false
}

// setArgument changes one of a call at which a thread is stopped.
func setArgument(th *thread, arg int, value uint64) {
	var regs unix.PtraceRegs
	if fetch(unix.PTRACE_GETREGS, th.id, 0, &regs) == nil {
		*[]*uint64{&regs.Rdi, &regs.Rsi, &regs.Rdx, &regs.R10}[arg] = value
		_ = fetch(unix.PTRACE_SETREGS, th.id, 0, &regs) // it may have been killed
	}
}

// pushTime returns the address of a timespec, which it puts just below what a stopped thread may be using of its stack.
// It returns zero if there is no room.
func pushTime(th *thread, d time.Duration) uint64 {
	const redZone, word = 128, 8
	var regs unix.PtraceRegs
	_ = fetch(unix.PTRACE_GETREGS, th.id, 0, &regs) // or the rest fails too
	at := uintptr(regs.Rsp) - redZone - 2*word
	if ptrace(unix.PTRACE_POKEDATA, th.id, at, uintptr(d/time.Second)) != nil || ptrace(unix.PTRACE_POKEDATA, th.id, at+word, uintptr(d%time.Second)) != nil {
		return 0
	}
	return uint64(at)
}

// registers are those of a thread whose call has returned.
type registers unix.PtraceRegs

func (r *registers) save(th *thread) bool {
	return fetch(unix.PTRACE_GETREGS, th.id, 0, r) == nil && r.Cs == wideCode
}

// callAgain has the thread make the call once more, with another address and size from the given argument on.
func (r *registers) callAgain(th *thread, buffer int, address, size uint64) {
	const instruction = 2 // the length of syscall
	next := *r
	args := []*uint64{&next.Rdi, &next.Rsi, &next.Rdx}
	next.Rax, next.Rip, *args[buffer], *args[buffer+1] = r.Orig_rax, r.Rip-instruction, address, size
	_ = fetch(unix.PTRACE_SETREGS, th.id, 0, &next) // it may have been killed
}

func (r *registers) giveResult(th *thread, result uint64) {
	r.Rax = result
	_ = fetch(unix.PTRACE_SETREGS, th.id, 0, r) // likewise
}
