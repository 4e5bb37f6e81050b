package trace

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// repeatCall cannot: by the time of a signal, the kernel has forgotten the call.
func repeatCall(*thread) bool { return false }

// cannotRepeat reports whether a thread that is stopped at a signal seems to have got EINTR, from a call that was not watched to its end.
func cannotRepeat(th *thread) bool {
	var regs registers
	regs.save(th) // which gets a 32-bit program's first register too
	return int32(regs.Regs[0]) == -int32(unix.EINTR)
}

func repeatConnect(*thread, func(int) bool) {}

// putOff is not needed, since no program has a companion.
func putOff(*thread) {}

func wasSending(*thread) bool { return false }

// registers are those of a thread whose call has returned.
type registers unix.PtraceRegs

// transfer fails for a 32-bit program, which has fewer.
func (r *registers) transfer(request int, th *thread) bool {
	all := unix.Iovec{Base: (*byte)(unsafe.Pointer(r)), Len: uint64(unsafe.Sizeof(*r))}
	return fetch(request, th.id, unix.NT_PRSTATUS, &all) == nil && all.Len == uint64(unsafe.Sizeof(*r))
}

func (r *registers) save(th *thread) bool { return r.transfer(unix.PTRACE_GETREGSET, th) }
func (r *registers) stack() uint64        { return r.Sp }

// edit starts from the registers as they are now. Saved ones will not do: at a call, the kernel shows a mark of its own in x7.
func edit(th *thread, change func(*registers)) {
	var now registers
	if now.save(th) {
		change(&now)
		now.transfer(unix.PTRACE_SETREGSET, th)
	}
}

// setArgument changes one of a call at which a thread is stopped.
func setArgument(th *thread, arg int, value uint64) {
	edit(th, func(now *registers) { now.Regs[arg] = value })
}

// setResult changes that of a call which has just returned.
func setResult(th *thread, value uint64) { setArgument(th, 0, value) }

// callAgain has the thread make another call from the same place.
func (r *registers) callAgain(th *thread, number uint64, args [6]uint64) {
	const instruction = 4
	edit(th, func(now *registers) {
		copy(now.Regs[:], args[:])
		now.Regs[8], now.Pc = number, r.Pc-instruction
	})
}

func (r *registers) giveResult(th *thread, result uint64) {
	edit(th, func(now *registers) {
		copy(now.Regs[:6], r.Regs[:])
		now.Regs[0], now.Regs[8], now.Pc = result, r.Regs[8], r.Pc
	})
}
