// Package liveness tells a slow peer from a dead or frozen one.
//
// No deadline suits a transfer whose size and link are unknown. So a working server sends heartbeats until
// it answers, a Watchdog gives up on it only after a stretch with no sign of life, and a Client tries the
// servers that have failed last, until they answer a probe.
package liveness

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// ErrSilent is the error of a call that was given up because its peer sent nothing.
var ErrSilent = errors.New("no sign of life")

// Patience is how long a silence a grid with the given lease should sit
// through at first. Its floor keeps a busy machine from looking frozen.
func Patience(lease time.Duration) time.Duration { return max(lease/20, time.Second) }

// StuckAfter is for how many patiences a request may itself show no progress,
// however lively its server is otherwise.
const StuckAfter = 20

// A Watchdog looks this many times within its first limit. It counts looks and not time,
// so that a process which was itself frozen or starved does not blame its peer.
const looks = 6

// A Limit is a length of silence, and what it means.
type Limit struct {
	After time.Duration
	// Others, if set, counts signs of life that also end the silence, such as the peer's answers to other calls.
	Others *atomic.Int64
	Err    error
}

// Watchdog watches one call or connection for silence. It is safe for concurrent use.
type Watchdog struct {
	heard, paused atomic.Bool

	mu      sync.Mutex
	timer   *time.Timer // nil once stopped
	period  time.Duration
	limits  []counting
	reached func(error)
	err     error
}

type counting struct {
	Limit
	others int64 // at the last look
	quiet  time.Duration
}

// Watch calls reached with a limit's error when a silence has lasted that long, or up to a sixth of the
// first limit longer. reached must neither block nor stop the watchdog.
func Watch(reached func(error), limits ...Limit) *Watchdog {
	w := &Watchdog{period: (limits[0].After + looks - 1) / looks, reached: reached, limits: make([]counting, len(limits))}
	for i, l := range limits {
		w.limits[i].Limit = l
		w.limits[i].othersHeard()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(w.period, w.look)
	return w
}

func (c *counting) othersHeard() bool {
	before := c.others
	if c.Others != nil {
		c.others = c.Others.Load()
	}
	return c.others != before
}

func (w *Watchdog) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		return
	}
	heard := w.heard.Swap(false) || w.paused.Load()
	for i := range w.limits {
		switch c := &w.limits[i]; {
		case c.othersHeard(), heard:
			c.quiet = 0
		case c.quiet < c.After:
			c.quiet += w.period
			if c.quiet >= c.After {
				w.err = c.Err
				w.reached(c.Err)
			}
		}
	}
	w.timer.Reset(w.period)
}

// Heard notes a sign of life.
func (w *Watchdog) Heard() { w.heard.Store(true) }

// Pause notes a sign of life, after which nothing is expected until the next Read or Resume.
func (w *Watchdog) Pause() {
	w.Heard()
	w.paused.Store(true)
}

// Resume ends a pause.
func (w *Watchdog) Resume() {
	w.Heard()
	w.paused.Store(false)
}

// Read reads from r. The time until the next Read does not count, so a slow consumer is never taken for a silent peer.
func (w *Watchdog) Read(r io.Reader, p []byte) (int, error) {
	w.Resume()
	defer w.Pause()
	return r.Read(p)
}

// Reader returns a reader that calls Read.
func (w *Watchdog) Reader(r io.Reader) io.Reader { return watchedReader{w, r} }

type watchedReader struct {
	watchdog *Watchdog
	r        io.Reader
}

func (w watchedReader) Read(p []byte) (int, error) { return w.watchdog.Read(w.r, p) }

// Stop ends the watch. It may be called more than once.
func (w *Watchdog) Stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
}

// Err returns the error of the last limit that was reached, if any was.
func (w *Watchdog) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}
