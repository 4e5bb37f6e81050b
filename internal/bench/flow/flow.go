// Package flow has the waits and parallel loops of the benchmarks' drivers.
package flow

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// Sleep waits for d, or returns ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Parallel calls do for 0 to n-1, beginning in order and at most limit at once. It stops at the first error.
func Parallel(ctx context.Context, n, limit int, do func(ctx context.Context, i int) error) error {
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < n && inner.Err() == nil; i++ {
		group.Go(func() error { return do(inner, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
