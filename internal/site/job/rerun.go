package job

import (
	"context"
	"errors"
	"time"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/stream"
)

// runUnstopped repeats a run for as long as the grid spoils it in a way that must not count against the job: by a stop of ours,
// by lending a process to a debugger, by an earlier step's folders, or by holding up reads of ever more inputs.
// Each stop needs a new save, the next two happen once, and the inputs are so many, so there is an end to that.
// It also repeats one, once for each sent file, to learn whether the program or the disk has changed that.
func (a *Attempt) runUnstopped(ctx context.Context, run func() ([]outputs.File, error)) ([]outputs.File, error) {
	for {
		a.markRestartPoint()
		a.stopped = false
		reach := max(a.meter.Abandoned.Reach(), 1)
		files, err := run()
		gaveUp := errors.Is(err, stream.ErrGaveUp)
		if errors.Is(err, errDebugger) {
			a.runner.debuggers.add(a.b.GetId().GetTask())
		} else if names, doubted := errors.AsType[workdir.RewrittenError](err); doubted {
			a.rewrites = append(a.rewrites, names...)
		} else if !errors.Is(err, pace.ErrStopped) && !errors.Is(err, outputs.ErrLeftOver) && (!gaveUp || !a.stopped && a.meter.Abandoned.Reach() <= reach) {
			return files, err
		}
		if a.opts.Notice.given() {
			return nil, fault.Reclaimed()
		}
		a.fallBack()
		if gaveUp {
			if err := a.warmAbandoned(ctx); err != nil {
				return nil, err
			}
		}
		if err := a.catchUp(ctx); err != nil {
			return nil, err
		}
	}
}

// warmAbandoned comes before work is done again, which would be held up too for as long as the caches lack those bytes.
func (a *Attempt) warmAbandoned(ctx context.Context) error {
	return a.waitFor(ctx, a.meter.WarmAbandoned)
}

// catchUp returns when no save is overdue. A step that was started only to be stopped might end first, and so might the next.
func (a *Attempt) catchUp(ctx context.Context) error {
	for due := a.saver.Due(); !due.IsZero() && time.Now().After(due); due = a.saver.Due() {
		select {
		case <-a.saver.News:
		case <-a.opts.Notice.Given:
			return fault.Reclaimed()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
