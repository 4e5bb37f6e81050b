package dial

// No deadline suits a call whose size grows with a backlog. Once it no longer fits, it is dropped and made again for ever, and
// the backlog grows meanwhile. So servers call the leader by three rules:
//
//   - A call is given up only when nothing moves (WithPatience), and a connection only when nothing arrives (watched).
//   - A caller that can choose sends what the link has lately carried in a moment (Batch), so a failure costs little.
//   - What keeps work alive has a connection that carries nothing large (OnLine).

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/platform/liveness"
)

const (
	// slowest, in bytes a second, is allowed for a request to arrive. A sender cannot see how much of one is still in buffers.
	slowest = 16 << 10
	// An answer is large from so many bytes on. Others may be queued behind it.
	large = 64 << 10
)

type (
	patienceKey struct{}
	lineKey     struct{}
)

// WithPatience has each call through [Dialer.Matchmakers] fail once it has waited so long with nothing moving, however long it takes in all.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience)
}

// OnLine has calls through [Dialer.Matchmakers] use a connection that only calls on the same line share. Others use line 0.
// TCP slows each connection apart when packets are lost, so several lines also carry more.
func OnLine(ctx context.Context, line int) context.Context {
	return context.WithValue(ctx, lineKey{}, line)
}

// lines sends each call on its line, with its patience.
type lines struct {
	open func() http.RoundTripper
	all  sync.Map // of *line, by number
}

type line struct {
	http.RoundTripper
	moved atomic.Int64 // counts reads of large answers
}

func (ls *lines) RoundTrip(r *http.Request) (*http.Response, error) {
	number, _ := r.Context().Value(lineKey{}).(int)
	found, ok := ls.all.Load(number)
	if !ok {
		found, _ = ls.all.LoadOrStore(number, &line{RoundTripper: ls.open()})
	}
	body := &answerBody{line: found.(*line)}
	ctx, cancel := context.WithCancelCause(r.Context())
	if patience, ok := ctx.Value(patienceKey{}).(time.Duration); ok {
		patience += time.Duration(max(r.ContentLength, 0)) * time.Second / slowest
		body.watchdog = liveness.Watch(cancel, liveness.Limit{After: patience, Others: &body.line.moved, Err: context.DeadlineExceeded})
		context.AfterFunc(ctx, body.watchdog.Stop)
	}
	resp, err := body.line.RoundTrip(r.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	body.ReadCloser, body.end, resp.Body = resp.Body, cancel, body
	return resp, nil
}

func (ls *lines) CloseIdleConnections() {
	for _, l := range ls.all.Range {
		(&http.Client{Transport: l.(*line).RoundTripper}).CloseIdleConnections()
	}
}

type answerBody struct {
	io.ReadCloser
	line     *line
	watchdog *liveness.Watchdog // or nil
	end      context.CancelCauseFunc
	read     int
}

func (b *answerBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += n; b.read > large {
		b.line.moved.Add(1)
	}
	if b.watchdog != nil {
		b.watchdog.Heard()
	}
	return n, err
}

func (b *answerBody) Close() error {
	defer b.end(nil)
	return b.ReadCloser.Close()
}

// A watched connection is closed once nothing at all has arrived for a while. HTTP/2's own rule waits for the answer
// to one ping, which is queued behind all data, and so it ends a thin link's connections just when they are busiest.
type watched struct {
	net.Conn
	reads    atomic.Int64
	watchdog atomic.Pointer[liveness.Watchdog]
	silent   atomic.Bool
}

func (c *watched) watch(silence time.Duration) {
	c.watchdog.Store(liveness.Watch(func(error) {
		c.silent.Store(true)
		go c.Close()
	}, liveness.Limit{After: silence, Others: &c.reads}))
}

func (c *watched) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.reads.Add(1); err != nil && c.silent.Load() {
		err = liveness.ErrSilent
	}
	return n, err
}

func (c *watched) Close() error {
	if w := c.watchdog.Load(); w != nil {
		w.Stop()
	}
	return c.Conn.Close()
}

// A Batch is the size of the next message of a series, in bytes. It is ready to use as its zero value, and belongs to one goroutine.
type Batch struct{ bytes int }

const (
	batchTime = 2 * time.Second
	// LeastBatch and MostBatch bound a Batch. The kernel's default buffers have no more than MostBatch on its way at once.
	LeastBatch, MostBatch = 32 << 10, 2 << 20
	firstBatch            = 128 << 10
)

// Size returns the bytes after which the next message should end.
func (b *Batch) Size() int {
	if b.bytes == 0 {
		return firstBatch
	}
	return b.bytes
}

// Carried takes the size of a message that has arrived, and how long that took. A small one that was quick says little of the link.
func (b *Batch) Carried(bytes int, took time.Duration) {
	fits := int(min(float64(bytes)*batchTime.Seconds()/max(took, time.Millisecond).Seconds(), 4*float64(bytes)))
	if took <= batchTime {
		fits = max(fits, b.Size())
	}
	b.bytes = min(max(fits, LeastBatch), MostBatch)
}

// Failed is for a message that did not arrive.
func (b *Batch) Failed() { b.bytes = max(min(b.Size()/2, firstBatch), LeastBatch) }
