package factory

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/site/factory/backend"
)

// parallelCalls keeps a ramp quick without flooding a batch system.
const parallelCalls = 8

func (f *Factory) list(ctx context.Context) ([]backend.Pilot, error) {
	ctx, cancel := context.WithTimeout(ctx, f.cfg.Timeout.Std())
	defer cancel()
	return f.backend.List(ctx)
}

func (f *Factory) newName() string { return f.job.Prefix + strings.ToLower(rand.Text()[:10]) }

// A call asks the back end for some pilots.
type call struct {
	names []string
	make  func(context.Context) (started int, err error)
}

// largestBatch is a fifth of the instances that EC2 lets an account start at once by default.
const largestBatch = 200

// calls names n new pilots, in as few calls as the back end allows.
func (f *Factory) calls(n int) (calls []call) {
	batcher, batches := f.backend.(backend.Batcher)
	for n > 0 {
		name, size := f.newName(), min(n, largestBatch)
		c := call{[]string{name}, func(ctx context.Context) (int, error) { return 1, f.backend.Start(ctx, name) }}
		if batches && size > 1 {
			c = call{make: func(ctx context.Context) (int, error) { return batcher.StartBatch(ctx, name, size) }}
			for i := range size {
				c.names = append(c.names, backend.Member(name, i))
			}
		}
		calls, n = append(calls, c), n-len(c.names)
	}
	return calls
}

// start asks for up to n pilots. It begins no call after one has failed or the timeout
// has passed, so whatever a crash leaves in doubt is settled within two timeouts.
func (f *Factory) start(ctx context.Context, n int) error {
	if n == 0 {
		return nil
	}
	now, timeout := time.Now(), f.cfg.Timeout.Std()
	calls := f.calls(n)
	for _, c := range calls {
		for _, name := range c.names {
			f.ask(name, now, now.Add(2*timeout+f.backend.Lag()))
		}
	}
	saveErr := f.save()
	var mu sync.Mutex
	var failure error
	var g errgroup.Group
	g.SetLimit(parallelCalls)
	for _, c := range calls {
		g.Go(func() error {
			mu.Lock()
			skip := saveErr != nil || failure != nil || ctx.Err() != nil || time.Since(now) > timeout
			mu.Unlock()
			var started int
			var err error
			if !skip {
				limited, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				started, err = c.make(limited)
			}
			mu.Lock()
			defer mu.Unlock()
			failure = cmp.Or(failure, err)
			for i, name := range c.names {
				switch {
				case err != nil && !errors.Is(err, backend.ErrThrottled) && !errors.Is(err, backend.ErrRefused): // if it turns up after all, it is stopped
					f.Pilots[name].Doomed = true
				case err == nil && i < started:
					f.Pilots[name].DueBy = time.Now().Add(f.backend.Lag())
				default:
					delete(f.Pilots, name)
				}
			}
			return nil
		})
	}
	_ = g.Wait()
	if failure != nil && ctx.Err() == nil && !errors.Is(failure, backend.ErrThrottled) {
		f.fail(time.Now(), failure.Error())
	} else if saveErr == nil && failure == nil {
		f.log.Info("asked for pilots", "count", n, "total", len(f.Pilots))
	}
	return errors.Join(saveErr, failure)
}

func (f *Factory) stop(ctx context.Context, pilots []backend.Pilot) error {
	ctx, cancel := context.WithTimeout(ctx, f.cfg.Timeout.Std())
	defer cancel()
	var g errgroup.Group
	g.SetLimit(parallelCalls)
	for _, p := range pilots {
		g.Go(func() error { return f.backend.Stop(ctx, p) })
	}
	return g.Wait()
}
