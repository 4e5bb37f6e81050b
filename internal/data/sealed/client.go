package sealed

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
)

const (
	// Patience grows to maxPatience at most, and falls by half in each calmPeriod without a silence.
	maxPatience = time.Minute
	calmPeriod  = 30 * time.Second
	// minConnect allows for a handshake, which takes several turns on both sides' processors.
	minConnect = 3 * time.Second
)

// Client reads from caches. It is safe for concurrent use.
type Client struct {
	dialer *dial.Dialer
	role   api.Role
	rooms  sync.Pool

	mu sync.Mutex
	// silences counts the recent ones. Each doubles the patience of later requests, so that an
	// overloaded cache is waited for, and not answered with more connections and repeated reads.
	silences    int
	lastSilence time.Time
	pools       map[string]*pool // by address
	closed      bool
}

// NewClient returns a client of the servers of one role, with no connections yet.
func NewClient(dialer *dial.Dialer, role api.Role) *Client {
	return &Client{
		dialer: dialer, role: role, pools: map[string]*pool{},
		rooms: sync.Pool{New: func() any { return newRoom() }},
	}
}

// Close drops the idle connections, and each of the others when its request ends.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, p := range c.pools {
		p.drop()
	}
}

func (c *Client) pool(address string) *pool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pools[address] == nil {
		c.pools[address] = newPool()
	}
	return c.pools[address]
}

// Fetch is one request.
type Fetch struct {
	Address string
	Request *api.ReadRequest
	// File is what the blocks are proved against. With a zero Hash the cache's word is taken.
	File content.File
	// Patience is the least that the cache may stay silent before Do returns liveness.ErrSilent.
	Patience time.Duration
	// Missed, if set, is told the size of the blocks that the cache did not hold when it was asked, even 0, before any comes.
	Missed func(bytes int64)
}

// Do calls deliver with the blocks in order, as they come. A batch's memory is reused after deliver returns.
func (c *Client) Do(ctx context.Context, f Fetch, deliver func(Batch) error) error {
	f.Request.BeatMs = uint32(f.Patience.Milliseconds() / 4)
	doublings := c.doublings()
	f.Patience = max(f.Patience, min(f.Patience<<doublings, maxPatience))
	err := c.do(ctx, f, deliver)
	if errors.Is(err, liveness.ErrSilent) && f.Patience < maxPatience {
		c.mu.Lock()
		defer c.mu.Unlock()
		// Requests that fall silent together count once.
		c.silences, c.lastSilence = max(c.recentSilences(), doublings+1), time.Now()
	}
	return err
}

// DoTimed is Do, and ends a timing. That counts the waits for the cache, unless it had to fetch some of the blocks.
func (c *Client) DoTimed(ctx context.Context, timing *liveness.Timing, f Fetch, deliver func(Batch) error) error {
	asked, held, missed := time.Now(), false, f.Missed
	f.Missed = func(bytes int64) {
		if held = bytes == 0; held {
			timing.Backdate(time.Since(asked))
			timing.Resume()
		} else if missed != nil {
			missed(bytes)
		}
	}
	return timing.End(c.Do(ctx, f, func(b Batch) error {
		if held {
			timing.Pause(int64(len(b.Data)))
			defer timing.Resume()
		}
		return deliver(b)
	}))
}

func (c *Client) doublings() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recentSilences()
}

func (c *Client) recentSilences() int {
	if c.silences == 0 {
		return 0
	}
	return max(c.silences-int(time.Since(c.lastSilence)/calmPeriod), 0)
}

func (c *Client) do(ctx context.Context, f Fetch, deliver func(Batch) error) error {
	for pool := c.pool(f.Address); ; {
		conn, reused, err := pool.get(ctx, f.Patience/2, func() (*conn, error) { return c.connect(ctx, f) })
		if err != nil {
			return cause(ctx, err)
		}
		stop := context.AfterFunc(ctx, func() { conn.raw.Close() })
		conn.watchdog = liveness.Watch(func(error) { conn.raw.Close() }, liveness.Limit{After: f.Patience, Err: liveness.ErrSilent})
		err = c.exchange(conn, f, deliver)
		conn.watchdog.Stop()
		silence := conn.watchdog.Err()
		if err != nil && silence != nil {
			err = silence
		}
		answered := conn.answered // once released, conn is another request's
		c.release(pool, conn, stop() && conn.clean && silence == nil)
		// The cache may have closed an idle connection long ago. That is no failure of the cache.
		if err == nil || !reused || answered || ctx.Err() != nil || silence != nil {
			return cause(ctx, err)
		}
	}
}

func (c *Client) exchange(conn *conn, f Fetch, deliver func(Batch) error) error {
	room := c.rooms.Get().(*room)
	defer c.rooms.Put(room)
	room.in.Reset(conn)
	r, err := conn.ask(f, room)
	if err == nil {
		err = r.receive(deliver)
	}
	if conn.clean = conn.clean || err == nil; conn.clean {
		early, _ := room.in.Peek(room.in.Buffered()) // a last heartbeat
		conn.early = bytes.Clone(early)
	}
	return err
}

func cause(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, context.DeadlineExceeded):
		return liveness.ErrSilent
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *Client) connect(ctx context.Context, f Fetch) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, max(f.Patience, minConnect))
	defer cancel()
	secure, err := c.dialer.Upgrade(ctx, c.role, f.Address, path, protocol, "")
	if err != nil {
		return nil, err
	}
	conn := &conn{raw: secure.NetConn(), secure: secure}
	if conn.messages, err = newMessages(secure); err != nil {
		conn.raw.Close()
	}
	return conn, err
}

func (c *Client) release(p *pool, conn *conn, reusable bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reusable && !c.closed {
		p.put(conn)
		return
	}
	conn.raw.Close()
	if !conn.answered {
		p.drop() // the others are no likelier to be alive
	}
}
