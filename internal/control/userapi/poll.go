package userapi

import (
	"context"
	"sync"
	"time"

	"example.org/tess/api"
)

const maxHold = time.Minute

// poll calls try at once, after each wake of the key, and when the hold is over, until its answer is final.
func poll[T any](ctx context.Context, w *wakeups, key uint64, holdS float64, try func() (answer T, final bool, err error)) (T, error) {
	woken, stop := w.watch(key)
	defer stop()
	timeout := time.After(api.Duration(min(holdS, maxHold.Seconds())))
	for holding := holdS > 0; ; {
		answer, final, err := try()
		if final || !holding || err != nil {
			return answer, err
		}
		select {
		case <-woken:
		case <-timeout:
			holding = false
		case <-ctx.Done():
			return answer, ctx.Err()
		}
	}
}

// wakeups lets long polls wait for something to happen to a key.
type wakeups struct {
	mu      sync.Mutex
	waiters map[uint64]map[chan struct{}]bool
}

// watch returns a channel that gets a value after each wake of the key, until stop is called.
func (w *wakeups) watch(key uint64) (woken <-chan struct{}, stop func()) {
	c := make(chan struct{}, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiters == nil {
		w.waiters = map[uint64]map[chan struct{}]bool{}
	}
	if w.waiters[key] == nil {
		w.waiters[key] = map[chan struct{}]bool{}
	}
	w.waiters[key][c] = true
	return c, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.waiters[key], c)
		if len(w.waiters[key]) == 0 {
			delete(w.waiters, key)
		}
	}
}

func (w *wakeups) wake(keys ...uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, key := range keys {
		for c := range w.waiters[key] {
			signal(c)
		}
	}
}

func (w *wakeups) wakeAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, waiters := range w.waiters {
		for c := range waiters {
			signal(c)
		}
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
