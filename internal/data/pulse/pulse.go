// Package pulse tells a slow HTTP server from a frozen one.
//
// No deadline suits a transfer whose size and link are unknown. So a working
// server sends "102 Processing" until it answers, and a client gives up on a
// server only after a stretch with no sign of life in either direction.
package pulse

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

	"example.org/tess/api"
)

// ErrSilent is the error of a request that Do gave up on.
var ErrSilent = errors.New("no sign of life")

// Patience is how long a silence a grid with the given lease should sit
// through at first. Its floor keeps a busy machine from looking frozen.
func Patience(lease time.Duration) time.Duration { return max(lease/20, time.Second) }

// StuckAfter is for how many patiences a request may itself show no progress,
// however lively its server is otherwise.
const StuckAfter = 20

// Client sends requests and remembers which servers have lately failed.
type Client struct {
	http    *http.Client
	servers sync.Map // address to *server
}

type server struct {
	heard   atomic.Int64              // counts signs of life
	shunned atomic.Pointer[time.Time] // until when; nil for a server in good standing
}

// NewClient wraps client, which must have no timeout of its own.
func NewClient(client *http.Client) *Client { return &Client{http: client} }

func (c *Client) server(address string) *server {
	s, ok := c.servers.Load(address)
	if !ok {
		s, _ = c.servers.LoadOrStore(address, &server{})
	}
	return s.(*server)
}

// Shun puts a server last in Prefer for at least d.
func (c *Client) Shun(address string, d time.Duration) {
	until := time.Now().Add(d)
	c.server(address).shunned.Store(&until)
}

// Shunned reports whether a server has failed and not been readmitted.
func (c *Client) Shunned(address string) bool { return c.server(address).shunned.Load() != nil }

// Readmit puts a server back in its place in Prefer.
func (c *Client) Readmit(address string) { c.server(address).shunned.Store(nil) }

// Prefer moves the shunned servers to the end, in place. One whose time is up
// is probed in the background, so that no real request pays for finding out.
func (c *Client) Prefer(nodes []*api.Node, patience time.Duration) []*api.Node {
	good, bad := nodes[:0], []*api.Node(nil)
	for _, n := range nodes {
		s := c.server(n.GetAddress())
		until := s.shunned.Load()
		if until == nil {
			good = append(good, n)
			continue
		}
		bad = append(bad, n)
		if next := time.Now().Add(2 * patience); time.Now().After(*until) && s.shunned.CompareAndSwap(until, &next) {
			go c.Probe(context.Background(), n.GetAddress(), patience)
		}
	}
	return append(good, bad...)
}

// Probe opens a connection to a server, and shuns or readmits it by its health.
func (c *Client) Probe(ctx context.Context, address string, patience time.Duration) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/healthz", nil)
	if err != nil {
		return
	}
	if resp, err := c.Do(req, patience); err == nil {
		_, _ = io.Copy(io.Discard, resp.Body)
		_ = resp.Body.Close()
		c.Readmit(address)
	}
}

// Do sends the request, and fails it or its response's body with ErrSilent
// once nothing has moved for patience. Answers to other requests count too,
// since on a full link this one may only be queued behind them. Time between
// reads of the response's body does not count. A server that fails is shunned.
func (c *Client) Do(req *http.Request, patience time.Duration) (*http.Response, error) {
	caller, address := req.Context(), req.URL.Host
	ctx, cancel := context.WithCancelCause(caller)
	w := &watch{server: c.server(address), patience: patience, cancel: cancel}
	w.gaveUp = func() bool { return errors.Is(context.Cause(ctx), ErrSilent) }
	w.explain = func(err error) error {
		if w.gaveUp() {
			err = ErrSilent
		}
		if caller.Err() == nil {
			c.Shun(address, patience)
		}
		return err
	}
	req = req.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { w.moved() },
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			w.server.heard.Add(1)
			w.moved()
			return nil
		},
	}))
	if req.Body != nil && req.Body != http.NoBody {
		req.Body = &requestBody{body: req.Body, alive: w.moved}
	}
	w.start()
	resp, err := c.http.Do(req)
	w.stop()
	if err != nil {
		err = w.explain(err)
		cancel(nil)
		return nil, err
	}
	w.server.heard.Add(1)
	resp.Body = &responseBody{resp.Body, w}
	return resp, nil
}

// watch cancels one request after a silence.
type watch struct {
	server   *server
	patience time.Duration
	cancel   context.CancelCauseFunc
	gaveUp   func() bool
	explain  func(error) error

	mu      sync.Mutex
	timer   *time.Timer
	running bool
	heard   int64 // server.heard when the timer was set
	excused int   // times that only other requests moved
}

func (w *watch) start() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running, w.excused = true, 0
	w.wind()
}

func (w *watch) moved() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running {
		w.excused = 0
		w.wind()
	}
}

func (w *watch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running = false
	w.timer.Stop()
}

func (w *watch) wind() {
	w.heard = w.server.heard.Load()
	if w.timer == nil {
		w.timer = time.AfterFunc(w.patience, w.expire)
	} else {
		w.timer.Reset(w.patience)
	}
}

func (w *watch) expire() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.running {
		return
	}
	if w.excused++; w.excused < StuckAfter && w.heard != w.server.heard.Load() {
		w.wind()
		return
	}
	w.cancel(ErrSilent)
}

// requestBody also orders Read and Close, which a transport may call at once.
type requestBody struct {
	mu    sync.Mutex
	body  io.ReadCloser
	alive func()
}

func (b *requestBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.alive()
	return b.body.Read(p)
}

func (b *requestBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.body.Close()
}

type responseBody struct {
	body  io.ReadCloser
	watch *watch
}

func (b *responseBody) Read(p []byte) (int, error) {
	b.watch.start()
	n, err := b.body.Read(p)
	b.watch.stop()
	if n > 0 {
		b.watch.server.heard.Add(1)
	}
	// A server may end its answer cleanly on hearing that the request was given up.
	if err != nil && (!errors.Is(err, io.EOF) || b.watch.gaveUp()) {
		err = b.watch.explain(err)
	}
	return n, err
}

func (b *responseBody) Close() error {
	defer b.watch.cancel(nil)
	return b.body.Close()
}
