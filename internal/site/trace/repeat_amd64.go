package trace

import "golang.org/x/sys/unix"

const wideCode = 0x33 // __USER_CS

// repeatCall has the kernel make a call again that has given EINTR, unless a handler runs first, and reports whether there was one.
// The thread is stopped at a signal.
func repeatCall(th *thread) bool {
	var regs unix.PtraceRegs
	if fetch(unix.PTRACE_GETREGS, th.id, 0, &regs) != nil {
		return false
	}
	call, result, closes, connects := int64(regs.Orig_rax), int64(regs.Rax), int64(unix.SYS_CLOSE), int64(unix.SYS_CONNECT)
	if regs.Cs != wideCode {
		call, result, closes, connects = int64(int32(call)), int64(int32(result)), 6, 362
	}
	if result != -int64(unix.EINTR) || call < 0 || call == closes || call == connects { // those two have had their effect
		return false
	}
	regs.Rax = restartUnlessHandled
	return fetch(unix.PTRACE_SETREGS, th.id, 0, &regs) == nil
}

func cannotRepeat(*thread) bool { return false }

// repeatConnect is for a thread that is stopped at a signal. See Options.Connecting. A fence may make its listen too, which never waits otherwise.
func repeatConnect(th *thread, waits func(thread int) bool) {
	const restartIfAsked, restartAlways = ^uint64(512 - 1), ^uint64(513 - 1) // -ERESTARTSYS and -ERESTARTNOINTR
	var regs registers
	if regs.save(th) && regs.Rax == restartIfAsked && (regs.Orig_rax == unix.SYS_LISTEN || regs.Orig_rax == unix.SYS_CONNECT && !waits(th.id)) {
		regs.giveResult(th, restartAlways)
	}
}

// wasSending reports whether a stopped thread has been interrupted in socketcall's sendto, sendmsg or sendmmsg.
func wasSending(th *thread) bool {
	const socketcall, sendto, sendmsg, sendmmsg = 102, 11, 16, 20
	var regs unix.PtraceRegs
	return fetch(unix.PTRACE_GETREGS, th.id, 0, &regs) == nil && regs.Cs != wideCode && regs.Orig_rax == socketcall &&
		isRestart(int64(int32(regs.Rax))) && (regs.Rbx == sendto || regs.Rbx == sendmsg || regs.Rbx == sendmmsg)
}

// putOff has a thread skip the call at which it is stopped, and then come to it again.
func putOff(th *thread) {
	const instruction = 2
	var regs registers
	if regs.save(th) {
		number := regs.Orig_rax
		regs.Orig_rax, regs.Rip = ^uint64(0), regs.Rip-instruction
		regs.giveResult(th, number)
	}
}

// setArgument changes one of a call at which a thread is stopped.
func setArgument(th *thread, arg int, value uint64) {
	var regs unix.PtraceRegs
	if fetch(unix.PTRACE_GETREGS, th.id, 0, &regs) == nil {
		*[]*uint64{&regs.Rdi, &regs.Rsi, &regs.Rdx, &regs.R10, &regs.R8}[arg] = value
		_ = fetch(unix.PTRACE_SETREGS, th.id, 0, &regs) // it may have been killed
	}
}

// setResult changes that of a call which has just returned.
func setResult(th *thread, value uint64) {
	var now registers
	if now.save(th) {
		now.giveResult(th, value)
	}
}

// registers are those of a thread whose call has returned.
type registers unix.PtraceRegs

func (r *registers) save(th *thread) bool {
	return fetch(unix.PTRACE_GETREGS, th.id, 0, r) == nil && r.Cs == wideCode
}

func (r *registers) stack() uint64 { return r.Rsp }

// callAgain has the thread make another call from the same place.
func (r *registers) callAgain(th *thread, number uint64, args [6]uint64) {
	const instruction = 2 // the length of syscall
	next := *r
	next.Rax, next.Rip = number, r.Rip-instruction
	next.Rdi, next.Rsi, next.Rdx, next.R10, next.R8, next.R9 = args[0], args[1], args[2], args[3], args[4], args[5]
	_ = fetch(unix.PTRACE_SETREGS, th.id, 0, &next) // it may have been killed
}

func (r *registers) giveResult(th *thread, result uint64) {
	r.Rax = result
	_ = fetch(unix.PTRACE_SETREGS, th.id, 0, r) // likewise
}
