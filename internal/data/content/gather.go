package content

import (
	"net"
	"sync"
	"time"
)

// Go's TLS makes a system call for each record, and each of those may wake the receiver. A record of the largest size is nearly
// always followed by another at once, so it waits for that one, for gatherFor at most. Anything shorter goes at once.
const (
	fullRecord = 16 << 10
	gatherFor  = time.Millisecond
)

// Gather makes a listener's connections cheaper for sending blocks through TLS.
func Gather(l net.Listener) net.Listener { return gatheringListener{l} }

type gatheringListener struct{ net.Listener }

func (l gatheringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &gatheringConn{Conn: conn}
	c.timer = time.AfterFunc(gatherFor, func() { _, _ = c.Write(nil) }) // the next write will fail too
	return c, nil
}

type gatheringConn struct {
	net.Conn
	timer *time.Timer

	mu   sync.Mutex
	buf  *buffer // nil unless some bytes are held
	held int
	err  error
}

func (c *gatheringConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err == nil && len(p) >= fullRecord && c.held+len(p) <= len(buffer{}) {
		if c.buf == nil {
			c.buf = buffers.Get().(*buffer)
			c.timer.Reset(gatherFor)
		}
		c.held += copy(c.buf[c.held:], p)
		return len(p), nil
	}
	out := net.Buffers{p}
	if c.buf != nil {
		defer buffers.Put(c.buf)
		c.timer.Stop()
		out, c.buf, c.held = net.Buffers{c.buf[:c.held], p}, nil, 0
	}
	if c.err == nil && len(out[0]) > 0 {
		_, c.err = out.WriteTo(c.Conn)
	}
	if c.err != nil {
		return 0, c.err
	}
	return len(p), nil
}
