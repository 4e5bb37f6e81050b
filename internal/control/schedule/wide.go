package schedule

import "example.org/tess/internal/control/schedule/state"

// To place a job whose inputs a region partly holds, all of them are gone through. Doing so for each file that comes or goes
// would take a time in the square of their number, while every other user waited. So wide jobs take turns, a few in each Match.

// inputsPerMatch keeps that to a few milliseconds.
const inputsPerMatch = 200_000

type spot struct {
	job    *state.Job
	region *state.Region
}

// unplaced are the wide jobs that wait for their turn, each once.
type unplaced struct {
	queue  []spot
	queued map[spot]bool
}

// placeAgain is for a job of whose inputs r has gained or lost one.
func (s *Scheduler) placeAgain(j *state.Job, r *state.Region, lost bool) {
	sp := &j.Spots[r.Index]
	if !j.ManyInputs() || sp.Absent == 0 || !s.state.Planned() || j.Streamed != nil {
		s.matcher.PlaceIn(j, r)
		s.stocks.note(j)
		return
	}
	if lost && sp.Lane != nil { // it must not be bound for what is no longer there
		sp.Lane.Remove(j)
		s.matcher.Unreserve(j)
	}
	if at := (spot{j, r}); !s.unplaced.queued[at] {
		s.unplaced.queue, s.unplaced.queued[at] = append(s.unplaced.queue, at), true
	}
}

// placeWide reports whether some are left.
func (s *Scheduler) placeWide() (more bool) {
	u := &s.unplaced
	for left := inputsPerMatch; left > 0 && len(u.queue) > 0; {
		at := u.queue[0]
		u.queue[0], u.queue = spot{}, u.queue[1:]
		if delete(u.queued, at); at.job.Waiting {
			s.matcher.PlaceIn(at.job, at.region)
			s.stocks.note(at.job)
			left -= len(at.job.Inputs)
		}
	}
	return len(u.queue) > 0
}
