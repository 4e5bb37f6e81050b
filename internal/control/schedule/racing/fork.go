package racing

import "example.org/tess/internal/control/schedule/state"

// A race that a reclaim has ended leaves two saves, and nothing shows which is further on. The job resumes from its own,
// and the race is taken up again from the other. That needs no better machine, so any idle slot will do.

// forkHost returns an idle pilot on which j could go on from an earlier racer's save, if that may still be ahead of v.
func (s *Steward) forkHost(v *state.Run, j *state.Job) *state.Pilot {
	const loggedLeases = 0.1 // by then v is in the log, which a race needs
	ran := s.Now - v.Started
	if ran >= float64(v.Job.Fork) || ran < loggedLeases*s.Config.Lease || v.Step > v.Job.ForkStep || j.Task.Owner.Capped {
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
	return nil
}
