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
	forked     []*state.Run // that have another save to be raced from, and some that have no longer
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
			if v.Racing() && v.Index > 0 && !v.Pilot.IsFresh && !v.Rescuing && s.steward.Wanted(v) {
				all.Stops = append(all.Stops, v.Job.ID)
				s.End(v.Job.ID, nil)
			}
			return !v.Racing()
		})
		s.races.exposed = slices.DeleteFunc(s.races.exposed, func(v *state.Run) bool {
			v.Exposed = s.steward.Exposed(v)
			return !v.Exposed
		})
	}
	for _, v := range s.races.stragglers {
		if v.Index == 0 {
			continue
		}
		switch remedy := s.steward.Judge(v); remedy {
		case racing.Move:
			v.Leaving, v.Movable, all.Moves = true, false, append(all.Moves, v.Job.ID)
		case racing.Race, racing.Rescue:
			if v.RescueAfter = s.state.Now + racing.LeastGainLeases*s.state.Config.Lease; remedy == racing.Race {
				v.RaceAfter = v.RescueAfter
			}
			spec, ok := rival(v.Job.ID)
			if v.Unraceable = !ok; ok && s.runs[spec.ID] == nil {
				all.Races = append(all.Races, s.race(v, spec, remedy)...)
			}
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
		if v.Job.Fork == 0 {
			s.races.forked = append(s.races.forked, v)
		}
		v.Job.Fork, v.Job.ForkStep = float32(seconds), step
	}
}

// Forks gives slots that have just come free to racers whose saves may be well ahead. Call it before Match, which would leave
// them none on a busy grid. rival is as in Remedies.
func (s *Scheduler) Forks(rival func(AttemptID) (Job, bool)) (started []Race) {
	const perCall = 16
	for range min(len(s.races.forked), perCall) {
		v := s.races.forked[0]
		if s.races.forked = s.races.forked[1:]; v.Index == 0 || !s.steward.ForkAtStake(v) {
			continue
		}
		s.races.forked = append(s.races.forked, v)
		if !s.steward.MayFork(v) {
			continue
		}
		if spec, ok := rival(v.Job.ID); ok && s.runs[spec.ID] == nil {
			started = append(started, s.race(v, spec, racing.Race)...)
		}
		v.RaceAfter = s.state.Now + s.state.Config.Lease/reviewsPerLease
	}
	return started
}

// race starts spec beside v, if there is a pilot for it.
func (s *Scheduler) race(v *state.Run, spec Job, remedy racing.Remedy) []Race {
	var p *state.Pilot
	var leaving []*state.Run
	j := s.boundJob(v.Job.Task.Task, spec, func(j *state.Job) {
		j.Image = v.Job.Image
		j.Need.Time, j.Need.Life = max(j.Need.Time, s.state.Prospect(v).Again), s.matcher.LifeOfRacer(v.Job)
		if p = s.steward.Host(v, j); p == nil && remedy == racing.Rescue {
			p, leaving = s.preempter.ForRacer(v, j)
		}
		if p != nil {
			j.RanIn = p.Shape.Region
			s.stager.Started(j, j.RanIn)
		}
	})
	if p == nil {
		return nil
	}
	b := Binding{ID: j.ID, End: j.End, Steps: j.All, Pilot: p.ID, Resources: j.Need.Resources}
	for _, other := range leaving {
		b.Preempts = append(b.Preempts, other.Job.ID)
		s.Release(other.Job.ID)
	}
	s.steward.Started(v, j, p)
	s.start(j, p, s.state.Now)
	s.runs[j.ID].Rescuing = leaving != nil || s.steward.ForkAtStake(v)
	s.races.pair(v, s.runs[j.ID])
	return []Race{{Binding: b, Of: v.Job.ID}}
}

// pair records that the later of two runs races the other, if both are known.
func (r *races) pair(v, w *state.Run) {
	if v != nil && w != nil && v.Rival == nil && w.Rival == nil {
		v.Rival, w.Rival, v.Job.CutFrom, w.Job.CutFrom = w, v, v.Job.End, w.Job.End
		v.Job.Untold, w.Job.Untold, v.Job.Fork, w.Job.Fork = false, false, 0, 0
		r.racers = append(r.racers, v, w)
	}
}
