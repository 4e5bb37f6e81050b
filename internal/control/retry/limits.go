package retry

import (
	"slices"

	"example.org/tess/api"
)

// What an attempt is told, or is let do, so that no cause can recur for ever.

func (p *Past) count(c api.Cause) (n int) {
	for _, a := range p.Own {
		if CauseOf(a) == c {
			n++
		}
	}
	return n
}

// Confirmed says which failures count for a live attempt, or is nil if all do. In a task that may leave out steps,
// a bad step uses up the tries, and the other steps must not be judged by the one machine that has the last.
func (p *Past) Confirmed(id *api.AttemptID) *api.Confirmed {
	here := p.attempt(id)
	if here == nil || p.Tries < Tries-1 || !p.MaySkip {
		return nil
	}
	elsewhere := p.apartFrom(here)
	if !slices.ContainsFunc(p.Avoided(), elsewhere) { // the scheduler has found no other machine
		return nil
	}
	confirmed := &api.Confirmed{}
	for _, a := range p.failures() {
		if u := a.GetUsage(); elsewhere(a) && p.confirms(a) {
			confirmed.Steps = append(confirmed.Steps, &api.StepRange{First: u.GetNextStep(), End: max(u.GetFailedEnd(), u.GetNextStep()+1)})
		}
	}
	return confirmed
}

// confirms reports whether a counts as a failure of the step that it ended in. One that was spared does if its machine may hang
// every run, or a bad step could never be left out. If that machine has finished a step, the next may only need more time.
func (p *Past) confirms(a *api.Attempt) bool {
	if CauseOf(a) != api.Cause_CAUSE_SPARED {
		return programFailed(a)
	}
	elsewhere, reached := p.apartFrom(a), uint32(0)
	for _, other := range p.Job {
		if first := other.GetId().GetPiece(); first <= p.First {
			at := other.GetUsage().GetNextStep()
			if !elsewhere(other) && at > max(reached, first) {
				return false
			}
			reached = max(reached, at)
		}
	}
	return true
}

// FinalOnReach reports whether the attempt with that number takes progress that it cannot reach for lost.
// It counts from the last attempt that saved. Those that the log has forgotten count too, or there might be no end.
func (p *Past) FinalOnReach(attempt uint32) bool {
	times, next := 0, attempt
	for _, a := range slices.Backward(p.Own) {
		n := a.GetId().GetAttempt()
		if n >= next {
			continue
		}
		times, next = times+int(next-n-1), n
		if a.GetUsage().GetSaves() > 0 {
			break
		}
		if CauseOf(a) == api.Cause_CAUSE_OUT_OF_REACH {
			times++
		}
	}
	return times >= rules[api.Cause_CAUSE_OUT_OF_REACH].times
}

// ReturnLeases is how long the job waits for a machine that it has not failed on before it may go back to one that it has, or 0
// if it may not. It may only where the worst that can follow is another failure of its program, which then costs no try.
func (p *Past) ReturnLeases() float32 {
	avoided, repeats := p.Avoided(), p.count(api.Cause_CAUSE_REPEATED)
	risky := func(a *api.Attempt) bool { // as a machine is that is faulty, is cut off, may hang its jobs, or would only bar it again
		return BlameOf(a) >= IfShared || passedOn(a) || CauseOf(a) == api.Cause_CAUSE_OUT_OF_TIME || CauseOf(a) == api.Cause_CAUSE_BARRED
	}
	if len(avoided) == 0 || repeats >= rules[api.Cause_CAUSE_REPEATED].times || slices.ContainsFunc(avoided, risky) ||
		p.MaySkip && p.Tries >= Tries-1 { // that machine would leave steps out
		return 0
	}
	return float32(int(1)<<repeats) / 4
}

// AwaitsStores reports whether the next attempt starts only once a store answers it.
func (p *Past) AwaitsStores() bool { return p.count(api.Cause_CAUSE_NO_STORES) > 0 }

// MayLeaveForStores says whether a job whose pilot reaches no store may move, and if so whether to any pilot or only to a site
// that has committed since. One that has not begun to run loses no work by a move, and has as many more as others have in all.
func (p *Past) MayLeaveForStores(begun bool) (may, anywhere bool) {
	const blind = 2 // the next pilot may be cut off too
	moves, most := p.count(api.Cause_CAUSE_NO_STORES), rules[api.Cause_CAUSE_NO_STORES].times
	if !begun {
		moves -= most
	}
	return moves < most, moves < blind
}

// MayLeaveUnsaved reports whether a job whose saves have become too large may be stopped for that.
func (p *Past) MayLeaveUnsaved() bool {
	stops := 0
	for _, a := range p.Own {
		if a.GetOutcome() == api.Outcome_OUTCOME_STOPPED && SaveTooLarge(a.GetUsage()) {
			stops++
		}
	}
	return stops < rules[api.Cause_CAUSE_SAVE_TOO_LARGE].times
}

// YieldAfter is how many seconds a read may get nothing before the attempt gives up its slot. The job is bound again when
// its inputs are in a cache, or without if none can hold them. Each time is a loss, so its patience grows.
// It is 0, for never, once the job has waited for maxWait in all. The read's own limit then fails the job.
func (p *Past) YieldAfter(lease, maxWait float64) float64 {
	const (
		leases, least = 10, 60 // which outlasts a recall from tape
		share         = 0.25   // of all its earlier waits, if that is longer
	)
	after := func(waited float64) float64 {
		seconds := max(leases*lease, least, share*waited)
		if maxWait > 0 {
			return min(seconds, maxWait/2)
		}
		return seconds
	}
	waited, yields := 0.0, p.count(api.Cause_CAUSE_STARVED)+p.count(api.Cause_CAUSE_NO_SOFTWARE)
	for range yields {
		waited += after(waited)
	}
	if yields >= rules[api.Cause_CAUSE_STARVED].times || maxWait > 0 && waited >= maxWait {
		return 0
	}
	return after(waited)
}

// MayRace reports whether an attempt may be bound beside another. The scheduler limits the time that races waste.
// A last try that may leave steps out is not raced, or the machine that fails them would win. Nor is a job whose program has failed in a race, which costs it no try.
func (p *Past) MayRace() bool {
	failed := slices.ContainsFunc(p.Own, func(a *api.Attempt) bool { return a.GetOutlived() && CostsTry(a.GetOutcome()) })
	return !failed && (!p.MaySkip || p.Tries < Tries-1)
}
