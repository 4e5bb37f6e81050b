package job

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/entries"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/plan"
)

// reach returns the end of the steps that one run of the program covers if it starts at step. That is at most limit.
// If the entries cannot be counted, it is the end of all the input's steps, which fail alike.
func (a *Attempt) reach(ctx context.Context, step, limit int) (int, error) {
	if a.b.GetProgram().GetEntries() == "" {
		return step + 1, nil
	}
	slice, steps := a.plan.SliceOf(step)
	base := step - slice
	limit = min(limit, base+steps)
	if !a.counted.Covers(step) {
		input, _ := a.plan.Inputs(step)
		division, err := a.divide(ctx, a.b.GetInputs()[input], steps)
		if err != nil {
			return limit, err
		}
		a.counted = plan.Counted{Division: division, Base: base}
	}
	var want int64
	a.runner.sizers.Use(a.b, func(s *entries.Sizer) { want = s.Want(a.plan.SaveEvery(), a.counted.Entries) })
	return base + a.counted.Reach(slice, limit-base, want), nil
}

func (a *Attempt) divide(ctx context.Context, in *api.Input, steps int) (d entries.Division, err error) {
	tree := a.b.GetProgram().GetEntries()
	d.Steps, d.PerRun = steps, int64(min(a.b.GetProgram().GetEntriesPerStep(), 1<<62))
	d.Entries, err = a.runner.counter.Count(ctx, in.GetFile().GetSize(), tree, func(w io.Writer, offset, length int64) error {
		return a.meter.Copy(ctx, w, in, offset, length)
	})
	if bad, ok := errors.AsType[rootfile.BadFileError](err); ok {
		return d, fault.Blame("cannot count the entries of %s (--entries): %v", tree, bad)
	}
	if err == nil && d.PerRun > 0 && d.Ranges() > int64(steps) {
		return d, fault.Blame("its %d entries would make more than %d steps: --entries-per-step must be at least %d", d.Entries, steps, (d.Entries-1)/int64(steps)+1)
	}
	return d, err
}

// runEntries is runStep, for steps that may have no entries, and learns how long those take that they have.
func (a *Attempt) runEntries(ctx context.Context, step, end int) ([]outputs.File, error) {
	if !a.counted.Covers(step) {
		return a.runStep(ctx, step, end)
	}
	if a.counted.Idle(step, end) {
		return nil, nil
	}
	first, last := a.counted.Between(step, end)
	run, start := entries.Run{Entries: last - first, Warming: a.plan.StaysUp() && !a.resident.Up()}, time.Now()
	files, err := a.runStep(ctx, step, end)
	if err != nil {
		return nil, fmt.Errorf("entries %d to %d: %w", first, last, err)
	}
	run.Took = time.Since(start)
	a.runner.sizers.Use(a.b, func(s *entries.Sizer) { s.Observe(run) })
	return files, nil
}
