package liveness

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/platform/turn"
)

// HaltingHeader says that an answer's body waits for storage outside the grid, so that a silence in it does not show its server to be dead.
const HaltingHeader = "Tess-Halting"

// Client sends requests to the servers of one role, and remembers which of them have failed, whatever protocol found that out.
// It is safe for concurrent use.
type Client struct {
	http    *http.Client
	servers sync.Map // address to *server
}

type server struct {
	heard atomic.Int64 // counts signs of life

	mu      sync.Mutex
	failed  bool
	probeAt time.Time // of one that has failed, at the earliest
	probing bool
	silence silence
}

// NewClient wraps client, which must have no timeout of its own.
func NewClient(client *http.Client) *Client { return &Client{http: client} }

// CloseIdleConnections is that of the wrapped client.
func (c *Client) CloseIdleConnections() { c.http.CloseIdleConnections() }

func (c *Client) server(address string) *server {
	s, ok := c.servers.Load(address)
	if !ok {
		s, _ = c.servers.LoadOrStore(address, &server{})
	}
	return s.(*server)
}

// Heard is a count that rises with every sign of life from a server, in any call.
func (c *Client) Heard(address string) int64 { return c.server(address).heard.Load() }

// Do sends the request, and fails it or its response's body with ErrSilent
// once nothing has moved for patience. Answers to other requests count too,
// since on a full link this one may only be queued behind them. Time between
// reads of the response's body does not count. A server that fails is avoided.
func (c *Client) Do(req *http.Request, patience time.Duration) (*http.Response, error) {
	return c.do(req, patience, patience)
}

func (c *Client) do(req *http.Request, patience, avoidFor time.Duration) (*http.Response, error) {
	patience, err := c.awaitLife(req.Context(), req.URL, patience)
	if err == nil {
		return c.send(req, patience, avoidFor)
	}
	if req.Body != nil {
		req.Body.Close()
	}
	if errors.Is(err, ErrSilent) {
		c.Avoid(req.URL.Host, avoidFor)
	}
	return nil, err
}

func (c *Client) send(req *http.Request, patience, avoidFor time.Duration) (*http.Response, error) {
	caller, address := req.Context(), req.URL.Host
	ctx, cancel := context.WithCancelCause(caller)
	call := &call{server: c.server(address), ctx: ctx, cancel: cancel, failed: func() {
		if caller.Err() == nil {
			c.Avoid(address, avoidFor)
		}
	}}
	stuck := StuckAfter * patience
	if caller.Value(following{}) != nil {
		stuck /= 2
	}
	call.watchdog = Watch(cancel, Limit{patience, &call.server.heard, ErrSilent}, Limit{stuck, nil, ErrSilent})
	context.AfterFunc(ctx, call.watchdog.Stop)
	req = req.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { call.watchdog.Heard() },
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			call.server.heard.Add(1)
			call.watchdog.Heard()
			return nil
		},
	}))
	if req.Body != nil && req.Body != http.NoBody {
		req.Body = &requestBody{body: req.Body, watchdog: call.watchdog}
	}
	resp, err := c.http.Do(req)
	if err != nil {
		defer cancel(nil)
		return nil, call.fail(err)
	}
	if resp.Header.Get(HaltingHeader) != "" {
		call.watchdog.Stop()
		call.watchdog = Watch(cancel, Limit{stuck, nil, ErrSilent})
		context.AfterFunc(ctx, call.watchdog.Stop)
	}
	call.watchdog.Pause()
	call.server.heard.Add(1)
	call.body, resp.Body = resp.Body, call
	return resp, nil
}

// call is a request, and then its response's body.
type call struct {
	server   *server
	watchdog *Watchdog
	ctx      context.Context
	cancel   context.CancelCauseFunc
	failed   func()
	body     io.ReadCloser
}

func (c *call) gaveUp() bool { return errors.Is(context.Cause(c.ctx), ErrSilent) }

func (c *call) fail(err error) error {
	c.failed()
	if c.gaveUp() {
		c.server.fellSilent()
		return ErrSilent
	}
	return err
}

func (c *call) Read(p []byte) (int, error) {
	n, err := c.watchdog.Read(c.body, p)
	if n > 0 {
		c.server.heard.Add(1)
	}
	// A server may end its answer cleanly on hearing that the request was given up.
	if err != nil && (!errors.Is(err, io.EOF) || c.gaveUp()) {
		err = c.fail(err)
	}
	return n, err
}

func (c *call) Close() error {
	defer c.cancel(nil)
	return c.body.Close()
}

// requestBody also orders Read and Close, which a transport may call at once.
type requestBody struct {
	mu       turn.Lock
	body     io.ReadCloser
	watchdog *Watchdog
}

func (b *requestBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.watchdog.Heard()
	return b.body.Read(p)
}

func (b *requestBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.body.Close()
}
