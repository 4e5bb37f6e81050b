package liveness

import (
	"context"
	"errors"
	"sync"
	"time"
)

// ErrHung is the error of a call that has not returned.
var ErrHung = errors.New("it hangs")

// Unhung wraps a call that may never return, as to a dead mount. Callers share the one under way, and wait for none that has lasted for limit.
func Unhung[T any](limit time.Duration, call func() (T, error)) func(context.Context) (T, error) {
	type run struct {
		over   context.Context // with the cause ErrHung, or else the result is set
		result T
		err    error
	}
	var mu sync.Mutex
	var current *run
	join := func() *run {
		mu.Lock()
		defer mu.Unlock()
		if current == nil {
			over, end := context.WithCancelCause(context.Background())
			r, dog := &run{over: over}, Watch(end, Limit{After: limit, Err: ErrHung})
			current = r
			go func() {
				r.result, r.err = call()
				dog.Stop()
				mu.Lock()
				defer mu.Unlock()
				current = nil
				end(nil)
			}()
		}
		return current
	}
	return func(ctx context.Context) (none T, _ error) {
		r := join()
		select {
		case <-r.over.Done():
		case <-ctx.Done():
			return none, context.Cause(ctx)
		}
		if errors.Is(context.Cause(r.over), ErrHung) {
			return none, ErrHung
		}
		return r.result, r.err
	}
}
