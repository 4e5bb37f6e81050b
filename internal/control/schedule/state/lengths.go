package state

import (
	"cmp"
	"math"

	"example.org/tess/internal/control/schedule/balance"
	"example.org/tess/internal/control/schedule/forecast"
	"example.org/tess/internal/control/schedule/spec"
)

// This file turns a task's forecast into those of its units and runs, and tells it what they show.
// Lengths and work are in seconds of an average machine.

// Whole is the expected length of j's whole job.
func (s *Grid) Whole(j *Job) float64 {
	if j.Merge() || j.Copies() { // which says nothing of its task's jobs
		return s.Length
	}
	return s.Forecast.Length(&j.Task.RunTimes, j.Features)
}

// Beyond is the work that j has left with some chance, once it has had so much.
func (s *Grid) Beyond(j *Job, had, chance float64) float64 {
	share := float64(j.Share)
	if share <= 0 || j.Merge() || j.Copies() {
		return 0
	}
	return max(s.Forecast.Outlasts(&j.Task.RunTimes, j.Features, had/share, chance)*share-had, 0)
}

// expected is the work that it is expected to have left.
func (s *Grid) expected(j *Job, had float64) float64 {
	left := s.Whole(j)*float64(j.Share) - had
	if had == 0 || left > had {
		return left
	}
	return max(left, s.Beyond(j, had, 0.5))
}

// Expected is the time that a waiting job is expected to take. One that cannot save is as long as its interrupted attempts were, at least.
func (s *Grid) Expected(j *Job) float64 {
	had := max(j.Done, float64(j.AtLeast))
	return max(balance.Amount(s.expected(j, had)+had-j.Done), 1e-3)
}

// Fear works out how long a waiting job may take, and its urgency: the time that it needs before the queue's end, should it prove
// one of its task's long ones. Nothing tells those from the others, so all are urgent for as long as one may be long.
func (s *Grid) Fear(j *Job) {
	had, length := max(j.Done, float64(j.AtLeast)), float64(j.Length)
	most := max(1.5*s.longest, 2.5*length) // a grid whose jobs are all short fears nothing
	feared := func(chance float64) float64 { return min(max(s.Beyond(j, had, chance)+had-j.Done, length), most) }
	if j.Feared, j.Peril = float32(feared(0.1)), float32(s.peril(j, had)); j.Divisible() { // one step shows that it is long, and the rest can run side by side
		j.Urgency = j.Feared * min(2/float32(j.End-j.Next), 1)
		return
	}
	// The less it is likely to take, the less it costs to start it early. But it goes after the jobs that are surely long.
	urgency := feared(s.Weights.Risk * min(max(length/s.Length, 0.1), 4))
	if due := 1.1 * s.Weights.Critical * s.Remaining(); urgency > due {
		urgency = max(due*math.Pow(urgency/due, 0.15), min(urgency, 2*length))
	}
	if !j.Saves { // it may have to start twice
		urgency += s.Weights.Unsaved * length
	}
	if j.moved() { // which would be a loss if it then waited
		urgency += s.Remaining()
	}
	j.Urgency = float32(urgency + s.readTime(j))
}

// Estimate works out j's lengths and urgency afresh. The caller keeps the sums that they are part of.
func (s *Grid) Estimate(j *Job) {
	j.Whole, j.Length = float32(s.Whole(j)), float32(s.Expected(j))
	s.Fear(j)
}

// Progress is what a run's pilot has said of it.
type Progress struct {
	Stalled  float64 // for how long it has not computed
	Stalling float64 // the part of its recent time for which it has not
	crowding float64 // that of its region, on average over those waits
	heard    float64 // its age at the last word
	stepAt   float64 // about how long it had computed when its present step began
	skipped  float64 // the part of it that earlier attempts proved to have done
	sample   forecast.Sample
	evidence forecast.Evidence
}

// Hear takes word of what v has done so far.
func (s *Grid) Hear(v *Run, u spec.Usage) {
	age := s.Now - v.Started
	if j := v.Job; j.Untold && u.Next > j.ID.Piece {
		v.Step, j.Untold, j.CutFrom = max(v.Step, u.Next), false, min(u.Next+1, j.End)
		v.skipped, _ = v.steps()
	} else if u.Next > v.Step {
		steps := float64(u.Next - v.Step)
		v.Step, v.stepAt = u.Next, min(u.Computed, age)-max(u.Computed-v.computed(v.heard), 0)/(steps+1)
	}
	if dt := age - v.heard; dt > 0 {
		stalled := max(age-u.Computed, 0)
		waiting := min(max((stalled-v.Stalled)/dt, 0), 1)
		v.Stalling += (waiting - v.Stalling) * min(4*dt/age, 1)
		if v.Index > 0 && stalled > v.Stalled {
			v.crowding += (v.Pilot.Shape.Region.crowding() - v.crowding) * (1 - v.Stalled/stalled)
		}
		v.Stalled, v.heard = stalled, age
		if v.Index > 0 && v.stalled != float32(waiting) {
			v.countFlows(-1)
			v.stalled = float32(waiting)
			v.countFlows(1)
		}
	}
}

func (v *Run) computed(age float64) float64 { return max(age-v.Stalled, 0) }

// steps returns the parts of v that its finished steps and its present one are. A run that has no steps is all in one.
func (v *Run) steps() (done, present float64) {
	j := v.Job
	if j.End-j.Next <= 1 {
		return 0, 1
	}
	step := min(max(v.Step, j.Next), j.End-1)
	return j.Part(j.Next, step), max(j.Part(step, step+1), 1e-6)
}

// shown is how long v's unit takes on its machine, as far as its pilot's last word shows that.
// Only finished steps give a pace, since a program may have been handed many steps at once.
func (s *Grid) shown(v *Run) forecast.Shown {
	spent := v.Job.Done + v.computed(s.Now-v.Started)
	if done, _ := v.steps(); done > v.skipped {
		return forecast.Shown{Seconds: max(spent, v.stepAt/(done-v.skipped)), Part: done - v.skipped, Stage: forecast.Heading}
	}
	return forecast.Shown{Seconds: spent, Part: 1, Stage: forecast.AtLeast}
}

// Learn tells the forecast and v's machine what v has shown of its unit there.
func (s *Grid) Learn(v *Run, unit forecast.Shown) {
	j, times, share := v.Job, &v.Job.Task.RunTimes, float64(v.Job.Share)
	if share <= 0 || j.Merge() || j.Copies() {
		return
	}
	whole := forecast.Shown{Seconds: unit.Seconds / share * s.Speed(v.Pilot), Part: unit.Part * share, Stage: unit.Stage}
	compares := j.Done == 0 && times.Finished >= forecast.Peers && s.Whole(j)*share > s.Config.Lease // a short run is mostly its start
	if s.Forecast.Note(times, &v.sample, j.Features, whole) && compares {
		s.testify(v, s.Forecast.Evidence(times, j.Features, unit.Seconds/share, unit.Stage))
	}
}

// Ends forgets what v has shown of its length, unless it has finished.
func (v *Run) Ends() { v.Job.Task.RunTimes.Drop(&v.sample) }

// length is the work of all v's unit that it exceeds with some chance, or with one in two is expected to have.
func (s *Grid) length(v *Run, chance float64) float64 {
	shown, share := s.shown(v), float64(v.Job.Share)
	had := v.Job.Done + (shown.Seconds-v.Job.Done)*s.Speed(v.Pilot)
	if shown.Stage == forecast.Heading {
		return forecast.Extend(had, shown.Part*share, s.Whole(v.Job)*share)
	} else if had = max(had, float64(v.Job.AtLeast)); chance == 0.5 {
		return had + s.expected(v.Job, had)
	}
	return had + max(s.Beyond(v.Job, had, chance), s.expected(v.Job, had))
}

// Ahead is the work that v has left, in the same sense.
func (s *Grid) Ahead(v *Run, chance float64) float64 {
	length, speed := s.length(v, chance), s.Speed(v.Pilot)
	done, present := v.steps()
	spent := v.Job.Done + v.computed(s.Now-v.Started)*speed
	if present == 1 {
		return length - spent
	} else if done > 0 {
		spent = max(v.computed(s.Now-v.Started)-v.stepAt, 0) * speed
	}
	return length*max(1-done-present, 0) + max(length*present-spent, spent/4)
}

// Review learns from a listed run, and brings what it has left up to date.
func (s *Grid) Review(v *Run) {
	if shown := s.shown(v); shown.Seconds > s.Whole(v.Job)*float64(v.Job.Share)/4 || shown.Stage == forecast.Heading { // any less is no news
		s.Learn(v, shown)
	}
	speed := s.Speed(v.Pilot)
	if had := v.Job.Done + v.computed(s.Now-v.Started)*speed; had > s.longest {
		s.longest, s.longestAt = had, s.Now
	} else if s.Now-s.longestAt > 8*s.longest {
		s.longest, s.longestAt = s.longest/2, s.Now
	}
	v.Pilot.Shape.Region.noteSpeed(speed)
	v.setLeft(s.Ahead(v, 0.5) / speed)
}

// A Prospect is what lies ahead of a run.
type Prospect struct {
	Left    float64 // until it ends where it is
	Waits   float64 // of that, for its inputs
	Overdue float64 // of that, only because it has already taken longer than its finished peers explain
	Work    float64 // what an average machine would need from where it has got to
	Again   float64 // and from its last save
	Afresh  float64 // and from its start
	again   float64 // the same, if it is not overdue but only long
}

// Sound is p if nothing is wrong with a run that is overdue.
func (p Prospect) Sound() Prospect {
	p.Left, p.Overdue, p.Again = p.Left-p.Overdue, 0, p.again
	return p
}

// Improbable reports whether v has lasted longer than its task's spread explains.
func (s *Grid) Improbable(v *Run) bool {
	return s.shown(v).Seconds*s.Speed(v.Pilot) > s.Beyond(v.Job, 0, s.Weights.Risk)
}

// Restart is how long another attempt of v may wait for its inputs: as long as v has, or less if r is less crowded than v's region was.
func (v *Run) Restart(r *Region) float64 {
	return v.Stalled * min(r.crowding()/max(v.crowding, 1e-3), 1)
}

// crowding is about the part of r's busy cores that wait for their inputs.
func (r *Region) crowding() float64 { return (max(r.traffic.stalled, 0) + 1) / float64(r.Busy+1) }

// Prospect works out v's, for the length that it exceeds with some chance. A wait or an overrun is expected to last as long again.
func (s *Grid) Prospect(v *Run, chance float64) Prospect {
	j, speed, times := v.Job, s.Speed(v.Pilot), &v.Job.Task.RunTimes
	part, taken := float64(j.Share), j.Done+v.computed(s.Now-v.Started)*speed
	if done, _ := v.steps(); done > 0 {
		part, taken = part*(1-done), max(v.computed(s.Now-v.Started)-v.stepAt, 0)*speed
	}
	p := Prospect{Work: s.Ahead(v, chance)}
	p.Again, p.Afresh, p.again = taken+p.Work, taken+p.Work, taken+p.Work
	if (times.Finished >= forecast.Peers || times.Finished == 0) && taken > s.Config.Lease { // it may hang, and another attempt be like the others
		median, deviation := times.Usual(j.Features)
		if most := median * part * max(overdue, math.Exp(3*deviation)); taken > most {
			p.Again, p.Overdue = most, taken-most
		}
	}
	if j.Saves && !j.Task.Saving.ByStep {
		p.Again = min(p.Again, p.Work+cmp.Or(j.Task.Saving.Every, s.Config.Interval, 5*s.Config.Lease))
	}
	p.Waits = min(p.Work/speed*v.Stalling/max(1-v.Stalling, 1e-3), v.Stalled)
	p.Left = p.Work/speed + p.Waits + p.Overdue
	return p
}

// overdue is how many times as long as its peers a run must take, at least, for that to need a cause.
const overdue = 3
