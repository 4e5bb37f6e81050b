package sealed

import (
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// SendFile is Send for records that lie at offset in the open file fd. The kernel sends its
// own pages of the file, so the records are not copied into the socket.
func (r *Reply) SendFile(records []byte, fd int, offset int64) error {
	tcp, ok := r.conn.(*net.TCPConn)
	if !ok {
		return r.Send(records)
	}
	r.extendDeadline()
	r.mu.Lock()
	defer r.mu.Unlock()
	raw, err := tcp.SyscallConn()
	if err != nil || r.err != nil {
		return errors.Join(err, r.err)
	}
	messages, end := r.unsent, offset+int64(len(records))
	r.unsent = r.unsent[:0]
	waitErr := raw.Write(func(socket uintptr) bool {
		for offset < end {
			var n int
			if len(messages) > 0 {
				n, err = unix.SendmsgN(int(socket), messages, nil, nil, unix.MSG_MORE|unix.MSG_NOSIGNAL)
				messages = messages[max(n, 0):]
			} else if n, err = unix.Sendfile(int(socket), fd, &offset, int(end-offset)); n == 0 && err == nil {
				err = io.ErrUnexpectedEOF
			}
			if err != nil && !errors.Is(err, unix.EINTR) {
				return !errors.Is(err, unix.EAGAIN)
			}
		}
		return true
	})
	r.err = errors.Join(waitErr, err)
	return r.err
}
