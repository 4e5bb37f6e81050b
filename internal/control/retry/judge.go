package retry

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// A Past is what the log has of a job that is whole, or of one piece of it. Any number of its attempts may be live.
type Past struct {
	Own    []*api.Attempt // the piece's, oldest first
	Job    []*api.Attempt // those and the other pieces'
	First  uint32         // the piece's first step
	Merges bool           // it joins the other pieces' parts
	Tries  uint32
	SavedS float64 // the most run time that a save has covered

	HardTime bool // running out of time fails it
	MaySkip  bool // it has several steps, of which some may be left out
	Returned bool // the attempt that is judged may have gone back to where it had failed, by ReturnLeases
}

// Recast returns a copy of a report with another cause.
func Recast(r *api.Report, c api.Cause, reason string) *api.Report {
	r = proto.CloneOf(r)
	r.Outcome, r.Cause, r.Reason = Outcome(c), c, reason
	return r
}

// Doubtful reports whether Judge or Outwaited may change a report, so that the past need not be read for any other.
func Doubtful(r *api.Report) bool {
	c := CauseOf(r)
	return c == api.Cause_CAUSE_UNEXPLAINED || c == api.Cause_CAUSE_OUT_OF_TIME || c == api.Cause_CAUSE_PROGRAM || c == api.Cause_CAUSE_BARRED || ranNothing(r)
}

// Judge returns the report to log for a live attempt: its pilot's, unless the past puts the blame elsewhere.
func (p *Past) Judge(r *api.Report) *api.Report {
	switch c := CauseOf(r); {
	case c == api.Cause_CAUSE_OUT_OF_TIME && p.spares(r):
		why := spared06
		if p.ranOutElsewhere(p.attempt(r.GetId())) {
			why = "; it had that long here" + spared06
		}
		r = Recast(r, api.Cause_CAUSE_SPARED, fmt.Sprintf("%.200s%s", r.GetReason(), why))
		r.Usage = cmp.Or(r.GetUsage(), &api.Usage{})
		r.Usage.FailedEnd = r.GetUsage().GetNextStep() + 1
	case c == api.Cause_CAUSE_PROGRAM && p.Returned && p.ReturnLeases() > 0 && p.failedAtSite(p.attempt(r.GetId())):
		return Recast(r, api.Cause_CAUSE_REPEATED, fmt.Sprintf("%.900s; it had failed at that site before, so it keeps its try for another machine", r.GetReason()))
	case c == api.Cause_CAUSE_BARRED && (p.count(c) >= rules[c].times || p.wasBarred(p.attempt(r.GetId()))):
		return Recast(r, api.Cause_CAUSE_PROGRAM, fmt.Sprintf("%.900s; no machine without that bar has taken the job", r.GetReason()))
	case c == api.Cause_CAUSE_UNEXPLAINED && r.GetUsage().GetSavedS() <= p.SavedS:
		if faults := p.faultsSinceSave(); faults >= rules[c].times {
			return Recast(r, api.Cause_CAUSE_PROGRAM, fmt.Sprintf("%s (%d earlier attempts got no further)", r.GetReason(), faults))
		}
	}
	return r
}

// Outwaited returns the report that fails a job which has got nowhere for maxWait seconds, or else r. Each attempt starts the queue's
// own timer again, even on a machine so broken that it runs nothing. The job goes back to one only if there is no other.
func (p *Past) Outwaited(r *api.Report, maxWait float64) *api.Report {
	here := p.attempt(r.GetId())
	if here == nil || maxWait <= 0 || !ranNothing(r) {
		return r
	}
	const leastGaps = 4 // so that no outage, hold or jump of the clock can make up the wait
	waited, next := r.GetUsage().GetWallS(), here
	for _, a := range slices.Backward(p.Own) {
		if a.GetId().Key() == here.GetId().Key() {
			continue
		} else if !ranNothing(a) || a.GetSite() != here.GetSite() || a.GetHost() != here.GetHost() {
			break
		}
		if waited += min(max(float64(next.GetStartedMs()-a.GetEndedMs())/1000, 0), maxWait/leastGaps); waited >= maxWait {
			return Recast(r, api.Cause_CAUSE_INPUT_UNAVAILABLE, fmt.Sprintf("%.900s; no other machine has taken the job within max_wait", r.GetReason()))
		}
		waited, next = waited+a.GetUsage().GetWallS(), a
	}
	return r
}

// ranNothing reports whether its machine ended an attempt that had saved nothing, and whose program was idle or never began.
func ranNothing(e Ending) bool {
	const idle = 20 // as for a pilot that watches its mounts
	u := e.GetUsage()
	return CauseOf(e) == api.Cause_CAUSE_MACHINE && u.GetSaves() == 0 && u.GetCpuS() <= u.GetWallS()/idle
}

func (p *Past) ranOutElsewhere(here *api.Attempt) bool {
	elsewhere := p.apartFrom(here)
	return slices.ContainsFunc(p.Job, func(a *api.Attempt) bool { return CauseOf(a) == api.Cause_CAUSE_OUT_OF_TIME && elsewhere(a) })
}

func (p *Past) failedAtSite(here *api.Attempt) bool {
	return slices.ContainsFunc(p.Avoided(), func(a *api.Attempt) bool { return a.GetSite() == here.GetSite() })
}

// wasBarred reports whether the job is back on a pilot that has barred it, where it goes only if there is no other.
func (p *Past) wasBarred(here *api.Attempt) bool {
	return slices.ContainsFunc(p.Own, func(a *api.Attempt) bool { return CauseOf(a) == api.Cause_CAUSE_BARRED && placeOf(a) == placeOf(here) })
}

func (p *Past) faultsSinceSave() (faults int) {
	for _, a := range slices.Backward(p.Own) {
		if BlameOf(a) >= IfShared {
			faults++
		}
		if a.GetUsage().GetSaveSerial() > 0 {
			break
		}
	}
	return faults
}

// spares reports whether running out of time would fail the job for what may be a machine that hangs its jobs. That is
// a last try, with no new step finished, of a job that has had a try on another machine. That one failed, or had less to run with.
func (p *Past) spares(r *api.Report) bool {
	here, step := p.attempt(r.GetId()), r.GetUsage().GetNextStep()
	if here == nil || p.Tries < Tries-1 || p.HardTime {
		return false
	}
	began, spared := p.First, 0
	for _, a := range p.Own {
		at := a.GetUsage().GetNextStep()
		if began = max(began, at); CauseOf(a) == api.Cause_CAUSE_SPARED && at == step {
			spared++
		}
	}
	elsewhere := p.apartFrom(here)
	return spared < rules[api.Cause_CAUSE_SPARED].times && step <= began && slices.ContainsFunc(p.Job, func(a *api.Attempt) bool {
		return (programFailed(a) || ruleOf(a).job == aTry) && CauseOf(a) != api.Cause_CAUSE_SPARED && elsewhere(a)
	})
}

func (p *Past) attempt(id *api.AttemptID) *api.Attempt {
	for _, a := range p.Job {
		if a.GetId().GetAttempt() == id.GetAttempt() && a.GetId().GetPiece() == id.GetPiece() && a.GetId().GetHandout() == id.GetHandout() {
			return a
		}
	}
	return nil
}

func programFailed(a *api.Attempt) bool { return BlameOf(a) == IfDisproved }

// Regained reports whether an interrupted attempt saved more than the last that saved, but not more than was saved before a loss.
func (p *Past) Regained(u *api.Usage) bool {
	for _, a := range slices.Backward(p.Own) {
		if last := a.GetUsage(); last.GetSaves() > 0 {
			return u.GetSaves() > 0 && last.GetSavedS() < u.GetSavedS() && u.GetSavedS() <= p.SavedS
		}
	}
	return false
}

// Disproves reports whether a finished attempt shows that an earlier one of its piece failed by the fault of its machine.
// It proves nothing of steps that it left out or did not have.
func Disproves(finished *api.Attempt, skipped []*api.Skipped, earlier *api.Attempt) bool {
	if !programFailed(earlier) {
		return BlameOf(earlier) != Blameless
	}
	step := earlier.GetUsage().GetNextStep()
	return (finished.GetOutcome() != api.Outcome_OUTCOME_PIECE_DONE || step < finished.GetEndStep()) &&
		!slices.ContainsFunc(skipped, func(s *api.Skipped) bool { return max(s.GetEndStep(), s.GetStep()+1) > step })
}
