package trace

import "golang.org/x/sys/unix"

// repeatCall has the kernel make a call again that has given EINTR, unless a handler runs first. Its time limit starts anew.
// The thread is stopped at a signal.
func repeatCall(th *thread) {
	const wideCode, restartUnlessHandled = 0x33, 514 // __USER_CS and ERESTARTNOHAND
	var regs unix.PtraceRegs
	if fetch(unix.PTRACE_GETREGS, th.id, 0, &regs) != nil || regs.Cs != wideCode || int64(regs.Rax) != -int64(unix.EINTR) {
		return
	}
	if call := int64(regs.Orig_rax); call >= 0 && call != unix.SYS_CLOSE && call != unix.SYS_CONNECT { // those have had their effect
		regs.Rax = ^uint64(restartUnlessHandled - 1)
		_ = fetch(unix.PTRACE_SETREGS, th.id, 0, &regs)
	}
}
