//go:build amd64

package autosave

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// A puppet is a stopped thread that makes calls for the keeper, with the program's rights. Its registers and its mask of signals are lost.
type puppet struct {
	id     int
	await  trace.Await
	gadget uint64 // the address of a syscall instruction
	pad    uint64 // and of padSize bytes for arguments
}

const (
	page    = 4096
	padSize = 3 * page
	none    = ^uint64(0) // no file, or no call
)

func ptrace[T any](request, thread int, address uintptr, data *T) {
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), address, uintptr(unsafe.Pointer(data)), 0, 0)
	check(os.NewSyscallError("ptrace", errnoOf(errno)))
}

func registersOf(thread int) (regs unix.PtraceRegs) {
	ptrace(unix.PTRACE_GETREGS, thread, 0, &regs)
	return regs
}

func maskOf(thread int) (mask uint64) {
	ptrace(unix.PTRACE_GETSIGMASK, thread, unsafe.Sizeof(mask), &mask)
	return mask
}

func setMask(thread int, mask uint64) {
	ptrace(unix.PTRACE_SETSIGMASK, thread, unsafe.Sizeof(mask), &mask)
}

// aim has the thread make a call when it next runs.
func (p puppet) aim(number uint64, args ...uint64) {
	regs, a := registersOf(p.id), append(args, make([]uint64, 6)...)
	regs.Rip, regs.Rax, regs.Orig_rax = p.gadget, number, none
	regs.Rdi, regs.Rsi, regs.Rdx, regs.R10, regs.R8, regs.R9 = a[0], a[1], a[2], a[3], a[4], a[5]
	ptrace(unix.PTRACE_SETREGS, p.id, 0, &regs)
}

// try returns a call's result, which is negative for an error.
func (p puppet) try(number uint64, args ...uint64) int64 {
	p.aim(number, args...)
	for edges := 0; edges < 2; {
		check(unix.PtraceSyscall(p.id, 0))
		switch status := p.await(p.id); {
		case !status.Stopped():
			decline("a process has been killed")
		case status.StopSignal() == unix.SIGTRAP|0x80:
			edges++
		case status>>16 == 0 && status.StopSignal() == unix.SIGSTOP: // which no mask holds back; the pause stands in for it
		case status>>16 == 0:
			decline("a process got %v in system call %d", status.StopSignal(), number)
		}
	}
	return int64(registersOf(p.id).Rax)
}

func (p puppet) call(number uint64, args ...uint64) uint64 {
	result := p.try(number, args...)
	if result < 0 {
		decline("system call %d: %w", number, unix.Errno(-result))
	}
	return uint64(result)
}

// put returns the address of data, which lasts until the next put.
func (p puppet) put(data []byte) uint64 {
	if len(data) > padSize {
		decline("a name is too long")
	}
	poke(p.id, p.pad, data)
	return p.pad
}

func (p puppet) text(s string) uint64 { return p.put(append([]byte(s), 0)) }

func (p puppet) open(path string, flags int) uint64 {
	fd := p.try(unix.SYS_OPEN, p.text(path), uint64(flags), 0o600)
	if fd < 0 {
		check(&os.PathError{Op: "open", Path: path, Err: unix.Errno(-fd)})
	}
	return uint64(fd)
}

// ask makes a call that is given the pad for its answer.
func ask[T any](p puppet, number uint64, args ...uint64) T {
	p.call(number, args...)
	value, ok := peek[T](p.id, p.pad)
	if !ok {
		decline("a process has closed its memory")
	}
	return value
}

// clone makes a thread or a process with a given id.
func (p puppet) clone(flags uint64, id int) puppet {
	setLastID(id - 1)
	got := int(p.call(unix.SYS_CLONE, flags))
	if setLastID(spareIDs); got != id {
		check(ErrBusy)
	}
	p.id = id
	p.await(id)
	return p
}
