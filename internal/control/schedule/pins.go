package schedule

import "example.org/tess/internal/control/schedule/state"

// Pin keeps in a region the inputs of an attempt that is live in the log, but that no pilot which takes work is known to run:
// an earlier leader bound it, or its pilot has gone silent. That lasts until Unpin, whatever else becomes of the attempt.
func (s *Scheduler) Pin(region string, t Task, spec Job) {
	if s.pinned[spec.ID] == nil {
		s.pinned[spec.ID] = s.boundJob(t, spec, func(j *state.Job) {
			j.RanIn = s.state.Region(region)
			s.stager.Pin(j, j.RanIn)
		})
	}
}

// Unpin undoes Pin, if it was called.
func (s *Scheduler) Unpin(id AttemptID) {
	if j := s.pinned[id]; j != nil {
		delete(s.pinned, id)
		s.stager.Unpin(j, j.RanIn)
	}
}

// Repin judges again which of the attempts in a region are too large to pin for. Call it once all the region's caches
// have told their sizes: a new leader may have heard of the attempts first.
func (s *Scheduler) Repin(region string) {
	r := s.state.Region(region)
	repin := func(j *state.Job) {
		if j.RanIn == r {
			s.stager.Repin(j, r)
		}
	}
	for _, run := range s.runs {
		repin(run.Job)
	}
	for _, j := range s.pinned {
		repin(j)
	}
}

// Pins reports whether an attempt's inputs have been seen to, by its running or by Pin.
func (s *Scheduler) Pins(id AttemptID) bool {
	r := s.runs[id]
	return r != nil && r.Job.RanIn != nil || s.pinned[id] != nil
}

// MustKeep reports whether a declared cache must keep a file, whatever rank it has been told so far:
// an attempt in its region reads it, or it was sent for and has yet to be heard of and ranked.
func (s *Scheduler) MustKeep(cacheName string, id uint64) bool {
	c, f := s.state.Caches[cacheName], s.state.Files[id]
	if c == nil || f == nil {
		return false
	}
	least := f.Find(c.Region).Least()
	return least == Pinned || least == NeededSoon && c.Files[id] == nil
}
