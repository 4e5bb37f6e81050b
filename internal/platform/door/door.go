// Package door keeps a server's callers from taking all of its open files.
//
// A server that has none left cannot open its own data or reach another server, so it fails the callers that it has and looks
// broken to its peers. A door seats only so many connections. When it is full, a new one takes the seat of the one that has been idle
// for longest, whose client connects again when it next needs to. If none is idle, new ones wait in the kernel's queue, in order.
package door

import (
	"container/list"
	"crypto/tls"
	"math"
	"net"
	"sync"
	"syscall"
	"time"
)

// settling is how long a new connection keeps its seat in any case, so that it gets to make a request.
const settling = time.Second

// Seats is how many connections the process's limit on open files allows now. An eighth is left for the server's own work.
func Seats() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32) / 8 * 7)
}

// New puts a door before a listener. full is called whenever a connection finds no free seat.
func New(l net.Listener, seats func() int, full func()) net.Listener {
	return &door{Listener: l, seats: seats, full: full, changed: make(chan struct{}, 1)}
}

type door struct {
	net.Listener
	seats   func() int
	full    func()
	changed chan struct{}

	mu     sync.Mutex
	taken  int
	idle   list.List // of *seat, longest idle first
	closed bool
}

// A seat is guarded by its door's mu.
type seat struct {
	door  *door
	conn  net.Conn
	since time.Time
	idle  *list.Element
	left  bool
}

func (d *door) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for {
		seated, idlest := d.enter()
		if seated {
			break
		}
		if d.full(); idlest != nil {
			_ = idlest.Close() // its client may have done so first
			continue
		}
		select {
		case <-d.changed:
		case <-time.After(settling / 10):
		}
	}
	s := &seat{door: d, conn: conn, since: time.Now()}
	if tcp, ok := conn.(*net.TCPConn); ok {
		return seatedTCP{tcp, s}, nil
	}
	return seatedConn{conn, s}, nil
}

// enter takes a seat, or else says whose may be taken. A closed door holds nobody up.
func (d *door) enter() (seated bool, idlest *seat) {
	seats := d.seats()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.taken < seats || d.closed {
		d.taken++
		return true, nil
	}
	for e := d.idle.Front(); e != nil; e = e.Next() {
		if s := e.Value.(*seat); time.Since(s.since) >= settling {
			return false, s
		}
	}
	return false, nil
}

func (d *door) change(edit func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	edit()
	select {
	case d.changed <- struct{}{}:
	default:
	}
}

func (d *door) Close() error {
	d.change(func() { d.closed = true })
	return d.Listener.Close()
}

func (s *seat) setIdle(idle bool) {
	if s.idle != nil {
		s.door.idle.Remove(s.idle)
	}
	if s.idle = nil; idle && !s.left {
		s.idle = s.door.idle.PushBack(s)
	}
}

func (s *seat) Close() error {
	defer s.door.change(func() {
		if s.setIdle(false); !s.left {
			s.left = true
			s.door.taken--
		}
	})
	return s.conn.Close()
}

type seatedConn struct {
	net.Conn
	seat *seat
}

// seatedTCP keeps what only a socket can do, such as writing several buffers with one call.
type seatedTCP struct {
	*net.TCPConn
	seat *seat
}

func (c seatedConn) Close() error { return c.seat.Close() }
func (c seatedTCP) Close() error  { return c.seat.Close() }

// SetIdle says whether a connection is between requests, and so may be closed. One whose caller shows a certificate never is:
// that is another server, whose probes must not queue behind a crowd. So a server that asks for no certificates must not call this.
// A connection that has come through no door is ignored.
func SetIdle(conn *tls.Conn, idle bool) {
	var s *seat
	switch c := conn.NetConn().(type) {
	case seatedConn:
		s = c.seat
	case seatedTCP:
		s = c.seat
	default:
		return
	}
	idle = idle && len(conn.ConnectionState().PeerCertificates) == 0
	s.door.change(func() { s.setIdle(idle) })
}
