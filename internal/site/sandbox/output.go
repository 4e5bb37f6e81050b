package sandbox

import (
	"errors"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// outputCopier copies what a program prints on one stream. It reads on when w fails, so the program never blocks.
type outputCopier struct {
	pipe *os.File
	w    io.Writer

	mu  sync.Mutex // held from a read until its bytes are written
	buf []byte
}

// pass copies what one read gives, without waiting.
func (o *outputCopier) pass(fd int) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.buf == nil {
		o.buf = make([]byte, 512) // most programs print little
	}
	n, err := unix.Read(fd, o.buf)
	if n > 0 {
		_, _ = o.w.Write(o.buf[:n])
	}
	if n == len(o.buf) && n < 64<<10 {
		o.buf = make([]byte, 4*n)
	}
	return n, err
}

// drain returns at the pipe's end, or when it is closed.
func (o *outputCopier) drain() {
	raw, err := o.pipe.SyscallConn()
	for n := 1; n > 0 && err == nil; {
		err = retrying(raw.Read, func(fd int) (err error) {
			n, err = o.pass(fd)
			return err
		})
	}
}

// Flush returns once all that the running program has printed so far is written to its Command's Stdout and Stderr.
func (c *Sandbox) Flush() {
	const largestPipe = 1 << 20 // a program that prints on is not waited for
	outlets := c.outlets.Load()
	if outlets == nil {
		return
	}
	for _, o := range *outlets {
		raw, err := o.pipe.SyscallConn()
		if err != nil {
			continue
		}
		_ = raw.Control(func(fd uintptr) { // a closed pipe has been drained
			for left := largestPipe; left > 0; {
				n, err := o.pass(int(fd))
				if n <= 0 && !errors.Is(err, unix.EINTR) {
					return
				}
				left -= n
			}
		})
	}
}
