package retry

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule/spec"
)

// A Ledger keeps the past of one job or piece for a caller that has no log, as the simulator has none.
// The zero value is ready, and a copy goes its own way.
type Ledger struct {
	Counts
	HardTime, MaySkip, Returned bool // as in Past

	attempts []*api.Attempt
	savedS   float64
}

// A Verdict is what follows from an ending.
type Verdict struct {
	Cause api.Cause // as it was judged
	Pilot Blame
	Fails string // why the job fails for good, if it does
}

// Past returns it with one more attempt, if that is not nil.
func (l *Ledger) Past(live *api.Attempt) *Past {
	all := l.attempts
	if live != nil {
		live.Id = &api.AttemptID{Attempt: uint32(len(all) + 1)}
		all = append(slices.Clip(all), live)
	}
	return &Past{Own: all, Job: all, Tries: l.Tries, SavedS: l.savedS, HardTime: l.HardTime, MaySkip: l.MaySkip, Returned: l.Returned}
}

// End judges and charges an attempt that has ended unfinished, as the leader and the queue do. It keeps a, which names the pilot.
func (l *Ledger) End(a *api.Attempt, r *api.Report) Verdict {
	p := l.Past(a)
	r = p.Judge(&api.Report{Id: a.GetId(), Outcome: r.GetOutcome(), Cause: r.GetCause(), Reason: r.GetReason(), Usage: r.GetUsage()})
	progressed := p.Regained(r.GetUsage()) || r.GetUsage().GetSavedS() > l.savedS
	if progressed {
		l.Losses, l.LostPilots = 0, 0
	}
	newPilot := len(l.attempts) == 0 || l.attempts[len(l.attempts)-1].GetPilot() != a.GetPilot()
	a.Outcome, a.Cause, a.Reason, a.Usage = r.GetOutcome(), CauseOf(r), r.GetReason(), r.GetUsage()
	l.attempts, l.savedS = p.Own, max(l.savedS, r.GetUsage().GetSavedS())
	if l.HardTime && a.GetCause() == api.Cause_CAUSE_OUT_OF_TIME {
		return Verdict{a.GetCause(), BlameOf(a), Describe(a)}
	}
	return Verdict{a.GetCause(), BlameOf(a), l.Charge(a, progressed, newPilot)}
}

// Steer is Past.Steer for the ledger's next attempt.
func (l *Ledger) Steer(u *spec.Job) {
	id := u.ID
	u.ID.Attempt = uint32(len(l.attempts) + 1)
	l.Past(nil).Steer(u)
	u.ID = id
}
