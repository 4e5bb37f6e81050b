package stream

import (
	"context"
	"io"
	"time"

	"example.org/tess/api"
)

// slowSource is the rate, in bytes a second, below which a cache that lacks nothing still holds a reader up.
const slowSource = 4 << 20

// asked is what a request was for.
type asked struct {
	input  *api.Input
	ranges string
}

// response is the answer to one request, until it is known whether the program took it.
type response struct {
	run   *run
	conn  *conn
	body  io.Writer
	asked asked
	began time.Time

	// The rest is guarded by run.mu.
	bytes      int64
	firstWrite time.Time
	waiting    time.Time // since when it has waited for the source; zero if it does not
	waited     time.Duration
	longest    time.Duration
	missed     bool // the cache lacked some of it
	gone       bool // a write has failed
}

func (r *response) Write(p []byte) (int, error) {
	r.stopWaiting()
	n, err := r.body.Write(p)
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	r.bytes, r.gone, r.waiting = r.bytes+int64(n), r.gone || err != nil, time.Now()
	return n, err
}

// stopWaiting comes before a write.
func (r *response) stopWaiting() {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	r.waited, r.longest, r.waiting = r.waited+r.stall(), max(r.longest, r.stall()), time.Time{}
	if r.firstWrite.IsZero() {
		r.firstWrite = time.Now()
	}
}

// stall is the wait that is under way. It needs run.mu.
func (r *response) stall() time.Duration {
	if r.waiting.IsZero() {
		return 0
	}
	return time.Since(r.waiting)
}

// heldUp reports whether the grid has kept the reader waiting for so long that it may have timed out.
func (r *response) heldUp() bool {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	return r.held()
}

// held is heldUp with run.mu. The waits for a sound cache add up too, but a reader that leaves such a one has had enough, like head.
func (r *response) held() bool {
	waited := r.waited + r.stall()
	long := patience + r.run.slack
	return max(r.longest, r.stall()) >= long || r.run.pausedSince(r.began.Add(-patience)) ||
		waited >= long && (r.missed || float64(r.bytes) < slowSource*waited.Seconds())
}

func (r *response) leftError() error { return LeftError(r.asked.input.GetFile().GetPath()) }

// end says whether the program took the whole response. There need be none.
func (r *response) end(taken bool) {
	if r != nil {
		r.run.judge(r, taken)
	}
}

// noting is a source that tells a response of the cache's misses.
type noting struct {
	Source
	response *response
}

func (n noting) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	return n.Source.Copy(ctx, missNoter{w, n.response}, in, offset, length)
}

type missNoter struct {
	io.Writer
	response *response
}

// Missed is how a source says that the cache lacks some of the bytes.
func (m missNoter) Missed(int64) {
	m.response.run.mu.Lock()
	defer m.response.run.mu.Unlock()
	m.response.missed = true
}
