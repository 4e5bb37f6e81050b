package state

import (
	"cmp"

	"example.org/tess/internal/control/schedule/spec"
)

// A job that no pilot suits is parked outside the window, where it counts for nothing: not as work to come, nor toward the
// typical job's length. Its lot remembers the least that its jobs ask, and is read again when a pilot or a factory has that.

type parking struct {
	parked    []*Lot // some may have gone
	unchecked int    // of those, from the front, since machines last changed
}

const (
	// checksPerCall bounds the time of Unpark.
	checksPerCall = 256
	// rereadRate is how many of a task's parked jobs may be read again in a second. No one of them need have all that least.
	rereadRate = 3000
)

// Unfit is for how long no pilot has suited j, which waits. A time that was only guessed keeps it from none.
func (s *Grid) Unfit(j *Job) float64 {
	if s.meets(j.Class, j.stated()) {
		j.Fitted = s.Now
	}
	return s.Now - j.Fitted
}

func (j *Job) stated() demand {
	d := j.demand()
	if j.Guessed {
		d.time = 0
	}
	return d
}

// Park takes a job that has left the window.
func (s *Grid) Park(j *Job) { s.park(j.Feed, j.Span(), j.stated()) }

// ParkUnit parks a unit of f that has just been read, if no pilot suits it, and reports that. One that a region may be running is left to the sweep.
func (s *Grid) ParkUnit(t *Task, f *feed, unit spec.Job) bool {
	d := demand{Resources: unit.Needs.Max(f.Class.Slot).WithDisk(t.MachineDisk(cmp.Or(unit.LeastDisk, unit.Needs.Disk))), time: unit.Needs.Time, task: t}
	if unit.ID.Piece > 0 || unit.End < unit.Steps || unit.Region != "" || s.meets(f.Class, d) {
		return false
	}
	s.park(f, Span{t, unit.ID.Job, unit.ID.Job + 1}, d)
	return true
}

func (s *Grid) park(from *feed, sp Span, d demand) {
	f := s.feed(sp.Task.Owner, feedKey{from.Class, from.priority, true})
	l := s.lot(sp.Task, f)
	if l.outside == 0 {
		l.least, s.parked = d, append(s.parked, l)
	}
	l.least.Resources, l.least.time = l.least.Min(d.Resources), min(l.least.time, d.time)
	s.Postpone(f, sp)
}

func (s *Grid) recheckParked() { s.unchecked = len(s.parked) }

// Unpark puts some of the lots that a pilot may now suit back in line, and reports whether others have yet to be looked at.
func (s *Grid) Unpark() (more bool) {
	for n := 0; n < checksPerCall && s.unchecked > 0; n++ {
		l := s.parked[0]
		s.parked[0], s.parked, s.unchecked = nil, s.parked[1:], s.unchecked-1
		switch t := l.task; {
		case l.outside == 0:
		case s.Now < t.rereadAt || !s.meets(l.feed.Class, l.least):
			s.parked = append(s.parked, l)
		default:
			t.rereadAt = s.Now + float64(l.outside/rereadRate)
			f := s.feed(t.Owner, feedKey{l.feed.Class, l.feed.priority, false})
			for _, sp := range l.spans {
				s.Postpone(f, sp)
			}
			l.spans = nil
			s.resize(l, -l.outside)
		}
	}
	return s.unchecked > 0
}
