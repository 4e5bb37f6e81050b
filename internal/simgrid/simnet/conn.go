package simnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

// A conn is one end of a connection. All of it is under the net's lock.
type conn struct {
	host    *Host
	at      netip.AddrPort
	peer    *conn
	out     stream
	changed *sync.Cond // which synctest can wait for, unlike a mutex

	readBy, writeBy time.Time
	alarm           timer
	err             error // once it has been closed or reset
	// Writes to a connection that speaks HTTP/2 never wait. Go holds a mutex across them, and virtual time stands still while
	// another goroutine waits for that. The protocol's own windows bound what is written.
	multiplexed, written bool
	// Nor do those of a client whose TLS has begun to close, which Go's HTTP/1.1 does under a mutex. Its deadline gives that away.
	closing, dialed bool
}

func join(a *Host, from netip.AddrPort, b *Host, to netip.AddrPort) (near, far *conn) {
	near, far = &conn{host: a, at: from, dialed: true}, &conn{host: b, at: to}
	near.peer, far.peer = far, near
	for _, c := range []*conn{near, far} {
		c.changed, c.host.conns = sync.NewCond(&a.net.mu), append(c.host.conns, c)
		c.out = newStream(c)
	}
	return near, far
}

// await waits for a change, a time or a deadline. A zero one never comes.
func (c *conn) await(until, deadline time.Time) error {
	if !deadline.IsZero() && !deadline.After(time.Now()) {
		return os.ErrDeadlineExceeded
	}
	for _, at := range []time.Time{until, deadline} {
		c.alarm.setBy(c.host.net, at, c.changed.Broadcast)
	}
	c.changed.Wait()
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	c.host.net.mu.Lock()
	defer c.host.net.mu.Unlock()
	for in := &c.peer.out; len(p) > 0; {
		if c.err != nil {
			return 0, c.failure("read", c.err)
		} else if !c.readBy.IsZero() && !c.readBy.After(time.Now()) {
			return 0, c.failure("read", os.ErrDeadlineExceeded)
		}
		n, next, ended := 0, c.host.thaws, false
		if !c.host.frozen() {
			n, next, ended = in.take(p)
		}
		if n > 0 {
			return n, nil
		} else if ended {
			return 0, io.EOF
		} else if err := c.await(next, c.readBy); err != nil {
			return 0, c.failure("read", err)
		}
	}
	return 0, nil
}

func (c *conn) Write(p []byte) (n int, _ error) {
	c.host.net.mu.Lock()
	defer c.host.net.mu.Unlock()
	if offersHTTP2 := []byte("\x02h2"); !c.written && !c.peer.written && bytes.Contains(p, offersHTTP2) {
		c.multiplexed, c.peer.multiplexed = true, true
	}
	for c.written = true; c.err == nil; {
		more := len(p) - n
		if !c.multiplexed && !c.closing {
			more = min(more, c.out.room())
		}
		if c.out.put(p[n:][:more]); n+more == len(p) {
			return len(p), nil
		}
		if n += more; c.out.room() > 0 {
			continue
		}
		if err := c.await(time.Time{}, c.writeBy); err != nil {
			return n, c.failure("write", err)
		}
	}
	return n, c.failure("write", c.err)
}

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Close() error {
	c.host.net.Change(c.close)
	return nil
}

// close lets what has been written go on, and then the end.
func (c *conn) close() {
	if c.err == nil {
		c.out.finish()
	}
	if c.fail(net.ErrClosed); !c.host.off { // the peers of a host with no power are reset later
		c.host.conns = slices.DeleteFunc(c.host.conns, func(other *conn) bool { return other == c })
	}
}

func (c *conn) fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.alarm.stop()
	c.changed.Broadcast()
}

// RoundTrip returns what the kernel would have measured: the round trip with the present queues, and with none.
func (c *conn) RoundTrip() (now, least time.Duration) {
	c.host.net.mu.Lock()
	defer c.host.net.mu.Unlock()
	return latency(slices.Concat(c.out.path, c.peer.out.path))
}

func (c *conn) setDeadlines(t time.Time, which ...*time.Time) error {
	c.host.net.Change(func() {
		const forTLSToClose = 5 * time.Second
		c.closing = c.closing || c.dialed && which[0] == &c.writeBy && time.Until(t) == forTLSToClose
		for _, deadline := range which {
			*deadline = t
		}
		c.changed.Broadcast()
	})
	return nil
}

func (c *conn) SetDeadline(t time.Time) error      { return c.setDeadlines(t, &c.readBy, &c.writeBy) }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadlines(t, &c.readBy) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadlines(t, &c.writeBy) }
func (c *conn) LocalAddr() net.Addr                { return net.TCPAddrFromAddrPort(c.at) }
func (c *conn) RemoteAddr() net.Addr               { return c.peer.LocalAddr() }

// A timer calls one function, under the net's lock, at the earliest time that it has been given since it last did.
type timer struct {
	t   *time.Timer
	due time.Time
}

func (t *timer) setBy(n *Net, at time.Time, do func()) {
	if at.IsZero() || !t.due.IsZero() && !at.Before(t.due) {
		return
	}
	if t.due = at; t.t != nil {
		t.t.Reset(time.Until(at))
		return
	}
	t.t = time.AfterFunc(time.Until(at), func() {
		n.Change(func() {
			t.due = time.Time{}
			do()
		})
	})
}

func (t *timer) stop() {
	if t.due = (time.Time{}); t.t != nil {
		t.t.Stop()
	}
}
