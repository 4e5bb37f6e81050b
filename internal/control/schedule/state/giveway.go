package state

import (
	"cmp"
	"slices"
)

// MayLeave reports whether v could save and leave for little. One that streams would have to win its share of the link again,
// and one that is raced would leave its job to a racer that may be behind.
func (s *Grid) MayLeave(v *Run) bool {
	j := v.Job
	return v.Movable && !j.Express && j.Streamed == nil && v.Rival == nil
}

// MakesRoom reports whether p is worth reserving for j. No other pilot then makes room, so a job in peril keeps off one whose runs are long,
// if its region has many. The longer it has been overtaken, the longer they may be.
func (s *Grid) MakesRoom(p *Pilot, j *Job) bool {
	const many = 8
	if !s.InPeril(j) || p.Shape.Region.Cores < many*p.Machine.Cores {
		return true
	}
	return s.RoomIn(p, j) <= max(s.Length/2, (s.Now-j.Overtaken)/4)
}

// RoomIn is how long p would need to make room for j. Jobs that it took while it did so count for nothing until they overrun, or each would let in more.
func (s *Grid) RoomIn(p *Pilot, j *Job) float64 {
	runs := make([]Ending, 0, 16)
	for _, v := range p.Runs {
		left := v.Left
		if p.Reserved == j && p.backfills(v) && !s.Overran(v) || s.MayLeave(v) && s.Width(v.Job) < s.Width(j) {
			left = 0
		} else if v.Job.Divisible() && !v.Job.Express { // it would be trimmed
			left /= float64(max(v.Job.End, v.Step+1) - v.Step)
		}
		runs = append(runs, Ending{v.Job, left})
	}
	free := p.Free.Resources
	if j.Need.Within(free) {
		return 0
	}
	wait := Until(runs, func(ended *Job) bool {
		free = free.Plus(1, ended.Need.Resources)
		return j.Need.Within(free)
	})
	if free.Cores < j.Need.Cores { // the rest are held for a pool
		return max(wait, LongestHold)
	}
	return wait
}

// LongestHold is api.LongestHold, in seconds.
const LongestHold = 3600

// EndsWithin reports whether j may start in room that another job will need after so long.
func (j *Job) EndsWithin(seconds float64) bool { return 2*float64(j.Feared) < seconds }

// Overran reports whether v has taken longer than EndsWithin allowed for.
func (s *Grid) Overran(v *Run) bool { return v.Job.EndsWithin(s.Now - v.Started) }

// An Ending is a running job, and how long it has left.
type Ending struct {
	Job  *Job
	Left float64
}

// Until goes through some in the order of their ends, and returns how long it is until that is enough, or all have ended.
func Until(runs []Ending, enough func(ended *Job) bool) (wait float64) {
	slices.SortStableFunc(runs, func(a, b Ending) int { return cmp.Compare(a.Left, b.Left) })
	for _, v := range runs {
		if wait = v.Left; enough(v.Job) {
			break
		}
	}
	return wait
}
