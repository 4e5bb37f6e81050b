package liveness

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Heartbeat beats on a response until it is stopped.
type Heartbeat struct {
	mu    sync.Mutex
	timer *time.Timer
	done  bool
	moved atomic.Bool
}

// Beat sends "102 Processing" often enough for a client with that patience.
// It skips beats once Moved has not been called for much longer, so that a
// server whose disk hangs counts as frozen too, and it then fails the reading of the
// request, so that a frozen client holds no room. Call Stop before touching w.
func Beat(w http.ResponseWriter, patience time.Duration) *Heartbeat {
	const beatsPerPatience, stuck = 4, 4 * StuckAfter
	h, still := &Heartbeat{}, 0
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

// Stop ends the beats. It may be called more than once.
func (h *Heartbeat) Stop() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.done = true
	h.timer.Stop()
}

type watched struct {
	r io.Reader
	h *Heartbeat
}

func (w watched) Read(p []byte) (int, error) {
	defer w.h.Moved()
	return w.r.Read(p)
}
