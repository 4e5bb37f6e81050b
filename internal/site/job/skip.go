package job

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/site/entries"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/inputs"
	"example.org/tess/internal/site/job/saves"
)

// lastTry is how many tries a job has used when a failure would be its last.
const lastTry = 2

// runOrSkip is runFrom for a task that may leave out steps that fail for good. The job's tries may have gone
// on other steps, so one that fails on the last try is run as often here as a job would be, before it is left out.
func (a *Attempt) runOrSkip(ctx context.Context, step int) (saves.Finished, error) {
	printed, resumed := a.stdout.Mark(), len(a.progress.State) > 0
	a.markRestartPoint()
	done, err := a.runFrom(ctx, step)
	if a.maySkip(ctx, err) && stepsFault(err) && a.nothingWorks(ctx, step) {
		return done, a.passOn(done.End, err)
	}
	for runs := 1; runs <= lastTry && a.maySkip(ctx, err) && stepsFault(err); runs++ {
		if runs == lastTry && a.b.GetConfirmed() != nil {
			break // another machine makes one of the runs
		}
		a.stdout.Rewind(a.restartPoint.stdout)
		a.progress.Ran, a.progress.Position = a.restartPoint.ran, a.restartPoint.position
		done, err = a.runFrom(ctx, step)
	}
	if a.unconfirmed(ctx, err) {
		return done, a.passOn(a.failsUpTo(ctx, done.End), err)
	}
	if !a.maySkip(ctx, err) {
		return done, err
	}
	switch {
	case len(a.progress.State) == 0 && !resumed: // an image that is refused takes its part of the log with it
		a.stdout.Rewind(printed)
	case len(a.progress.Done) == 0: // an earlier attempt may have begun the step
		a.stdout.Truncate(0)
	case a.progress.Done[len(a.progress.Done)-1].Printed[0] != saves.Unknown:
		a.stdout.Truncate(a.progress.Done[len(a.progress.Done)-1].Printed[0])
	}
	fmt.Fprintln(a.stderr, "tess: left out", a.plan.During(step, err))
	return saves.Finished{End: done.End, Skipped: &saves.LeftOut{Inputs: a.plan.Paths(step), Reason: fault.Brief(err.Error())}}, nil
}

func (a *Attempt) maySkip(ctx context.Context, err error) bool {
	if err == nil || ctx.Err() != nil || len(a.progress.Skipped()) >= int(a.b.GetMaySkip()) {
		return false
	}
	return fault.Outcome(err) == api.Outcome_OUTCOME_INPUT_UNAVAILABLE || stepsFault(err) && a.b.GetTries() >= lastTry
}

// stepsFault reports whether err is the failure of one step. Time and disk are the whole job's, and so is what its ranges may read.
// A panic is no reason to leave data out.
func stepsFault(err error) bool {
	if _, hidden := errors.AsType[inputs.HiddenError](err); hidden || errors.Is(err, crash.ErrPanic) {
		return false
	}
	return fault.Outcome(err) == api.Outcome_OUTCOME_FAILED || fault.Outcome(err) == api.Outcome_OUTCOME_OUT_OF_MEMORY
}

// unconfirmed reports whether the next step, or the merge, has failed with err on no machine but this one, which may be to blame.
func (a *Attempt) unconfirmed(ctx context.Context, err error) bool {
	confirmed, step := a.b.GetConfirmed(), uint32(a.progress.Next())
	if confirmed == nil || ctx.Err() != nil || !stepsFault(err) {
		return false
	}
	return !slices.ContainsFunc(confirmed.GetSteps(), func(r *api.StepRange) bool { return r.GetFirst() <= step && step < r.GetEnd() })
}

// nothingWorks reports whether a machine that has done none of the task's entries fails on samples from further into the
// file too. It would go through the job in trial ranges, which another is spared. Since the file may be to blame, that is
// asked only until the job has failed often elsewhere. Nothing is kept or learnt of the samples.
func (a *Attempt) nothingWorks(ctx context.Context, step int) (failed bool) {
	const often = 8
	c, confirmed, works := a.counted, a.b.GetConfirmed(), a.sampled
	if !c.Covers(step) || confirmed == nil || len(confirmed.GetSteps()) >= often || a.b.GetProgram().GetCheckpoint() != "" {
		return false
	}
	if a.runner.sizers.Use(a.b, func(s *entries.Sizer) { works = works || s.Knows() }); works {
		return false
	}
	defer a.stdout.Rewind(a.stdout.Mark())
	for _, from := range []int{c.Base + c.Steps/2, c.Base + c.Steps*7/8} {
		end, err := a.reach(ctx, from, c.Base+c.Steps)
		if err != nil || c.Idle(from, end) || a.opts.Notice.given() {
			continue
		}
		files, err := a.runStep(ctx, from, end)
		a.spool.Drop(files)
		if failed = ctx.Err() == nil && stepsFault(err); !failed {
			a.sampled = err == nil
			break
		}
	}
	return failed
}

// failsUpTo runs the steps from step on while they fail, so that a row of bad ones costs one move, and returns the end
// of that row. Nothing of these runs is kept. A program that saves would mix their state with the failed step's.
func (a *Attempt) failsUpTo(ctx context.Context, step int) int {
	defer a.stdout.Rewind(a.stdout.Mark())
	for runs := len(a.progress.Skipped()) + 1; runs < int(a.b.GetMaySkip()) && a.b.GetProgram().GetCheckpoint() == ""; runs++ {
		if a.opts.Notice.given() || a.span.Claim(step+1) <= step {
			break
		}
		done, err := a.runFrom(ctx, step)
		if ctx.Err() != nil || !stepsFault(err) {
			break
		}
		step = done.End
	}
	return step
}

// passOn returns what ends the attempt, at no cost in tries, so that another machine tries the steps up to end.
func (a *Attempt) passOn(end int, err error) error {
	a.span.Fail(end)
	return fault.New(api.Outcome_OUTCOME_SYSTEM_FAULT, "%v; another machine is to confirm that", err).Because(api.Cause_CAUSE_PASSED_ON)
}
