package store

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// waitedInKernel is how long ago a caller that has just been accepted sent its greeting, or 0 if that is unknown.
func waitedInKernel(conn net.Conn) (waited time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails only once it is closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				waited = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return waited
}
