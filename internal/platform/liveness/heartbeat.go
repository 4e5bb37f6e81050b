package liveness

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"
)

// Heartbeat beats on a response until it is stopped.
type Heartbeat struct {
	mu      sync.Mutex
	timer   *time.Timer
	header  http.Header
	done    bool
	gaveUp  bool
	moved   atomic.Bool
	reading atomic.Int32 // reads of watched readers that are under way
}

// Beat sends "102 Processing" often enough for a client with that patience.
// It skips beats once Moved has not been called for much longer, so that a
// server whose disk hangs counts as frozen too, and it then fails the reading of the
// request, so that a frozen client holds no room. Call Stop before touching w.
func Beat(w http.ResponseWriter, patience time.Duration) *Heartbeat {
	const beatsPerPatience, stuck = 4, 4 * StuckAfter
	h, still := &Heartbeat{header: w.Header()}, 0
	h.mu.Lock()
	defer h.mu.Unlock()
	h.timer = time.AfterFunc(patience/beatsPerPatience, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if h.done {
			return
		}
		still++
		if h.moved.Swap(false) {
			still = 0
		}
		if still < stuck {
			w.WriteHeader(http.StatusProcessing)
		} else {
			h.gaveUp = true
			_ = http.NewResponseController(w).SetReadDeadline(time.Now())
		}
		h.timer.Reset(patience / beatsPerPatience)
	})
	return h
}

// Moved records that the work made progress.
func (h *Heartbeat) Moved() { h.moved.Store(true) }

// Watch returns a reader whose every read counts as progress.
func (h *Heartbeat) Watch(r io.Reader) io.Reader { return watched{r, h} }

// Follow returns a context under which another server's heartbeats count as progress, unless the work is held up in a read of its own.
// Calls under it give up on a stuck server in half the usual time, which leaves this one time to turn to another.
func (h *Heartbeat) Follow(ctx context.Context) context.Context {
	heard := func() {
		if h.reading.Load() == 0 {
			h.Moved()
		}
	}
	return httptrace.WithClientTrace(context.WithValue(ctx, following{}, true), &httptrace.ClientTrace{
		GetConn:        func(string) { heard() },
		Got1xxResponse: func(int, textproto.MIMEHeader) error { heard(); return nil },
	})
}

type following struct{}

// Stop ends the beats. It may be called more than once.
func (h *Heartbeat) Stop() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.gaveUp && !h.done {
		// A read that passes its deadline cancels an HTTP/1 connection's context, and so every later request on it.
		h.header.Set("Connection", "close")
	}
	h.done = true
	h.timer.Stop()
}

type watched struct {
	r io.Reader
	h *Heartbeat
}

func (w watched) Read(p []byte) (int, error) {
	w.h.reading.Add(1)
	defer w.h.reading.Add(-1)
	defer w.h.Moved()
	return w.r.Read(p)
}
