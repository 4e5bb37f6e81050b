package job

import (
	"context"
	"fmt"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/site/entries"
)

// lastTry is how many tries a job has used when a failure would be its last.
const lastTry = 2

// runOrSkip is runFrom for a task that may leave out steps that fail for good. The job's tries may have gone
// on other steps, so one that fails on the last try is run once more here before it is left out.
func (a *Attempt) runOrSkip(ctx context.Context, step int) (finished, error) {
	printed := a.stdout.mark()
	done, err := a.runFrom(ctx, step)
	if a.maySkip(ctx, err) && stepsFault(err) && a.nothingWorks(ctx, step) {
		return done, a.passOn(done.End, err)
	}
	if a.maySkip(ctx, err) && outcomeOf(err) == api.Outcome_OUTCOME_FAILED && a.b.GetProgram().GetCheckpoint() == "" {
		a.stdout.rewind(printed)
		done, err = a.runFrom(ctx, step)
	}
	if a.unconfirmed(ctx, err) {
		return done, a.passOn(a.failsUpTo(ctx, done.End), err)
	}
	if !a.maySkip(ctx, err) {
		a.span.ranProgram(err == nil && !done.idle())
		return done, err
	}
	switch {
	case len(a.state) == 0:
		a.stdout.rewind(printed)
	case len(a.done) == 0: // an earlier attempt may have begun the step
		a.stdout.truncate(0)
	case a.done[len(a.done)-1].Printed[0] != unknown:
		a.stdout.truncate(a.done[len(a.done)-1].Printed[0])
	}
	fmt.Fprintln(a.stderr, "tess: left out", a.plan.during(step, err))
	return finished{End: done.End, Skipped: &leftOut{Inputs: a.plan.paths(step), Reason: brief(err.Error())}}, nil
}

func (a *Attempt) maySkip(ctx context.Context, err error) bool {
	if err == nil || ctx.Err() != nil || len(a.skipped()) >= int(a.b.GetMaySkip()) {
		return false
	}
	return outcomeOf(err) == api.Outcome_OUTCOME_INPUT_UNAVAILABLE || stepsFault(err) && a.b.GetTries() >= lastTry
}

// stepsFault reports whether err is the failure of one step. Time and disk are the whole job's.
func stepsFault(err error) bool {
	return outcomeOf(err) == api.Outcome_OUTCOME_FAILED || outcomeOf(err) == api.Outcome_OUTCOME_OUT_OF_MEMORY
}

// unconfirmed reports whether the next step, or the merge, has failed with err on no machine but this one, which may be to blame.
func (a *Attempt) unconfirmed(ctx context.Context, err error) bool {
	confirmed, step := a.b.GetConfirmed(), uint32(a.next())
	if confirmed == nil || ctx.Err() != nil || !stepsFault(err) || confirmed.GetBySuccess() && a.span.worked() {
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
	if !c.covers(step) || confirmed == nil || len(confirmed.GetSteps()) >= often || a.b.GetProgram().GetCheckpoint() != "" {
		return false
	}
	if a.runner.sizers.use(a.b, func(s *entries.Sizer) { works = works || s.Knows() }); works {
		return false
	}
	defer a.stdout.rewind(a.stdout.mark())
	for _, from := range []int{c.base + c.Steps/2, c.base + c.Steps*7/8} {
		end, err := a.reach(ctx, from, c.base+c.Steps)
		if err != nil || c.idle(from, end) || a.opts.Notice.given() {
			continue
		}
		outputs, err := a.runStep(ctx, from, end)
		a.spool.drop(outputs)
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
	defer a.stdout.rewind(a.stdout.mark())
	for runs := len(a.skipped()) + 1; runs < int(a.b.GetMaySkip()) && a.b.GetProgram().GetCheckpoint() == ""; runs++ {
		if a.opts.Notice.given() || a.span.claim(step+1) <= step {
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
	a.span.fail(end)
	return failf(api.Outcome_OUTCOME_SYSTEM_FAULT, "%v; another machine is to confirm that", err)
}

// leftOut is skipped, for a report. Where a job is cut, steps with no entries may fall in runs of their own. If the program
// failed on all the others, they count as left out too, as they would in the whole job, which then fails.
func (a *Attempt) leftOut() []*api.Skipped {
	list := a.skipped()
	worked := slices.ContainsFunc(a.done, func(f finished) bool { return f.Skipped == nil && !f.idle() })
	if worked || a.leavesPart() || a.b.GetProgram().GetEntries() == "" {
		return list
	}
	end := uint32(a.next())
	for i, run := range slices.Backward(list) {
		if i == 0 {
			run.Step = 0
		}
		run.EndStep, end = end, run.GetStep()
	}
	return list
}
