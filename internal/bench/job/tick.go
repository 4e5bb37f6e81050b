package job

import (
	"syscall"
	"time"
	"unsafe"
)

// tick is the most that the job sleeps at once, and so the most that it can earn while it waits for a core.
const tick = 50 * time.Millisecond

// countdown is what is left of a sleep.
type countdown struct {
	tick syscall.Timespec // of the current tick; the kernel writes it, even when the job is stopped or killed
	rest time.Duration    // after that
}

func (c *countdown) left() time.Duration { return c.rest + time.Duration(c.tick.Nano()) }

// take returns what is left, all of which it moves to rest.
func (c *countdown) take() time.Duration {
	left := c.left()
	c.tick = syscall.Timespec{}
	c.rest = left
	return left
}

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// sleep ticks until nothing is left, fd can be read or a signal to save has come, which gives EINTR.
//
// To Go's scheduler all the ticks are one system call. It would otherwise wake its own threads at each,
// which for a thousand jobs takes cores. Nothing here may allocate or grow the stack.
//
//go:nosplit
//go:norace
//go:nocheckptr
func (c *countdown) sleep(fd int) (ready bool, errno syscall.Errno) {
	var watched syscall.FdSet
	blocked := ^uint64(1<<(syscall.SIGTERM-1) | 1<<(SaveSignal-1))
	mask := struct {
		set  *uint64
		size uintptr
	}{&blocked, unsafe.Sizeof(blocked)}
	entersyscall()
	for n := uintptr(0); n == 0 && c.rest > 0; ready = errno == 0 && n > 0 {
		next := min(c.rest, tick)
		c.rest -= next
		c.tick.Nsec = int64(next)
		watched.Bits[fd/64] = 1 << (fd % 64)
		n, _, errno = syscall.RawSyscall6(syscall.SYS_PSELECT6, uintptr(fd+1), uintptr(unsafe.Pointer(&watched)), 0, 0, uintptr(unsafe.Pointer(&c.tick)), uintptr(unsafe.Pointer(&mask)))
	}
	exitsyscall()
	return ready, errno
}
