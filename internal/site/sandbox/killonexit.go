package sandbox

import "golang.org/x/sys/unix"

// killOnExit has the kernel kill a process group when this process ends, however it does, or calls release.
// It stands in for a process namespace: either end of a pipe signals its owner when the other is closed.
// Failing leaves the program to the supervisor's own clean-up.
func killOnExit(group int) (release func()) {
	var ends [2]int
	if unix.Pipe2(ends[:], unix.O_CLOEXEC) != nil {
		return func() {}
	}
	for _, fd := range ends {
		_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETOWN, -group)
		_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETSIG, int(unix.SIGKILL))
		_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_ASYNC)
	}
	return func() { _, _ = unix.Close(ends[0]), unix.Close(ends[1]) }
}
