package schedule

import (
	"slices"

	"example.org/tess/internal/control/schedule/racing"
	"example.org/tess/internal/control/schedule/state"
)

// races is what the Scheduler keeps between calls of Remedies.
type races struct {
	stragglers []*state.Run // that the sweep has found
	racers     []*state.Run // and some runs that are not, or no longer
	exposed    []*state.Run // and some that are no longer
	claiming   []*state.Run // whose racers want the next free slots, and some that no longer do
	checked    float64      // when it was last asked whether other work could use their slots
}

// Remedies decides what to do about stragglers. Call it after Match, and Match again if it stops any.
//
// rival describes the steps of a live attempt as its next attempt would have them, unless it may not be raced.
// Racers count as running until they are ended, as in Match. One whose rival is ended first is an attempt like any other.
func (s *Scheduler) Remedies(rival func(AttemptID) (Job, bool)) (all Remedies) {
	if g := s.state; g.Now >= s.races.checked+g.Config.Lease/reviewsPerLease {
		s.races.checked = g.Now
		s.races.racers = slices.DeleteFunc(s.races.racers, func(v *state.Run) bool {
			if v.Racing() && v.Index > 0 && !v.Pilot.IsFresh && (s.steward.Wanted(v) || s.steward.Hopeless(v)) {
				all.Stops = append(all.Stops, v.Job.ID)
				s.End(v.Job.ID, nil)
			}
			return !v.Racing()
		})
		g.Racing = 0
		for _, v := range s.races.racers {
			g.Racing += v.Job.Need.Cores
		}
		s.races.exposed = slices.DeleteFunc(s.races.exposed, func(v *state.Run) bool {
			v.Exposed = s.steward.Exposed(v)
			return !v.Exposed
		})
	}
	for _, v := range s.races.stragglers {
		if v.Index == 0 {
			continue
		}
		switch s.steward.Judge(v) {
		case racing.Move:
			v.Job.Moves()
			v.Leaving, v.Movable, all.Moves = true, false, append(all.Moves, v.Job.ID)
		case racing.Race:
			all.Races = append(all.Races, s.race(v, rival)...)
		case racing.Claim:
			s.races.claim(v)
		case racing.None:
		}
	}
	clear(s.races.stragglers)
	s.races.stragglers = s.races.stragglers[:0]
	return all
}

// SetFork gives a running attempt a Job.Fork, counted from its start.
func (s *Scheduler) SetFork(id AttemptID, seconds float64, step uint32) {
	if v := s.runs[id]; v != nil {
		s.races.claim(v)
		v.Job.Fork, v.Job.ForkStep = float32(seconds), step
	}
}

func (r *races) claim(v *state.Run) {
	if !v.Claiming {
		v.Claiming, r.claiming = true, append(r.claiming, v)
	}
}

// Claims gives slots that have just come free to the racers that cannot wait for idle ones. Call it before Match, which would leave
// them none on a busy grid. rival is as in Remedies.
func (s *Scheduler) Claims(rival func(AttemptID) (Job, bool)) (started []Race) {
	const perCall = 16
	for range min(len(s.races.claiming), perCall) {
		v := s.races.claiming[0]
		if s.races.claiming, v.Claiming = s.races.claiming[1:], false; !s.steward.Claims(v) {
			continue
		}
		if s.races.claim(v); s.steward.MayClaim(v) {
			started = append(started, s.race(v, rival)...)
		}
	}
	return started
}

// race starts an attempt beside v, if the queue allows one and there is a pilot for it.
//
// Races are limited by the time that they may waste. A run has one racer at a time, so its racers never take longer than it does.
// The next must wait for an eighth of its age, so one that is raced in vain again and again costs the log few attempts.
func (s *Scheduler) race(v *state.Run, rival func(AttemptID) (Job, bool)) []Race {
	g, claims := s.state, s.steward.Claims(v)
	if v.RaceAfter = g.Now + racing.LeastGainLeases*g.Config.Lease; claims {
		v.RaceAfter = g.Now + g.Config.Lease/reviewsPerLease
	}
	spec, ok := rival(v.Job.ID)
	if v.Unraceable = !ok; !ok || s.runs[spec.ID] != nil {
		return nil
	}
	var p *state.Pilot
	j := s.boundJob(v.Job.Task.Task, spec, func(j *state.Job) {
		j.Image = v.Job.Image
		j.Need.Time, j.Need.Life = max(j.Need.Time, g.Prospect(v, 0.5).Again), s.matcher.LifeOfRacer(v)
		if p = s.steward.Host(v, j); p != nil {
			j.RanIn = p.Shape.Region
			s.stager.Started(j, j.RanIn)
		}
	})
	if p == nil {
		return nil
	}
	if g.Racing += j.Need.Cores; j.Image != "" && j.Image != p.Machine.Class { // it starts afresh
		j.Image, j.Done = "", 0
	}
	v.RaceAfter = g.Now + max(racing.LeastGainLeases*g.Config.Lease, (g.Now-v.Started)/8)
	s.steward.Started(v, j, p)
	s.start(j, p, g.Now)
	s.runs[j.ID].Keeps = claims
	s.races.pair(v, s.runs[j.ID])
	return []Race{{Binding: Binding{ID: j.ID, End: j.End, Steps: j.All, Pilot: p.ID, Resources: j.Need.Resources}, Of: v.Job.ID}}
}

// pair records that the later of two runs races the other, if both are known.
func (r *races) pair(v, w *state.Run) {
	if v != nil && w != nil && v.Rival == nil && w.Rival == nil {
		v.Rival, w.Rival, v.Job.CutFrom, w.Job.CutFrom = w, v, v.Job.End, w.Job.End
		v.Job.Untold, w.Job.Untold, v.Job.Fork, w.Job.Fork = false, false, 0, 0
		r.racers = append(r.racers, v, w)
	}
}
