package sandbox

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/fence"
)

// setup is the first message to a supervisor, which answers with built.
// Both ends are the same executable, so messages carry no version.
type setup struct {
	Root string // empty without namespaces
	Plan []mount
	Who  identity
	Fuse bool // the answer comes with the device of a FUSE mount
}

// built is empty if the sandbox is ready.
type built struct {
	Error     string
	Forbidden bool // see refusal
}

// order is every later message. Run comes with two pipes and is answered with a Result.
type order struct {
	Run    *launch
	Dir    string
	Signal syscall.Signal
	Until  instant
}

// launch is the supervisor's part of a Command.
type launch struct {
	Args, Env []string
	Memory    int64
	Threads   int
	Disk      int64
	KillTicks int
	Barred    fence.Barred      // the same for every run
	Confined  fence.Confinement // likewise
	Cores     []int             // the processors to hold it to, if any
	Traced    bool
	NoLoans   bool
	Sums      string   // as in trace.Options
	Terminal  bool     // as in Command
	Images    bool     // a file after all others is the link for those
	Ledger    string   // the file to keep it in, if one is wanted
	Site      []string // see siteLedger; if there are any, a third pipe is for that
	Software  []string // as in trace.Options; if there are any, the last file is for the list
}

// link carries length-prefixed messages and open files between a pilot and a supervisor. JSON would change paths that are not UTF-8.
type link struct {
	file *os.File
	raw  syscall.RawConn

	// Each way has one stream of gob, since a new one describes and compiles its types again.
	sending  sync.Mutex
	outgoing bytes.Buffer
	encoder  *gob.Encoder
	incoming bytes.Reader
	decoder  *gob.Decoder
}

func newLink() (*link, *os.File, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	l, err := openLink(fds[0])
	if err != nil {
		return nil, nil, errors.Join(err, unix.Close(fds[1]))
	}
	return l, os.NewFile(uintptr(fds[1]), "link"), nil
}

// openLink takes over the socket fd.
func openLink(fd int) (*link, error) {
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	file := os.NewFile(uintptr(fd), "link")
	raw, err := file.SyscallConn()
	l := &link{file: file, raw: raw}
	l.encoder, l.decoder = gob.NewEncoder(&l.outgoing), gob.NewDecoder(&l.incoming)
	return l, err
}

func (l *link) close() { _ = l.file.Close() }

// retrying repeats a call on the socket until it neither would block nor is interrupted.
func retrying(wait func(func(uintptr) bool) error, call func(fd int) error) (err error) {
	waitErr := wait(func(fd uintptr) bool {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = call(int(fd))
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return cmp.Or(waitErr, err)
}

func (l *link) send(message any, files ...*os.File) error {
	l.sending.Lock()
	defer l.sending.Unlock()
	body := &l.outgoing
	body.Reset()
	err := l.encoder.Encode(message)
	if err != nil {
		return err
	}
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(body.Len())), body.Bytes()...)
	var rights []byte
	if len(files) > 0 {
		var fds []int
		for _, f := range files {
			fds = append(fds, int(f.Fd()))
		}
		rights = unix.UnixRights(fds...)
	}
	var n int
	err = retrying(l.raw.Write, func(fd int) (err error) {
		n, err = unix.SendmsgN(fd, frame, rights, nil, unix.MSG_NOSIGNAL)
		return err
	})
	if err == nil && n < len(frame) {
		_, err = l.file.Write(frame[n:])
	}
	return err
}

func (l *link) receive(message any) (fds []int, err error) {
	head, control := make([]byte, 4), make([]byte, unix.CmsgSpace(8*4))
	var n, controlLen int
	err = retrying(l.raw.Read, func(fd int) (err error) {
		n, controlLen, _, _, err = unix.Recvmsg(fd, head, control, unix.MSG_CMSG_CLOEXEC)
		return err
	})
	if err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(l.file, head[n:]); err != nil {
		return nil, err
	}
	if controlLen > 0 {
		rights, err := unix.ParseSocketControlMessage(control[:controlLen])
		if err != nil {
			return nil, err
		}
		if fds, err = unix.ParseUnixRights(&rights[0]); err != nil {
			return nil, err
		}
	}
	body := make([]byte, binary.BigEndian.Uint32(head))
	if _, err := io.ReadFull(l.file, body); err != nil {
		return nil, err
	}
	l.incoming.Reset(body)
	return fds, l.decoder.Decode(message)
}
