package stream

import (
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

// waits is how long a reader has been kept waiting, and for what.
type waits struct {
	bytes   int64
	waited  time.Duration
	longest time.Duration
	missed  bool // the cache lacked some of it
}

func (w waits) plus(o waits) waits {
	return waits{w.bytes + o.bytes, w.waited + o.waited, max(w.longest, o.longest), w.missed || o.missed}
}

// reach reports whether they amount to a wait that long. The waits for a sound cache add up too,
// but a reader that leaves such a one has had enough, like head.
func (w waits) reach(long time.Duration) bool {
	return w.longest >= long || w.waited >= long && (w.missed || float64(w.bytes) < slowSource*w.waited.Seconds())
}

// response is the answer to one request, until it is known whether the program took it.
type response struct {
	run    *run
	conn   *conn   // if it is HTTP's
	handle *handle // if it is one of many reads of an open file
	body   io.Writer
	asked  asked

	// The rest is guarded by run.mu.
	waits
	began      time.Time
	firstWrite time.Time
	waiting    time.Time // since when it has waited for the source; zero if it does not
	wasLate    bool      // before it was asked for again
	outwaited  bool      // a process has exited while it waited
	gone       bool      // a write has failed
}

func newResponse() *response {
	now := time.Now()
	return &response{began: now, waiting: now}
}

func (r *response) Write(p []byte) (int, error) {
	r.stopWaiting()
	n, err := r.body.Write(p)
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	r.bytes, r.gone, r.waiting = r.bytes+int64(n), r.gone || err != nil, time.Now()
	return n, err
}

// Missed is how a source says that the cache lacks some of the bytes.
func (r *response) Missed(int64) {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	r.missed = true
}

// arrived notes bytes that are kept until the rest has come.
func (r *response) arrived(bytes int64) {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	r.endsWait()
	r.waits, r.waiting = r.soFar().plus(waits{bytes: bytes}), time.Now()
}

// stopWaiting comes before a write.
func (r *response) stopWaiting() {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	r.endsWait()
	r.waits, r.waiting = r.soFar(), time.Time{}
	if r.firstWrite.IsZero() {
		r.firstWrite = time.Now()
	}
}

// wanted notes that the program is known to wait for the response now, whatever kept it before.
func (r *response) wanted() {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	r.wasLate = r.wasLate || r.late()
	r.handle.earlier(r.soFar())
	now := time.Now()
	r.waits, r.began, r.waiting = waits{}, now, now
}

// soFar adds the wait that is under way. It needs run.mu.
func (r *response) soFar() waits {
	if r.waiting.IsZero() {
		return r.waits
	}
	stall := time.Since(r.waiting)
	return r.plus(waits{waited: stall, longest: stall})
}

// isLate reports whether the grid has kept the reader waiting for so long that this request may have timed out.
func (r *response) isLate() bool {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	return r.late()
}

// late is isLate with run.mu.
func (r *response) late() bool {
	return r.soFar().reach(patience+r.run.slack) || r.run.pausedSince(r.began.Add(-patience))
}

// heldUp reports whether a reader that leaves may have timed out, on this request or on the whole file.
func (r *response) heldUp() bool {
	r.run.mu.Lock()
	defer r.run.mu.Unlock()
	return r.held()
}

// held is heldUp with run.mu.
func (r *response) held() bool {
	return r.wasLate || r.late() || r.soFar().plus(r.handle.earlier(waits{})).reach(patience+r.run.slack)
}

func (r *response) leftError() error { return LeftError(r.asked.input.GetFile().GetPath()) }

// end says whether the program took the whole response. There need be none.
func (r *response) end(taken bool) {
	if r != nil {
		r.run.judge(r, taken)
	}
}
