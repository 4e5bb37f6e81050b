package job

import (
	"context"
	"strconv"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
)

// runSteps runs the attempt's steps that are not done yet, and saves after each.
func (a *Attempt) runSteps(ctx context.Context) error {
	var took time.Duration
	for step := a.progress.Next(); a.span.Claim(step+1) > step; step = a.progress.Next() {
		if a.reusing.take(step) {
			continue
		}
		if err := a.catchUp(ctx); err != nil {
			return err
		}
		// After a notice a step starts only if, going by the last one, it can end in time.
		if n := a.opts.Notice; n.given() && (took == 0 || took > time.Until(n.Deadline())/2 || a.b.GetProgram().GetCheckpoint() != "") {
			return fault.Reclaimed()
		}
		start := time.Now()
		done, err := a.runOrSkip(ctx, step)
		if err != nil {
			a.failed = &api.StepRange{First: uint32(step), End: uint32(done.End)}
			return a.plan.During(step, err)
		}
		took = time.Since(start)
		done.Site = a.reusing.takeSite()
		a.finish(done)
		a.pacer.ran(a, step, done, took.Seconds())
		// A piece's last step is saved by its part.
		if end, _ := a.span.Limit(); done.End < end || a.plan.Merges() && !a.leavesPart() {
			a.save()
		}
	}
	return nil
}

// runFrom runs the program to its end once, for a step and any that follow within its reach. Even with an error it returns their end.
func (a *Attempt) runFrom(ctx context.Context, step int) (done saves.Finished, err error) {
	if err := a.inputs.Await(ctx, a.box.Sandbox, step); err != nil {
		return saves.Finished{End: step + 1}, err
	}
	limit, _ := a.span.Limit()
	limit = a.reusing.upTo(step, limit)
	end, err := a.reach(ctx, step, limit)
	done.End = a.span.Claim(max(end, step+1))
	if err == nil {
		done.End, done.Outputs, err = a.runAllOr(ctx, step, done.End, limit)
		done.Idle = new(a.counted.Idle(step, done.End))
	}
	if err == nil && a.counted.Covers(step) {
		first, last := a.counted.Between(step, done.End)
		done.Entries, done.Of = last-first, new(a.counted.Entries+a.counted.LeftOut)
	}
	return done, err
}

// joinSteps makes the job's outputs from those of all its steps.
func (a *Attempt) joinSteps(ctx context.Context) ([]outputs.File, error) {
	for i, done := range a.progress.Done { // those of different pieces first meet here
		if err := repeatedTree(a.progress.Done[:i], done); err != nil {
			return nil, err
		}
	}
	if a.plan.Merges() {
		merged, err := a.merge(ctx)
		if a.unconfirmed(ctx, err) {
			return nil, a.passOn(a.progress.Next()+1, err)
		}
		return merged, err
	}
	var kept []outputs.File
	for i, folder := range stepFolders(a.b.GetProgram(), a.plan.Steps(), a.progress.Done) {
		for _, f := range a.progress.Done[i].Outputs {
			f.Name = folder + f.Name
			kept = append(kept, f)
		}
	}
	return kept, nil
}

// stepFolders returns what comes before the names of each run's outputs, in a job of so many steps that has no merge.
func stepFolders(program *api.Program, steps int, runs []saves.Finished) []string {
	folders, next := make([]string, len(runs)), 0
	for i, done := range runs {
		idle := program.GetEntries() != "" && done.WasIdle() // where a job was cut, some steps may have had no entries
		if api.KeepsSteps(program, steps) && !idle {
			folders[i], next = "step-"+strconv.Itoa(next)+"/", next+1
		}
	}
	return folders
}

// collectStep takes the outputs of a step that the program has finished.
func (a *Attempt) collectStep(step int) ([]outputs.File, error) {
	patterns, err := a.plan.Outputs(step)
	if err != nil || len(patterns) == 0 && a.b.GetProgram().GetDiscardFiles() {
		return nil, err
	}
	a.spool.Final = a.plan.Steps() == 1 && !a.plan.Merges()
	return a.spool.Collect(a.box, patterns)
}
