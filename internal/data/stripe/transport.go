package stripe

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/platform/dial"
)

const (
	// Least is the smallest body that is striped. One connection sends less before lanes could be opened.
	Least = 2 << 20

	// A lane is opened for each laneBytes of a body, up to mostLanes.
	laneBytes = 512 << 10
	mostLanes = 24
	// allLanes bounds a Transport's. With many transfers at once, their own connections fill the path.
	allLanes = 64
	// An upload's lanes take one more frame at a time for each runBytes of it, so that they still end together.
	runBytes   = 24 << 20
	longestRun = 4

	// linger lets the lanes of a finished transfer end by themselves, which keeps their connections for the next.
	linger = 2 * time.Second

	// An upload sends firstBytes, and then waits so long for the server to offer lanes.
	firstBytes = 8 << 10
	offerWait  = 500 * time.Millisecond

	moreTrailer = "Tess-Stripe-More" // the lanes have the rest of the request's body
)

// A Transport stripes large request bodies, and the answers of GETs made with Expect.
type Transport struct {
	next    http.RoundTripper
	lanes   chan struct{}
	buffers buffers
}

// NewTransport wraps next, which must give each request a connection to itself.
func NewTransport(next http.RoundTripper) *Transport {
	return &Transport{next: next, lanes: make(chan struct{}, allLanes)}
}

// Downloads wraps next as NewTransport does, for servers that stripe only their answers.
func Downloads(next *http.Transport) http.RoundTripper { return downloads{next, NewTransport(next)} }

type downloads struct {
	*http.Transport
	striped *Transport
}

func (d downloads) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet {
		return d.striped.RoundTrip(r)
	}
	return d.Transport.RoundTrip(r)
}

type expectKey struct{}

// Expect says that about so many bytes will cross in the request made with ctx: in the answer to a GET, or in a body of unknown length.
func Expect(ctx context.Context, bytes int64) context.Context {
	return context.WithValue(ctx, expectKey{}, bytes)
}

type narrowKey struct{}

// Narrow says that the path of requests made with ctx has room for only so many connections each.
func Narrow(ctx context.Context, connections int64) context.Context {
	return context.WithValue(ctx, narrowKey{}, connections)
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	expected, _ := r.Context().Value(expectKey{}).(int64)
	expected = max(expected, r.ContentLength)
	lanes := int(min(expected/laneBytes, mostLanes))
	if most, ok := r.Context().Value(narrowKey{}).(int64); ok {
		lanes = int(min(int64(lanes), most))
	}
	switch {
	case expected < Least || lanes < 2:
		return t.next.RoundTrip(r)
	case r.Method == http.MethodGet:
		return t.download(r, lanes)
	case r.Body == nil || r.Body == http.NoBody:
		return t.next.RoundTrip(r)
	}
	return t.upload(r, lanes, int(min(1+expected/runBytes, longestRun)))
}

// lane makes one lane of the request main, once there is room for it, unless over is closed first. It gives use a successful answer.
// A lane that never connected, or found its transfer over, has lost no frame and is no error.
func (t *Transport) lane(ctx context.Context, main *http.Request, over <-chan struct{}, body io.Reader, use func(io.Reader) error) error {
	select {
	case t.lanes <- struct{}{}:
		defer func() { <-t.lanes }()
	case <-over:
		return nil
	}
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, main.URL.Scheme+"://"+main.URL.Host+LanePath, body)
	if err != nil {
		return err
	}
	req.Header = http.Header{idHeader: main.Header[idHeader], "Authorization": main.Header["Authorization"]}
	if body == nil {
		req.Method = http.MethodGet // which is repeated if its idle connection has closed
	}
	resp, err := t.next.RoundTrip(req)
	if err != nil {
		if connected.Load() {
			return err
		}
		return nil
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil
	}
	return use(resp.Body)
}

func (t *Transport) download(r *http.Request, lanes int) (*http.Response, error) {
	// The lanes outlive a caller that has read everything, so they end with it only through the joiner.
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	body := &joinedBody{joiner: newJoiner(r.Context(), &t.buffers), cancel: cancel}
	body.unhook = context.AfterFunc(r.Context(), cancel)
	main := r.Clone(ctx)
	main.Header.Set(idHeader, rand.Text())
	for range lanes - 1 {
		go func() {
			if err := t.lane(ctx, main, body.ctx.Done(), nil, body.feed); err != nil {
				body.fail(broken(err))
			}
		}()
	}
	resp, err := t.next.RoundTrip(main)
	if err != nil {
		return nil, errors.Join(err, body.Close())
	}
	size, _ := strconv.ParseInt(resp.Header.Get(sizeHeader), 10, 64) // a wrong size cuts the body short
	if resp.Header.Get(sizeHeader) == "" {
		resp.Body = plainBody{resp.Body, body}
		return resp, nil
	}
	go func(own io.ReadCloser) {
		defer own.Close()
		_ = body.feed(own) // the reader gets the error
	}(resp.Body)
	resp.Body, resp.ContentLength = body, size
	body.left.Store(size)
	return resp, nil
}

// joinedBody is the body of a striped answer.
type joinedBody struct {
	*joiner
	left   atomic.Int64
	whole  atomic.Bool
	cancel func() // ends the lanes
	unhook func() bool
}

func (b *joinedBody) Read(p []byte) (int, error) {
	if b.whole.Load() {
		return 0, io.EOF
	}
	n, err := b.joiner.Read(p)
	if b.left.Add(-int64(n)) == 0 {
		b.whole.Store(true)
	} else if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (b *joinedBody) Close() error {
	b.unhook()
	if b.whole.Load() {
		time.AfterFunc(linger, b.cancel)
	} else {
		b.cancel()
	}
	b.fail(http.ErrBodyReadAfterClose)
	return nil
}

// plainBody is that of an answer which was not striped after all.
type plainBody struct {
	io.ReadCloser
	unused *joinedBody
}

func (b plainBody) Close() error {
	b.unused.whole.Store(true)
	return errors.Join(b.ReadCloser.Close(), b.unused.Close())
}

// An upload sends its body in the request itself until the server has offered lanes and one is open.
type upload struct {
	main     *http.Request
	source   io.ReadCloser
	frames   splitter
	offered  chan struct{}
	reads    int
	run      int // frames that a lane takes at once
	open     atomic.Bool
	striped  atomic.Bool
	handOver func() // the request has sent all that it will
	handed   chan struct{}
	pacer    pacer
}

func (t *Transport) upload(r *http.Request, lanes, run int) (*http.Response, error) {
	u := &upload{run: run, source: r.Body, frames: splitter{source: r.Body}, offered: make(chan struct{}), handed: make(chan struct{})}
	offer := sync.OnceFunc(func() { close(u.offered) })
	u.handOver = sync.OnceFunc(func() { close(u.handed) })
	ctx, fail := context.WithCancelCause(r.Context())
	u.main = r.Clone(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		if status == http.StatusEarlyHints {
			offer()
		}
		return nil
	}}))
	u.main.Header.Set(idHeader, rand.Text())
	u.main.Body, u.main.GetBody, u.main.ContentLength, u.main.Trailer = u, nil, -1, http.Header{moreTrailer: nil}

	over := make(chan struct{})
	defer close(over)
	u.pacer.ended = func() bool { return closed(over) || u.frames.dealt.Load() }
	laneCtx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	for i := range lanes {
		go func() {
			if i > 0 { // one opens at once, to be ready for the offer; a crowded server makes none
				select {
				case <-u.offered:
				case <-over:
					return
				}
			}
			body := &uploadLane{upload: u}
			if err := t.lane(httptrace.WithClientTrace(laneCtx, &httptrace.ClientTrace{GotConn: body.gotConn}), u.main, over, body, func(io.Reader) error { return nil }); err != nil && u.striped.Load() {
				// The server's own reason, such as a full disk, may be on its way.
				time.AfterFunc(linger, func() { fail(err) })
			}
		}()
	}
	resp, err := t.next.RoundTrip(u.main)
	if err == nil && resp.StatusCode < http.StatusMultipleChoices {
		time.AfterFunc(linger, cancel)
	} else {
		cancel()
	}
	if failure := u.frames.failure.Load(); failure != nil { // the server knows only that a lane broke
		if err == nil {
			resp.Body.Close()
		}
		err = *failure
	}
	u.handOver()
	_ = u.source.Close() // the answer says how it went
	if err != nil {
		fail(nil)
		return nil, err
	}
	resp.Body = endingBody{resp.Body, fail}
	return resp, nil
}

// Read gives the request's own part of the body.
func (u *upload) Read(p []byte) (int, error) {
	if u.striped.Load() {
		return 0, io.EOF
	}
	// Whatever is sent here comes before all frames, and a new connection needs several round trips for little.
	u.reads++
	switch u.reads {
	case 1:
		return u.source.Read(p[:min(len(p), firstBytes)])
	case 2:
		select {
		case <-u.offered:
		case <-u.handed:
		case <-time.After(offerWait):
		}
	}
	select {
	case <-u.offered:
	default:
		return u.source.Read(p)
	}
	if !u.open.Load() {
		return u.source.Read(p)
	}
	u.main.Trailer.Set(moreTrailer, "1")
	u.striped.Store(true)
	u.handOver()
	return 0, io.EOF
}

func (u *upload) Close() error {
	u.handOver()
	return nil
}

type uploadLane struct {
	upload *upload
	conn   atomic.Pointer[dial.Batched]
	frames *lane
	rest   []byte // of the run that is being read
}

func (l *uploadLane) gotConn(info httptrace.GotConnInfo) {
	if secure, ok := info.Conn.(*tls.Conn); ok {
		conn, _ := secure.NetConn().(*dial.Batched)
		l.conn.Store(conn)
	}
}

func (l *uploadLane) next() (run []byte, err error) {
	if u := l.upload; l.frames == nil {
		u.open.Store(true)
		<-u.handed
		if !u.striped.Load() {
			return nil, io.EOF
		}
		l.frames = u.frames.lane(u.run, l.conn.Load())
		l.frames.turn = u.pacer.join(queueDelay(l.conn.Load()))
	}
	return l.frames.next()
}

func (l *uploadLane) Read(p []byte) (n int, err error) {
	if len(l.rest) == 0 {
		l.rest, err = l.next()
	}
	n = copy(p, l.rest)
	l.rest = l.rest[n:]
	return n, err
}

// WriteTo lets net/http send a run as one chunk, and with no copy. By Read it would make two more records of TLS for each 32 KiB.
func (l *uploadLane) WriteTo(w io.Writer) (total int64, err error) {
	for run := l.rest; err == nil; run, err = l.next() {
		n, err := w.Write(run)
		if total += int64(n); err != nil {
			return total, err
		}
	}
	if errors.Is(err, io.EOF) {
		return total, nil
	}
	return total, err
}

type endingBody struct {
	io.ReadCloser
	end context.CancelCauseFunc
}

func (b endingBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}
