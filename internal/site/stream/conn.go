package stream

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A write succeeds as soon as its bytes are in a buffer of the kernel's, whether or not anyone reads them. Both ends of
// a connection are on this machine, so the kernel can tell: it resets one that is closed with bytes unread, and
// lists how many wait in one that is open.

type listener struct {
	*net.TCPListener
	conns *sync.Map // if set, lists them; see moving
}

func (l listener) Accept() (net.Conn, error) {
	tcp, err := accept(l.TCPListener)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: tcp, tcp: tcp, listed: l.conns}
	if l.conns != nil {
		l.conns.Store(tcp.RemoteAddr().String(), c)
	}
	return c, nil
}

// conn is an HTTP connection from a program. It finds out whether its last response was taken.
// The other ways' responses have none, and end themselves.
type conn struct {
	net.Conn
	tcp     *net.TCPConn
	written atomic.Int64
	listed  *sync.Map

	mu       sync.Mutex
	last     *response // nil once that is known
	complete bool      // all of it has been written
	gone     error     // how the program's end was closed
	requests requests  // if it is listed
	shut     bool      // ours is closed for writing
}

// begin starts a response. A program that asks again has taken the one before.
func (c *conn) begin(next *response) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last.end(true)
	c.last, c.complete = next, false
}

// finish notes that the response has been written whole.
func (c *conn) finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.complete = true
	c.judge()
}

func (c *conn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.written.Add(int64(n))
	return n, err
}

func (c *conn) sent() int64 {
	if c == nil {
		return 0
	}
	return c.written.Load()
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.listed != nil {
		c.mu.Lock()
		c.requests.note(p[:n])
		c.mu.Unlock()
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.gone == nil {
			c.gone = err
		}
		c.judge()
	}
	return n, err
}

// judge ends the last response once both sides are done with it. It needs c.mu.
func (c *conn) judge() {
	if c.last == nil || !c.complete || c.gone == nil {
		return
	}
	taken := errors.Is(c.gone, io.EOF) && c.unsent() == 0
	if taken && (c.last.run.whole || c.last.heldUp()) { // a program may shut a connection down before it closes it
		unread, _ := c.unread()
		taken = unread == 0 && c.socketInt(func(fd int) (int, error) { return unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR) }) == 0
	}
	c.last.end(taken)
	c.last = nil
}

// Close goes on listening while the last response's fate is unknown: a closed socket would not hear of a reset.
func (c *conn) Close() error {
	if c.listed != nil {
		c.listed.CompareAndDelete(c.RemoteAddr().String(), c)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil || !c.complete {
		return c.tcp.Close()
	}
	if !c.shut {
		c.shut = true
		_, _ = c.tcp.CloseWrite(), c.tcp.SetReadDeadline(time.Time{}) // if these fail, so does the read
		go func() {
			_, _ = io.Copy(io.Discard, c)
			c.tcp.Close()
		}()
	}
	return nil
}

// forget stops following a response, and closes the connection unless it could serve another.
func (c *conn) forget(r *response) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == r {
		c.last = nil
		if !c.complete || c.shut {
			c.tcp.Close()
		}
	}
}

// hasRead reports whether the program has read the byte at an offset, or else the whole response.
func (c *conn) hasRead(r *response, offset int64) bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last != r {
		return false
	}
	// In this order, bytes on their way can only be counted as unread.
	written := c.written.Load()
	read := written - int64(c.unsent())
	if read <= offset && !c.complete {
		return false
	}
	unread, open := c.unread()
	if read -= unread; open && c.complete && read == written {
		c.last.end(true)
		c.last = nil
		return true
	}
	return open && read > offset
}

// socketInt asks the kernel for a number. It is 1 if there is no answer.
func (c *conn) socketInt(get func(fd int) (int, error)) int {
	number := 1
	if raw, err := c.tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if n, err := get(int(fd)); err == nil {
				number = n
			}
		})
	}
	return number
}

// unsent is how many written bytes have not reached the program's end. It needs c.mu.
func (c *conn) unsent() int {
	n := c.socketInt(func(fd int) (int, error) { return unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	if c.shut { // the kernel counts the end as a byte
		return max(n-1, 0)
	}
	return n
}

// unread is how many bytes wait at the program's end, if some process has that open.
func (c *conn) unread() (bytes int64, open bool) { return c.unreadBy(socketAt, socketInTables) }

func (c *conn) unreadBy(ways ...way) (bytes int64, open bool) {
	if far, _ := farEnd(c, ways...); far.Inode != 0 && far.State != unix.BPF_TCP_LISTEN {
		if far.State == unix.BPF_TCP_CLOSE_WAIT {
			return max(int64(far.Unread)-1, 0), true // as in unsent
		}
		return int64(far.Unread), true
	}
	return 0, false
}
