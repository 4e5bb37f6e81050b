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
		return step + 1, a.friends.check(ctx, a, step)
	}
	slice, steps := a.plan.SliceOf(step)
	base := step - slice
	limit = min(limit, base+steps)
	if !a.counted.Covers(step) {
		input, _ := a.plan.Inputs(step)
		division, err := a.divide(ctx, a.b.GetInputs()[input], steps)
		if err == nil {
			err = a.friends.check(ctx, a, step)
		}
		if err != nil {
			return limit, err
		}
		a.counted = plan.Counted{Division: division, Base: base}
	}
	var want int64
	a.runner.sizers.Use(a.b, func(s *entries.Sizer) {
		want = s.Want(a.plan.SaveEvery(), a.counted.Entries+a.counted.LeftOut)
		if a.b.GetProgram().GetPreview() && a.b.GetMaySkip() == 0 { // or one bad file would count as many failed steps
			want = min(want, s.WantEarly(time.Since(s.Since)))
		}
	})
	end := base + a.counted.Reach(slice, limit-base, want)
	if imaged := a.savedLabel().End; imaged > step && imaged <= limit {
		end = imaged
	}
	return end, a.views.show(ctx, a, step, end)
}

func (a *Attempt) rootFile(ctx context.Context, in *api.Input) rootfile.File {
	return rootfile.File{Size: in.GetFile().GetSize(), Fetch: func(w io.Writer, offset, length int64) error {
		return a.meter.Copy(ctx, w, in, offset, length)
	}}
}

func (a *Attempt) divide(ctx context.Context, in *api.Input, steps int) (d entries.Division, err error) {
	tree := a.b.GetProgram().GetEntries()
	d.Steps, d.PerRun = steps, int64(min(a.b.GetProgram().GetEntriesPerStep(), 1<<62))
	d.Most = int64(a.b.GetProgram().GetSeedsPerFile())
	d.Entries, err = a.runner.counter.Count(ctx, in.GetFile().GetSize(), tree, a.rootFile(ctx, in).Fetch)
	if bad, ok := errors.AsType[rootfile.BadFileError](err); ok {
		return d, fault.Blame("cannot count the entries of %s (--entries): %v", tree, bad)
	}
	if share := a.b.GetProgram().GetSample(); share > 0 {
		d.ByStretch = a.b.GetProgram().GetCutsStretches()
		d = d.Sample(share, int(a.b.GetProgram().GetSampleStretches()), fmt.Sprint(in.GetFile().GetPath(), " ", in.GetFile().GetSize()))
	}
	if err == nil && d.PerRun > 0 && d.Ranges() > int64(steps) {
		return d, fault.Blame("its %d entries would make more than %d steps: --entries-per-step must be at least %d", d.Entries, steps, (d.Entries-1)/int64(steps)+1)
	}
	if err == nil && d.Most > 0 && int64(d.Place(steps)) > d.Most {
		return d, fault.Blame("its %d entries make %d ranges, and it has %d seeds: submit it with --seeds-per-file %[2]d or more, or a larger --entries-per-step", d.Entries, d.Place(steps), d.Most)
	}
	return d, err
}

const (
	// A trial range costs a program up to two more starts, which for a few megabytes are most of its time. So a range of up to
	// smallRange is first run whole, for as long as a program may take to start.
	smallRange = 32 << 20
	// wholeShare is how many times as long the interval between saves must be for that.
	wholeShare = 10
)

var errNotQuick = errors.New("a small range of entries was not quickly done")

// runAllOr runs the steps from step up to end, or else all that their input has up to limit, if end is a mere trial. It returns where it has ended.
func (a *Attempt) runAllOr(ctx context.Context, step, end, limit int) (int, []outputs.File, error) {
	if all := min(limit, a.counted.Base+a.counted.Steps); end < all && a.mayBeQuick(step, all) {
		brief, cancel := context.WithTimeoutCause(ctx, a.runner.cfg.StartTime, errNotQuick)
		defer cancel()
		all = a.span.Claim(all)
		files, err := a.runEntries(brief, step, all)
		if !errors.Is(err, errNotQuick) {
			return all, files, err
		}
		a.fallBack()
		a.span.Unclaim(end)
		a.runner.sizers.Use(a.b, func(s *entries.Sizer) { s.Slow = true })
	}
	files, err := a.runEntries(ctx, step, end)
	return end, files, err
}

// mayBeQuick reports whether some steps of one input are few bytes, of a program of which nothing is known.
// A task that leaves out what fails would lose them all.
func (a *Attempt) mayBeQuick(step, end int) (unknown bool) {
	if !a.counted.Covers(step) || len(a.progress.State) > 0 || a.counted.PerRun > 0 || a.counted.LeftOut > 0 || a.b.GetProgram().GetPreview() ||
		a.b.GetMaySkip() > 0 || a.plan.SaveEvery() < wholeShare*a.runner.cfg.StartTime {
		return false
	}
	input, _ := a.plan.Inputs(step)
	a.runner.sizers.Use(a.b, func(s *entries.Sizer) { unknown = !s.Knows() && !s.Slow })
	return unknown && a.b.GetInputs()[input].GetFile().GetSize()/int64(a.counted.Steps)*int64(end-step) <= smallRange
}

// runEntries is runStep, for steps that may have no entries, and learns how long those take that they have.
func (a *Attempt) runEntries(ctx context.Context, step, end int) ([]outputs.File, error) {
	if mergesNothing := a.b.GetProgram().GetResult() != "" && len(a.b.GetInputs()) == 0; mergesNothing || a.counted.Idle(step, end) {
		return nil, nil
	}
	if !a.counted.Covers(step) {
		return a.runStep(ctx, step, end)
	}
	first, last := a.counted.Between(step, end)
	run, start := entries.Run{Entries: last - first, Warming: a.plan.StaysUp() && !a.resident.Serves()}, time.Now()
	files, err := a.runStep(ctx, step, end)
	if err != nil {
		return nil, fmt.Errorf("entries %d to %d: %w", first, last, err)
	}
	run.Took, run.Output = time.Since(start), outputs.SizeOf(files)
	a.runner.sizers.Use(a.b, func(s *entries.Sizer) { s.Observe(run) })
	return files, nil
}
