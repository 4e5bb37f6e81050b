package line

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protodelim"

	"example.org/tess/api"
	"example.org/tess/internal/dial"
	"example.org/tess/internal/liveness"
)

// Silence is how long a pilot lets a relay ignore pings. With a lease too short for that, an overdue answer is the sign instead.
const Silence = 6 * time.Second

var (
	errSilent = fmt.Errorf("%w: it ignores pings", liveness.ErrSilent)
	errClosed = errors.New("the line was closed")
)

// A Client calls relays, over one line to each. A line lasts while it is used. It is safe for concurrent use.
type Client struct {
	dialer  *dial.Dialer
	silence time.Duration

	mu    sync.Mutex
	lines map[string]*line // by address
	calls uint64
}

// line is the pilot's end.
type line struct {
	out     *outbox
	end     context.CancelCauseFunc
	waiting map[uint64]Done // guarded by Client.mu
}

// NewClient returns a client whose calls fail once their relay has ignored pings for about silence.
func NewClient(dialer *dial.Dialer, silence time.Duration) *Client {
	return &Client{dialer: dialer, silence: silence, lines: map[string]*line{}}
}

// Sync makes a call and waits for it. Its errors are Connect errors.
func (c *Client) Sync(ctx context.Context, address, session string, req *api.SyncRequest) (*api.SyncResponse, error) {
	return Await(ctx, func(done Done) func() { return c.Start(address, session, req, done) })
}

// Await starts a call and waits for its result, or hangs up when ctx ends.
func Await(ctx context.Context, start func(Done) (hangUp func())) (*api.SyncResponse, error) {
	type result struct {
		resp *api.SyncResponse
		err  error
	}
	results := make(chan result, 1)
	hangUp := start(func(resp *api.SyncResponse, err error) { results <- result{resp, err} })
	select {
	case r := <-results:
		return r.resp, r.err
	case <-ctx.Done():
		if hangUp != nil {
			hangUp()
		}
		return nil, connect.NewError(connect.CodeUnavailable, ctx.Err())
	}
}

// Start makes a call without waiting. It calls done later, unless hangUp comes first; done may start another call.
func (c *Client) Start(address, session string, req *api.SyncRequest, done Done) (hangUp func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.lines[address]
	if l == nil {
		ctx, end := context.WithCancelCause(context.Background())
		l = &line{out: newOutbox(), end: end, waiting: map[uint64]Done{}}
		c.lines[address] = l
		go c.run(ctx, l, address, session)
	}
	c.calls++
	id := c.calls
	l.waiting[id] = done
	l.out.send(&api.LineCall{Id: id, Session: session, Request: req})
	return func() {
		if c.take(l, id) != nil {
			l.out.send(&api.LineCall{Id: id})
		}
	}
}

// Close ends the lines that are open, and fails their calls.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.lines {
		l.end(errClosed)
	}
	clear(c.lines)
}

func (c *Client) take(l *line, id uint64) Done {
	c.mu.Lock()
	defer c.mu.Unlock()
	done := l.waiting[id]
	delete(l.waiting, id)
	return done
}

// run opens l and keeps it until it fails or falls idle. Then it fails the calls that are left.
func (c *Client) run(ctx context.Context, l *line, address, session string) {
	conn, err := c.open(ctx, address, session)
	if err == nil {
		defer conn.Close()
		go func() { l.end(l.out.writeTo(conn)) }()
		watchdog := c.watch(l, address)
		defer watchdog.Stop()
		go func() { l.end(c.read(l, watchdog.Reader(conn))) }()
		<-ctx.Done()
		err = context.Cause(ctx)
	}
	l.end(err)
	l.out.close()
	if !connect.IsWireError(err) {
		err = connect.NewError(connect.CodeUnavailable, err)
	}
	c.mu.Lock()
	if c.lines[address] == l {
		delete(c.lines, address)
	}
	left := l.waiting
	l.waiting = nil
	c.mu.Unlock()
	for _, done := range left {
		done(nil, err)
	}
}

func (c *Client) open(ctx context.Context, address, session string) (io.ReadWriteCloser, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*c.silence)
	defer cancel()
	conn, err := c.dialer.Upgrade(ctx, api.Role_ROLE_RELAY, address, Path, protocol, session)
	if refusal, ok := errors.AsType[*dial.Refusal](err); ok {
		switch refusal.Code {
		case http.StatusUnauthorized:
			err = connect.NewWireError(connect.CodeUnauthenticated, err)
		case http.StatusForbidden:
			err = connect.NewWireError(connect.CodePermissionDenied, err)
		}
	}
	return conn, err
}

func (c *Client) read(l *line, conn io.Reader) error {
	for in := bufio.NewReader(conn); ; {
		reply := new(api.LineReply)
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(in, reply); err != nil {
			return fmt.Errorf("the line broke: %w", err)
		}
		switch done := c.take(l, reply.Id); {
		case done == nil:
		case reply.Code != 0:
			done(nil, connect.NewWireError(connect.Code(reply.Code), errors.New(reply.Error)))
		default:
			done(reply.Response, nil)
		}
	}
}

// watch pings a relay that has been quiet, and ends l if that brings nothing or no call waits on it.
func (c *Client) watch(l *line, address string) *liveness.Watchdog {
	return liveness.Watch(func(err error) {
		switch {
		case errors.Is(err, liveness.ErrSilent):
			l.end(err)
		case c.retire(l, address):
			l.end(errClosed)
		default:
			l.out.send(new(api.LineCall))
		}
	}, liveness.Limit{After: c.silence, Err: errSilent}, liveness.Limit{After: c.silence / 3})
}

// retire keeps further calls off l, if none waits on it.
func (c *Client) retire(l *line, address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	idle := len(l.waiting) == 0
	if idle && c.lines[address] == l {
		delete(c.lines, address)
	}
	return idle
}
