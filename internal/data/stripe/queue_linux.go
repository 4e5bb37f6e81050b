package stripe

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/dial"
)

// queueDelay asks the kernel. It finds no queue if conn is nil, or not TCP's.
func queueDelay(conn *dial.Batched) gauge {
	return func() (roundTrip, queued time.Duration) {
		if conn == nil {
			return 0, 0
		}
		if own, ok := conn.Conn.(interface {
			RoundTrip() (now, least time.Duration)
		}); ok { // of another dial.Network
			now, least := own.RoundTrip()
			return now, now - least
		}
		socket, ok := conn.Conn.(syscall.Conn)
		if !ok {
			return 0, 0
		}
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // fails only once it is closed
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					roundTrip = time.Duration(info.Rtt) * time.Microsecond
					queued = roundTrip - time.Duration(info.Min_rtt)*time.Microsecond
				}
			})
		}
		return roundTrip, queued
	}
}
