package relayconn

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
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
)

// Silence is how long a pilot lets a relay ignore pings. With a lease too short for that, an overdue answer is the sign instead.
const Silence = 6 * time.Second

var (
	errSilent = fmt.Errorf("%w: it ignores pings", liveness.ErrSilent)
	errClosed = errors.New("the connection was closed")
)

// A Client calls relays, over one connection to each. A connection lasts while it is used. It is safe for concurrent use.
type Client struct {
	dialer  *dial.Dialer
	silence time.Duration

	mu          sync.Mutex
	connections map[string]*connection // by address
	calls       uint64
}

// connection is the pilot's end.
type connection struct {
	out     *outbox
	end     context.CancelCauseFunc
	waiting map[uint64]Done // guarded by Client.mu
}

// NewClient returns a client whose calls fail once their relay has ignored pings for about silence.
func NewClient(dialer *dial.Dialer, silence time.Duration) *Client {
	return &Client{dialer: dialer, silence: silence, connections: map[string]*connection{}}
}

// Sync makes a call and waits for it, or hangs up when ctx ends. Its errors are Connect errors.
func (c *Client) Sync(ctx context.Context, address, session string, req *api.SyncRequest) (*api.SyncResponse, error) {
	type result struct {
		resp *api.SyncResponse
		err  error
	}
	results := make(chan result, 1)
	hangUp := c.Start(address, session, req, func(resp *api.SyncResponse, err error) { results <- result{resp, err} })
	select {
	case r := <-results:
		return r.resp, r.err
	case <-ctx.Done():
		hangUp()
		return nil, connect.NewError(connect.CodeUnavailable, ctx.Err())
	}
}

// Start makes a call without waiting. It calls done later, unless hangUp comes first; done may start another call.
func (c *Client) Start(address, session string, req *api.SyncRequest, done Done) (hangUp func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	peer := c.connections[address]
	if peer == nil {
		ctx, end := context.WithCancelCause(context.Background())
		peer = &connection{out: newOutbox(), end: end, waiting: map[uint64]Done{}}
		c.connections[address] = peer
		go c.run(ctx, peer, address, session)
	}
	c.calls++
	id := c.calls
	peer.waiting[id] = done
	peer.out.send(&api.LineCall{Id: id, Session: session, Request: req})
	return func() {
		if c.take(peer, id) != nil {
			peer.out.send(&api.LineCall{Id: id})
		}
	}
}

// Answers reports whether a relay takes the session. It makes no call, so the pilot's own are not disturbed.
func (c *Client) Answers(ctx context.Context, address, session string) bool {
	conn, err := c.open(ctx, address, session)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// Close ends the connections that are open, and fails their calls.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, peer := range c.connections {
		peer.end(errClosed)
	}
	clear(c.connections)
}

func (c *Client) take(peer *connection, id uint64) Done {
	c.mu.Lock()
	defer c.mu.Unlock()
	done := peer.waiting[id]
	delete(peer.waiting, id)
	return done
}

// run opens the connection and keeps it until it fails or falls idle. Then it fails the calls that are left.
func (c *Client) run(ctx context.Context, peer *connection, address, session string) {
	conn, err := c.open(ctx, address, session)
	if err == nil {
		defer conn.Close()
		go func() { peer.end(peer.out.writeTo(conn)) }()
		watchdog := c.watch(peer, address)
		defer watchdog.Stop()
		go func() { peer.end(c.read(peer, watchdog.Reader(conn))) }()
		<-ctx.Done()
		err = context.Cause(ctx)
	}
	peer.end(err)
	peer.out.close()
	if !connect.IsWireError(err) {
		err = connect.NewError(connect.CodeUnavailable, err)
	}
	c.mu.Lock()
	if c.connections[address] == peer {
		delete(c.connections, address)
	}
	left := peer.waiting
	peer.waiting = nil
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

func (c *Client) read(peer *connection, conn io.Reader) error {
	for in := bufio.NewReader(conn); ; {
		reply := new(api.LineReply)
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(in, reply); err != nil {
			return fmt.Errorf("the connection broke: %w", err)
		}
		switch done := c.take(peer, reply.Id); {
		case done == nil:
		case reply.Code != 0:
			done(nil, connect.NewWireError(connect.Code(reply.Code), errors.New(reply.Error)))
		default:
			done(reply.Response, nil)
		}
	}
}

// watch pings a relay that has been quiet, and ends the connection if that brings nothing or no call waits on it.
func (c *Client) watch(peer *connection, address string) *liveness.Watchdog {
	return liveness.Watch(func(err error) {
		switch {
		case errors.Is(err, liveness.ErrSilent):
			peer.end(err)
		case c.retire(peer, address):
			peer.end(errClosed)
		default:
			peer.out.send(new(api.LineCall))
		}
	}, liveness.Limit{After: c.silence, Err: errSilent}, liveness.Limit{After: c.silence / 3})
}

// retire keeps further calls off the connection, if none waits on it.
func (c *Client) retire(peer *connection, address string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	idle := len(peer.waiting) == 0
	if idle && c.connections[address] == peer {
		delete(c.connections, address)
	}
	return idle
}
