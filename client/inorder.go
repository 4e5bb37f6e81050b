package client

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
)

// parallel is how many requests to the stores are under way at once.
const parallel = 32

// inOrder fetches for several jobs at a time, at most window ahead, and calls what each fetch
// returns, unless nil, in job order. It stops at the first error.
func inOrder(ctx context.Context, jobs iter.Seq2[Job, error], window int, fetch func(context.Context, Job) (then func() error, err error)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallel + 2)
	pending := make(chan chan func() error, window)
	group.Go(func() error {
		for fetched := range pending {
			then, ok := <-fetched
			if !ok {
				return nil // the fetch reports its own error
			}
			if then != nil {
				if err := then(); err != nil {
					return err
				}
			}
		}
		return nil
	})
	group.Go(func() error {
		defer close(pending)
		for job, err := range jobs {
			if err != nil {
				return err
			}
			fetched := make(chan func() error, 1)
			select {
			case pending <- fetched:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				defer close(fetched)
				then, err := fetch(ctx, job)
				if err == nil {
					fetched <- then
				}
				return err
			})
		}
		return nil
	})
	return group.Wait()
}
