package job

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Gauge shows how much of its last sleep a program had left when it died.
//
// A killed program cannot say, and the clock cannot tell, since it may have been
// stopped. But the kernel writes the time left into select's argument even then,
// so the program keeps that in a file, which it sends with its first byte.
type Gauge struct{ *os.File }

const gaugeSize = int(unsafe.Sizeof(countdown{}))

func asCountdown(b []byte) *countdown {
	return (*countdown)(unsafe.Pointer(&b[0])) //nolint:gosec // The kernel defines the layout.
}

func shareGauge(replay *os.File) (*countdown, error) {
	fd, err := unix.MemfdCreate("gauge", 0)
	if err != nil {
		return nil, fmt.Errorf("make the gauge: %w", err)
	}
	defer unix.Close(fd)
	if err := unix.Ftruncate(fd, int64(gaugeSize)); err != nil {
		return nil, err
	}
	shared, err := unix.Mmap(fd, 0, gaugeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return asCountdown(shared), unix.Sendmsg(int(replay.Fd()), []byte{0}, unix.UnixRights(fd), nil, 0)
}

// ReceiveGauge must be the first read from a program's socket.
func ReceiveGauge(conn syscall.Conn) (Gauge, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return Gauge{}, err
	}
	control, n := make([]byte, unix.CmsgSpace(4)), 0
	if waitErr := raw.Read(func(fd uintptr) bool {
		_, n, _, _, err = unix.Recvmsg(int(fd), []byte{0}, control, unix.MSG_CMSG_CLOEXEC)
		return !errors.Is(err, unix.EAGAIN)
	}); waitErr != nil || err != nil {
		return Gauge{}, errors.Join(waitErr, err)
	}
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if len(messages) == 0 {
		return Gauge{}, errors.Join(err, io.ErrUnexpectedEOF)
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return Gauge{}, err
	}
	return Gauge{os.NewFile(uintptr(fds[0]), "gauge")}, nil
}

// Left may be called once the program is dead. If the gauge cannot be read, the sleep counts in full.
func (g Gauge) Left() time.Duration {
	b := make([]byte, gaugeSize)
	_, _ = g.ReadAt(b, 0)
	return asCountdown(b).left()
}
