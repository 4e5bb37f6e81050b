// Package crash keeps a panic in a leader's background work from ending the process. Its cause may be in the log,
// and would then end each leader in turn, with none left to take the command that removes it.
package crash

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"
)

const (
	longestPause = 10 * time.Second
	remembered   = 3 * longestPause
)

// ErrPanic marks the error that a panic has become.
var ErrPanic = errors.New("a bug in tess has caused a panic")

// A Record notes the panics of the work that it watches.
type Record struct {
	Log  *slog.Logger
	last atomic.Pointer[note]
}

type note struct {
	at  time.Time
	err error
}

type key struct{}

// Watch returns a context under which Catch and Loop recover. Under any other, as in tests, a panic goes on.
func (r *Record) Watch(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, r) }

// Recent returns the last panic, unless the work has run without one for a while.
func (r *Record) Recent() error {
	if n := r.last.Load(); n != nil && time.Since(n.at) < remembered {
		return n.err
	}
	return nil
}

// Catch returns work's error, or one for its panic.
func Catch(ctx context.Context, work func() error) (err error) {
	if r, watched := ctx.Value(key{}).(*Record); watched {
		defer func() {
			if p := recover(); p != nil {
				err = fmt.Errorf("%w: %v", ErrPanic, p)
				r.last.Store(&note{time.Now(), err})
				r.Log.Error("some of the leader's work has crashed; please report this bug", "panic", p, "stack", string(debug.Stack()))
			}
		}()
	}
	return work()
}

// Loop runs a loop until it returns, and starts it again after each panic. Each run has a context that ends with it.
func Loop(ctx context.Context, loop func(context.Context)) {
	for pause := time.Second; ; pause = min(2*pause, longestPause) {
		run, cancel := context.WithCancel(ctx)
		err := Catch(run, func() error { loop(run); return nil })
		if cancel(); err == nil {
			return
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

// Caught returns work as Catch would run it, for a goroutine of its own.
func Caught(ctx context.Context, work func() error) func() error {
	return func() error { return Catch(ctx, work) }
}
