package racing

import "example.org/tess/internal/control/schedule/state"

// Most racers take only slots that nothing else wants. On a busy grid there are none until the night ends, which is too late for three kinds of run.
// Those claim the next slot that comes free, and keep it.
//
// One is insured (insurance.go), and one is stranded on a slow machine with no way to save. The last has resumed after a reclaim ended its race. That leaves two saves,
// and nothing shows which is further on, so the race is taken up again from the other. It needs no better machine.

// forkLead is by how many seconds that other save may be ahead of v.
func (s *Steward) forkLead(v *state.Run) float64 {
	if v.Step > v.Job.ForkStep {
		return 0
	}
	return float64(v.Job.Fork) - (s.Now - v.Started)
}

// forkAtStake reports whether that may be more than a reclaim is allowed to cost.
func (s *Steward) forkAtStake(v *state.Run) bool {
	return s.forkLead(v) > max(v.Job.Task.Saving.Every, s.Config.Lease)
}

// stranded reports whether v may end the night, cannot move to every machine, and would be beaten by a new attempt on one of its region's best.
func (s *Steward) stranded(v *state.Run, p state.Prospect) bool {
	j := v.Job
	if savesWhenAsked(j) && !restarts(v) || j.Streamed != nil || p.Left < s.Weights.Straggler*s.Remaining() {
		return false
	}
	return s.beatenAt(v, p, v.Pilot.Shape.Region.Best())
}

// restarts reports whether v's job, though it may save, would begin again on a machine of another class.
func restarts(v *state.Run) bool { return v.Job.Task.Saving.Images && v.Job.All <= 1 }

// beatenAt reports whether v may end the night, and a new attempt at some speed would end enough sooner.
// That it has long outlasted its peers counts only if its task's spread does not explain it.
func (s *Steward) beatenAt(v *state.Run, p state.Prospect, speed float64) bool {
	if !s.Improbable(v) {
		p = p.Sound()
	}
	work := p.Again
	if restarts(v) && v.Job.Saves {
		work = p.Afresh
	}
	return p.Left > s.Weights.Straggler*s.Remaining() && s.pays(p, work/speed+p.Waits+v.Restart(v.Pilot.Shape.Region))
}

// Hopeless reports whether a racer has landed on a slow machine itself, and should make way for one that would beat both attempts.
func (s *Steward) Hopeless(racer *state.Run) bool {
	lost := func(v *state.Run) bool { return v.Index > 0 && s.stranded(v, s.prospect(v).Sound()) }
	const sick = 0.7 // on a machine that is only slow, what it has done is worth more than the forecast of what is left
	return s.Speed(racer.Pilot) < sick && lost(racer) && lost(racer.Rival) && s.HasBetter(racer.Job, racer.Pilot)
}

// Claims reports whether v's racer should have the next slot that suits it.
func (s *Steward) Claims(v *state.Run) bool {
	return v.Index > 0 && v.Rival == nil && (s.forkAtStake(v) || s.fragile(v) || s.stranded(v, s.prospect(v)))
}

// MayClaim reports whether such a slot has just come free.
func (s *Steward) MayClaim(v *state.Run) bool {
	return s.raceable(v) && s.Now-v.Started >= loggedLeases*s.Config.Lease && s.freedFor(v, v.Job) != nil
}

// loggedLeases is by when a run is in the log, which a race needs.
const loggedLeases = 0.1

// freedFor returns a pilot that suits v's claim, and has just made room for j, which is to race v.
func (s *Steward) freedFor(v *state.Run, j *state.Job) *state.Pilot {
	switch {
	case s.forkAtStake(v):
		return s.freed(v, j, func(p *state.Pilot) bool { return p.Shape.Region == v.Pilot.Shape.Region })
	case s.fragile(v) && !s.stranded(v, s.prospect(v)):
		return s.insurer(v, j)
	}
	if j.Image != "" {
		j = afresh(j)
	}
	prospect := s.prospect(v)
	return s.freed(v, j, func(p *state.Pilot) bool {
		fast := s.Speed(p) > state.Alike*s.Fast(j, v.Pilot)
		return fast && p.Machine.Host != v.Pilot.Machine.Host && s.beatenAt(v, prospect, s.Speed(p))
	})
}

// freed returns a pilot that passes a test, has room for j beside v's inputs, and has yet to be matched.
func (s *Steward) freed(v *state.Run, j *state.Job, suits func(*state.Pilot) bool) *state.Pilot {
	for _, r := range s.Regions {
		if len(r.Fresh) == 0 || r != v.Pilot.Shape.Region && (r.Tight() || lacking(j, r, v.Step) > 0) {
			continue
		}
		for _, p := range r.Fresh {
			if !p.Gone && p.Reserved == nil && j.Class.Fits(p.Shape) && s.mayStart(j, p) && suits(p) {
				return p
			}
		}
	}
	return nil
}

// forkHost returns an idle pilot on which j could go on from an earlier racer's save, if that may still be ahead of v.
func (s *Steward) forkHost(v *state.Run, j *state.Job) *state.Pilot {
	if s.forkLead(v) <= 0 || s.Now-v.Started < loggedLeases*s.Config.Lease {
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
