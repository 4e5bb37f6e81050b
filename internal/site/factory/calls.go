package factory

import (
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

// start asks for up to n pilots. It begins no call after one has failed or the timeout
// has passed, so whatever a crash leaves in doubt is settled within two timeouts.
func (f *Factory) start(ctx context.Context, n int) error {
	if n == 0 {
		return nil
	}
	now, timeout := time.Now(), f.cfg.Timeout.Std()
	names := make([]string, n)
	for i := range names {
		names[i] = f.newName()
		f.ask(names[i], now, now.Add(2*timeout+f.backend.Lag()))
	}
	saveErr := f.save()
	var mu sync.Mutex
	var failure error
	var g errgroup.Group
	g.SetLimit(parallelCalls)
	for _, name := range names {
		g.Go(func() error {
			mu.Lock()
			skip := saveErr != nil || failure != nil || ctx.Err() != nil || time.Since(now) > timeout
			mu.Unlock()
			var err error
			if !skip {
				call, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				err = f.backend.Start(call, name)
			}
			mu.Lock()
			defer mu.Unlock()
			if skip {
				delete(f.Pilots, name)
			} else if err == nil {
				f.Pilots[name].DueBy = time.Now().Add(f.backend.Lag())
			} else { // if it turns up after all, it is stopped
				f.Pilots[name].Doomed, failure = true, err
			}
			return nil
		})
	}
	_ = g.Wait()
	if failure != nil && ctx.Err() == nil {
		f.fail(time.Now(), failure.Error())
	} else if saveErr == nil {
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
