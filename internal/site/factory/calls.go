package factory

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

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

// inTurn makes calls, a few at a time, and gives each the timeout. It begins none once that has passed, or once one has said that it is enough.
// So whatever a crash leaves in doubt is settled within two timeouts. It returns how many it began, which are the first.
func (f *Factory) inTurn(ctx context.Context, since time.Time, calls int, call func(ctx context.Context, i int) (enough bool)) (begun int) {
	var over atomic.Bool
	var callers sync.WaitGroup
	defer callers.Wait()
	timeout, turns := f.cfg.Timeout.Std(), make(chan struct{}, parallelCalls)
	for i := range calls {
		if turns <- struct{}{}; over.Load() || ctx.Err() != nil || time.Since(since) > timeout {
			return i
		}
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			over.CompareAndSwap(false, call(ctx, i))
			<-turns
		})
	}
	return calls
}

// A tally tells a back end that has stopped working from one that fails a call now and then, as any does among thousands.
type tally struct {
	started   int
	inARow    int // failures
	last, why error
}

// note takes the outcome of a call, and reports whether no more should be made.
func (t *tally) note(started int, err error) (enough bool) {
	if err == nil {
		t.started, t.inARow = t.started+started, 0
		return t.why != nil
	}
	t.last, t.inARow = err, t.inARow+1
	declined := errors.Is(err, backend.ErrThrottled) || errors.Is(err, backend.ErrRefused)
	if declined || t.started == 0 || t.inARow >= parallelCalls {
		t.why = cmp.Or(t.why, err)
	}
	return t.why != nil
}

// start asks for up to n pilots.
func (f *Factory) start(ctx context.Context, n int) error {
	if n < f.cfg.batch().Least {
		return nil
	}
	now := time.Now()
	calls := f.calls(n)
	for _, c := range calls {
		for _, name := range c.names {
			f.ask(name, now, now.Add(2*f.cfg.Timeout.Std()+f.backend.Lag()))
			f.Pilots[name].Key = f.jobKey
		}
	}
	var mu sync.Mutex
	var outcome tally
	saveErr := f.save()
	if saveErr == nil {
		calls = calls[f.inTurn(ctx, now, len(calls), func(ctx context.Context, i int) bool {
			started, err := calls[i].make(ctx)
			mu.Lock()
			defer mu.Unlock()
			if f.settle(calls[i], started, err); err != nil {
				started = nil
			}
			return outcome.note(len(started), err)
		}):]
	}
	for _, unmade := range calls {
		f.settle(unmade, nil, nil)
	}
	if outcome.why != nil && ctx.Err() == nil && !errors.Is(outcome.why, backend.ErrThrottled) {
		f.fail(time.Now(), outcome.why.Error())
	} else if outcome.started > 0 {
		f.log.Info("asked for pilots", "count", outcome.started, "total", len(f.Pilots))
	}
	return errors.Join(saveErr, cmp.Or(outcome.why, outcome.last))
}

// stop begins with the pilots that it has not tried for longest, so that those which hang or linger keep no other running.
func (f *Factory) stop(ctx context.Context, pilots []backend.Pilot) error {
	entryOf := func(p backend.Pilot) *entry { return cmp.Or(f.Pilots[p.Name], &entry{}) }
	slices.SortStableFunc(pilots, func(a, b backend.Pilot) int { return entryOf(a).told.Compare(entryOf(b).told) })
	now, failures := time.Now(), make([]error, len(pilots))
	begun := f.inTurn(ctx, now, len(pilots), func(ctx context.Context, i int) bool {
		failures[i] = f.backend.Stop(ctx, pilots[i])
		return errors.Is(failures[i], backend.ErrThrottled)
	})
	for _, p := range pilots[:begun] {
		entryOf(p).told = now
	}
	return cmp.Or(failures...)
}
