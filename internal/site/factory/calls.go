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
	make  func(context.Context) (started []string, err error)
}

// calls names up to n new pilots, in as few calls as the back end allows.
func (f *Factory) calls(n int) (calls []call) {
	if b, ok := f.backend.(backend.Backfill); ok {
		b.Patient = f.missed
		f.backend = b
	}
	batcher, batches := f.backend.(backend.Batcher)
	for batch := f.cfg.batch(); n >= batch.Least; {
		name, size := f.newName(), min(n, batch.Most)
		c := call{[]string{name}, func(ctx context.Context) ([]string, error) { return []string{name}, f.backend.Start(ctx, name) }}
		if batches && (size > 1 || f.cfg.alwaysBatches()) {
			c = call{backend.Members(name, size), func(ctx context.Context) ([]string, error) { return batcher.StartBatch(ctx, name, size) }}
		}
		calls, n = append(calls, c), n-len(c.names)
	}
	return calls
}

// settle enters what came of a call. The pilots that it started take the places that were kept for them.
func (f *Factory) settle(c call, started []string, err error) {
	inDoubt := err != nil && !errors.Is(err, backend.ErrThrottled) && !errors.Is(err, backend.ErrRefused)
	for i, name := range c.names {
		e := f.Pilots[name]
		delete(f.Pilots, name)
		if inDoubt { // if it turns up after all, it is stopped
			e.Doomed, f.Pilots[name] = true, e
		} else if err == nil && i < len(started) {
			e.DueBy, f.Pilots[started[i]] = time.Now().Add(f.backend.Lag()), e
		}
	}
}

// sweep tidies up after the pilots that have ended, which may bring their logs.
func (f *Factory) sweep(ctx context.Context, listed []backend.Pilot) error {
	sweeper, ok := f.backend.(backend.Sweeper)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, f.cfg.Timeout.Std())
	defer cancel()
	return sweeper.Sweep(ctx, listed)
}

// start asks for up to n pilots. It begins no call after one has failed or the timeout
// has passed, so whatever a crash leaves in doubt is settled within two timeouts.
func (f *Factory) start(ctx context.Context, n int) error {
	if n < f.cfg.batch().Least {
		return nil
	}
	now, timeout := time.Now(), f.cfg.Timeout.Std()
	calls := f.calls(n)
	for _, c := range calls {
		for _, name := range c.names {
			f.ask(name, now, now.Add(2*timeout+f.backend.Lag()))
			f.Pilots[name].Key = f.jobKey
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
			var started []string
			var err error
			if !skip {
				limited, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				started, err = c.make(limited)
			}
			mu.Lock()
			defer mu.Unlock()
			failure = cmp.Or(failure, err)
			f.settle(c, started, err)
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
