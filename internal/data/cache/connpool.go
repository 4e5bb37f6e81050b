package cache

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
)

// A connection is added when each has this much asked of it: connStep for each that there is,
// up to connFull, which is about what Linux lets one connection have in flight.
//
// After a loss, a connection on a long route takes many seconds to regain its rate. The window follows that rate, so it stays too small
// to open another by steps. While the link is held back like that, the first connFew need only connHeld each.
const (
	connStep = 256 << 10
	connFull = 3 << 20
	connFew  = 8
	connHeld = 128 << 10
)

// connLoad is what each of n connections must have asked of it before another is opened.
func connLoad(n int, heldBack bool) int64 {
	if heldBack && n < connFew {
		return connHeld
	}
	return min(int64(n)*connStep, connFull)
}

// A connPool is the connections to one server. Each carries many runs at once, so it never waits
// for its next request and TCP treats it as one long transfer. A slow one is given less.
type connPool struct {
	open func(*pooledConn) *http.Client

	mu  sync.Mutex
	all []*pooledConn
}

// pipe is one HTTP/2 connection, made when it is first needed.
type pooledConn struct {
	client  *http.Client
	reads   atomic.Int64
	untried atomic.Pointer[sourceConn] // until it has carried a block
	asked   int64                      // bytes of the runs on it
}

// take picks the connection for a run. give must follow.
func (p *connPool) take(bytes int64, heldBack bool) *pooledConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	var least *pooledConn
	if len(p.all) > 0 {
		least = slices.MinFunc(p.all, func(a, b *pooledConn) int { return cmp.Compare(a.asked, b.asked) })
	}
	if least == nil || least.asked >= connLoad(len(p.all), heldBack) {
		least = &pooledConn{}
		least.client = p.open(least)
		p.all = append(p.all, least)
	}
	least.asked += bytes
	return least
}

// give ends a run. A suspect connection gets no more, and closes once it has been idle for a while.
func (p *connPool) give(used *pooledConn, bytes int64, suspect bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	used.asked -= bytes
	if suspect {
		p.all = slices.DeleteFunc(p.all, func(other *pooledConn) bool { return other == used })
		used.client.CloseIdleConnections()
	}
}

// close gives no more runs to the connections that are open.
func (p *connPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pooledConn := range p.all {
		pooledConn.client.CloseIdleConnections()
	}
	p.all = nil
}
