package job

import (
	"context"
	"slices"
	"strconv"
	"time"
)

// runSteps runs the attempt's steps that are not done yet, and saves after each.
func (a *Attempt) runSteps(ctx context.Context) error {
	var took time.Duration
	for step := a.next(); a.span.claim(step+1) > step; step = a.next() {
		if err := a.catchUp(ctx); err != nil {
			return err
		}
		// After a notice a step starts only if, going by the last one, it can end in time.
		if n := a.opts.Notice; n.given() && (took == 0 || took > time.Until(n.Deadline())/2 || a.b.GetProgram().GetCheckpoint() != "") {
			return reclaimed()
		}
		start := time.Now()
		done, err := a.runOrSkip(ctx, step)
		if err != nil {
			return a.plan.during(step, err)
		}
		took = time.Since(start)
		a.finish(done)
		// A piece's last step is saved by its part.
		if end, _ := a.span.limit(); done.End < end || a.plan.merges() && !a.leavesPart() {
			a.save()
		}
	}
	return nil
}

// runFrom runs the program to its end once, for a step and any that follow within its reach. Even with an error it returns their end.
func (a *Attempt) runFrom(ctx context.Context, step int) (done finished, err error) {
	if err := a.inputs.Await(ctx, a.box.Sandbox, step); err != nil {
		return finished{End: step + 1}, err
	}
	limit, _ := a.span.limit()
	end, err := a.reach(ctx, step, limit)
	done.End = a.span.claim(max(end, step+1))
	if err == nil {
		done.Idle = new(a.counted.idle(step, done.End))
		done.outputs, err = a.runEntries(ctx, step, done.End)
	}
	return done, err
}

// joinSteps makes the job's outputs from those of all its steps.
func (a *Attempt) joinSteps(ctx context.Context) ([]file, error) {
	switch {
	case a.plan.merges():
		merged, err := a.merge(ctx)
		if a.unconfirmed(ctx, err) {
			return nil, a.passOn(a.next()+1, err)
		}
		return merged, err
	case a.plan.steps() == 1 && !a.b.GetProgram().GetKeepSteps():
		return a.done[0].outputs, nil
	}
	var kept []file
	runs := a.done
	if a.b.GetProgram().GetEntries() != "" { // where a job was cut, some steps may have had no entries
		runs = slices.DeleteFunc(slices.Clone(runs), finished.idle)
	}
	for i, done := range runs {
		for _, f := range done.outputs {
			f.name = "step-" + strconv.Itoa(i) + "/" + f.name
			kept = append(kept, f)
		}
	}
	return kept, nil
}

// collectStep takes the outputs of a step that the program has finished.
func (a *Attempt) collectStep(step int) ([]file, error) {
	patterns, err := a.plan.outputs(step)
	if err != nil || len(patterns) == 0 && a.b.GetProgram().GetDiscardFiles() {
		return nil, err
	}
	return a.spool.collect(a.box, patterns)
}
