package client

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// Small outputs are limited by round trips, so many are fetched at once. Large ones are limited
// by the link, so more at once would only scatter the disk's writes and fill memory with logs.
const (
	smallAtOnce = 128
	largeAtOnce = 32
	smallBytes  = 256 << 10
)

// share is how many of the smallAtOnce places a job takes.
func share(job Job) int64 {
	attempt, _ := job.Logged(0)
	return min(1+attempt.GetStored().GetSize()/smallBytes, smallAtOnce/largeAtOnce)
}

// inOrder fetches for many jobs at a time, and calls what each fetch returns, unless nil, in job
// order. It stops at the first error.
func inOrder(ctx context.Context, jobs iter.Seq2[Job, error], fetch func(context.Context, Job) (then func() error, err error)) error {
	type fetching struct {
		share int64
		then  chan func() error // closed without a value if the fetch fails
	}
	group, ctx := errgroup.WithContext(ctx)
	places, pending := semaphore.NewWeighted(smallAtOnce), make(chan fetching, smallAtOnce)
	group.Go(func() error {
		for f := range pending {
			then, ok := <-f.then
			if !ok {
				return nil // the fetch reports its own error
			}
			if then != nil {
				if err := then(); err != nil {
					return err
				}
			}
			places.Release(f.share)
		}
		return nil
	})
	group.Go(func() error {
		defer close(pending)
		for job, err := range jobs {
			if err != nil {
				return err
			}
			f := fetching{share(job), make(chan func() error, 1)}
			if err := places.Acquire(ctx, f.share); err != nil {
				return err
			}
			pending <- f // never blocks: each entry holds a place
			group.Go(func() error {
				defer close(f.then)
				then, err := fetch(ctx, job)
				if err == nil {
					f.then <- then
				}
				return err
			})
		}
		return nil
	})
	return group.Wait()
}
