package cache

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

// Breaking a transfer that is only slow wastes what it has carried, and slows the others
// further. So a run is judged by everything that its server sends this cache, counted at the
// sockets, and these limits are in periods of the run's patience.
const (
	// stalledAfter is for a server that sends no block, and tells of no step in reading the run's file. The last that can be asked gets lastStalledAfter.
	stalledAfter, lastStalledAfter = 3, 10
	// cutAfter is for a connection that is silent while others to its server are not.
	cutAfter = 4
	// stuckAfter is for a run that gets no block while its server seems well.
	stuckAfter = 40
)

var (
	errStalled = errors.New("server is alive but sends no blocks")
	errStuck   = fmt.Errorf("%w of this file", errStalled)
)

// upstream reaches the servers of one role outside the region.
type upstream struct {
	nearby  *semaphore.Weighted // the runs that are out to servers of the region itself
	node    *node.Node
	role    api.Role
	link    *link
	connect func(ctx context.Context, network, address string) (net.Conn, error)
	failed  *liveness.Client
	paces   *liveness.Judge // the origins' has the region's other caches too
	servers sync.Map        // *source, by address
	// awaiting has one request for each file that a server is getting ready.
	awaiting singleflight.Group
	costs    costs
}

// source is one server, and a count of what it has sent.
type source struct {
	connPool
	reads, progress atomic.Int64
	runs, sinceLast atomic.Int64 // that are out; and bytes since its last progress
}

// pastBeats is more than a run's heartbeats add up to before it counts as stalled. HTTP/2 hands
// over several blocks at once or none, so on a crowded link only such bytes show that they are coming.
const pastBeats = 4 << 10

func (s *source) heard(bytes int) {
	if s.reads.Add(1); s.sinceLast.Add(int64(bytes)) > pastBeats*s.runs.Load() {
		s.progressed()
	}
}

func (s *source) progressed() {
	s.sinceLast.Store(0)
	s.progress.Add(1)
}

func (c *Cache) newUpstream(role api.Role) *upstream {
	probes := c.node.Dialer.Bulk(role)
	probes.DialContext = c.connect
	return &upstream{
		nearby: semaphore.NewWeighted(nearbyRuns), node: c.node, role: role, link: c.link, connect: c.connect, failed: liveness.NewClient(&http.Client{Transport: probes}),
		paces: c.newJudge(),
	}
}

// probeSources has the servers that failed probed while the link is idle too, so that the next run need not pass over one that is back.
func (c *Cache) probeSources(ctx context.Context) error {
	for {
		select {
		case <-time.After(c.longestPause() / 2):
		case <-ctx.Done():
			return nil
		}
		for _, u := range []*upstream{c.origins, c.stores, c.lenders} {
			u.failed.Prefer(c.node.Directory().Servers(u.role, ""), c.patience())
		}
	}
}

func (u *upstream) close() {
	u.failed.CloseIdleConnections()
	for _, s := range u.servers.Range {
		s.(*source).close()
	}
}

// note avoids a server if the outcome of a request, made at some time, calls for it.
func (u *upstream) note(server *api.Node, f content.Fetch, err error, asked time.Time) {
	took := time.Since(asked)
	u.costs.note(f.ID, server, err, took)
	switch {
	case errors.Is(err, errStuck) && f.Count == 0: // one slow file says nothing of a server that sends others
	case err == nil, local(err), errors.Is(err, liveness.ErrSlow), errors.Is(err, content.ErrUnavailable), errors.Is(err, content.ErrDelayed):
	case errors.Is(err, content.ErrCorrupt), errors.Is(err, errStalled): // it would pass a probe
		u.failed.Avoid(server.GetAddress(), 8*f.Patience)
	case u.role == api.Role_ROLE_ORIGIN && took >= slowFailure && !errors.Is(err, liveness.ErrSilent): // and so may this
		u.failed.Avoid(server.GetAddress(), avoidFactor*min(took, lastStalledAfter*f.Patience))
	default:
		u.failed.Avoid(server.GetAddress(), 0)
	}
}

func (u *upstream) source(address string) *source {
	s := &source{}
	s.open = func(p *pooledConn) *http.Client {
		t := u.node.Dialer.Bulk(u.role)
		t.Protocols = new(http.Protocols)
		t.Protocols.SetHTTP2(true)
		t.HTTP2, t.MaxConnsPerHost = &http.HTTP2Config{MaxReadFrameSize: 2 * content.BatchBlocks * content.BlockSize}, 1
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := u.connect(ctx, network, address)
			if err != nil {
				return nil, err
			}
			if way, ok := conn.(*sourceConn); ok {
				p.untried.Store(way)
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
	pooledConn *pooledConn
	source     *source
	link       *link
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.pooledConn.reads.Add(1)
		c.source.heard(n)
		c.link.received.Add(int64(n))
	}
	return n, err
}

// fetch does f, and gives up only on a server that is silent for f.Patience or has stalled.
func (u *upstream) fetch(ctx context.Context, f content.Fetch, last bool, deliver deliverFunc) error {
	patience := f.Patience
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	server := u.source(f.Address)
	server.runs.Add(1)
	defer server.runs.Add(-1)
	pooledConn := server.take(f.Count*content.BlockSize, u.link.heldBack())
	defer func() { server.give(pooledConn, f.Count*content.BlockSize, ctx.Err() != nil) }()
	stalled := stalledAfter * patience
	if last {
		stalled = lastStalledAfter * patience
	}
	watchdog := liveness.Watch(cancel,
		liveness.Limit{After: patience, Others: &server.reads, Err: liveness.ErrSilent},
		liveness.Limit{After: cutAfter * patience, Others: &pooledConn.reads, Err: liveness.ErrSilent},
		liveness.Limit{After: stalled, Others: &server.progress, Err: errStalled},
		liveness.Limit{After: stuckAfter * patience, Err: errStuck})
	defer watchdog.Stop()
	heard := f.Heard
	f.Beat, f.Patience, f.Heard = patience/4, 2*stuckAfter*patience, func(state content.State) {
		if state == content.Stepped {
			watchdog.Heard()
		}
		if heard != nil {
			heard(state)
		}
	}
	err := f.Do(ctx, pooledConn.client, func(file content.File, b content.Block) error {
		watchdog.Heard()
		server.progressed()
		pooledConn.untried.Store(nil)
		return deliver(file, b)
	})
	if err != nil && ctx.Err() != nil {
		if way := pooledConn.untried.Load(); way != nil && errors.Is(context.Cause(ctx), liveness.ErrSilent) {
			way.wasMute()
		}
		return context.Cause(ctx)
	}
	return err
}
