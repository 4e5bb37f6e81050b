package cache

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/shun"
	"example.org/tess/internal/dial"
	"example.org/tess/internal/node"
)

// Breaking a transfer that is only slow wastes what it has carried, and slows the others
// further. So a run is judged by everything that its server sends this cache, counted at the
// sockets, and these limits are in periods of the run's patience.
const (
	// stalledAfter is for a server that sends only heartbeats; the last that can be asked gets lastStalledAfter.
	stalledAfter, lastStalledAfter = 3, 10
	// cutAfter is for a connection that is silent while others to its server are not.
	cutAfter = 4
	// stuckAfter is for a run that gets no block while its server seems well.
	stuckAfter = 40
)

var errStalled = errors.New("server is alive but sends no blocks")

// upstream reaches the servers of one role outside the region.
type upstream struct {
	node    *node.Node
	role    api.Role
	link    *link
	probes  *http.Client
	failed  *shun.List
	servers sync.Map // *source, by address
}

// source is one server, and a count of what it has sent.
type source struct {
	pipes
	reads, blocks atomic.Int64
}

func newUpstream(n *node.Node, role api.Role, l *link) *upstream {
	probes := &http.Client{Transport: n.Dialer.Bulk(role)}
	return &upstream{node: n, role: role, link: l, probes: probes, failed: shun.New(probes)}
}

func (u *upstream) close() {
	u.failed.Close()
	u.probes.CloseIdleConnections()
	for _, s := range u.servers.Range {
		s.(*source).close()
	}
}

func (u *upstream) source(address string) *source {
	s := &source{}
	s.open = func(p *pipe) *http.Client {
		t := u.node.Dialer.Bulk(u.role)
		t.Protocols = new(http.Protocols)
		t.Protocols.SetHTTP2(true)
		t.HTTP2, t.MaxConnsPerHost = &http.HTTP2Config{MaxReadFrameSize: 2 * content.BlockSize}, 1
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := u.node.Dialer.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return countedConn{conn, p, s, u.link}, nil
		}
		return dial.WithToken(t, func() string { return u.node.Token(auth.Data) })
	}
	known, _ := u.servers.LoadOrStore(address, s)
	return known.(*source)
}

type countedConn struct {
	net.Conn
	pipe   *pipe
	source *source
	link   *link
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.pipe.reads.Add(1)
		c.source.reads.Add(1)
		c.link.received.Add(int64(n))
	}
	return n, err
}

// fetch does f, and gives up only on a server that is silent for f.Patience or has stalled.
func (u *upstream) fetch(ctx context.Context, f content.Fetch, last bool, deliver deliverFunc) error {
	patience := f.Patience
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	server, own := u.source(f.Address), new(atomic.Int64)
	pipe := server.take(f.Count * content.BlockSize)
	defer func() { server.give(pipe, f.Count*content.BlockSize, ctx.Err() != nil) }()
	go func() {
		piped := lull{count: &pipe.reads}
		heard, served, got := lull{count: &server.reads}, lull{count: &server.blocks}, lull{count: own}
		for {
			select {
			case <-time.After(patience / 2):
			case <-ctx.Done():
				return
			}
			// Counting two halves keeps a freeze of this process from looking like the server's.
			switch silent, cut, stalled, stuck := heard.halves()/2, piped.halves()/2, served.halves()/2, got.halves()/2; {
			case silent >= 1, cut >= cutAfter:
				cancel(content.ErrSilent)
			case stalled >= stalledAfter && !last, stalled >= lastStalledAfter, stuck >= stuckAfter:
				cancel(errStalled)
			}
		}
	}()
	f.Beat, f.Patience = patience/4, 2*stuckAfter*patience
	err := f.Do(ctx, pipe.client, func(file content.File, b content.Block) error {
		own.Add(1)
		server.blocks.Add(1)
		return deliver(file, b)
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// lull watches a counter.
type lull struct {
	count *atomic.Int64
	seen  int64
	still int
}

// halves returns how many calls in a row have found the counter unchanged.
func (l *lull) halves() int {
	l.still++
	if now := l.count.Load(); now != l.seen {
		l.seen, l.still = now, 0
	}
	return l.still
}
