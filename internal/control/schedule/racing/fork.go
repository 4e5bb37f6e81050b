package racing

import "example.org/tess/internal/control/schedule/state"

// A race that a reclaim has ended leaves two saves, and nothing shows which is further on. The job resumes from its own,
// and the race is taken up again from the other. That needs no better machine, so any idle slot will do.

// forkLead is by how many seconds that other save may be ahead of v.
func (s *Steward) forkLead(v *state.Run) float64 {
	if v.Step > v.Job.ForkStep {
		return 0
	}
	return float64(v.Job.Fork) - (s.Now - v.Started)
}

// ForkAtStake reports whether that may be more than a reclaim is allowed to cost. Its racer then need not give way to waiting jobs.
func (s *Steward) ForkAtStake(v *state.Run) bool {
	return s.forkLead(v) > max(v.Job.Task.Saving.Every, s.Config.Lease)
}

// MayFork reports whether a slot that has just come free could take that racer.
func (s *Steward) MayFork(v *state.Run) bool {
	return s.Now >= v.RaceAfter && s.freedFor(v, v.Job) != nil && s.forkHost(v, v.Job) != nil && s.Judge(v) == Race
}

// freedFor returns a pilot of v's region that has room for j, and has yet to be matched.
func (s *Steward) freedFor(v *state.Run, j *state.Job) *state.Pilot {
	for _, p := range v.Pilot.Shape.Region.Fresh {
		if !p.Gone && p.Reserved == nil && j.Class.Fits(p.Shape) && s.mayStart(j, p) {
			return p
		}
	}
	return nil
}

// forkHost returns a free pilot on which j could go on from an earlier racer's save, if that may still be ahead of v.
func (s *Steward) forkHost(v *state.Run, j *state.Job) *state.Pilot {
	const loggedLeases = 0.1 // by then v is in the log, which a race needs
	if s.forkLead(v) <= 0 || s.Now-v.Started < loggedLeases*s.Config.Lease || j.Task.Owner.Capped {
		return nil
	}
	if p := s.fastestIdle(j, v.Pilot.Shape.Region, nil); p != nil {
		return p
	}
	for _, r := range s.Regions {
		if r.Cores > r.Busy && !r.Tight() && lacking(j, r, v.Step) == 0 {
			if p := s.fastestIdle(j, r, nil); p != nil {
				return p
			}
		}
	}
	if s.ForkAtStake(v) {
		return s.freedFor(v, j)
	}
	return nil
}
