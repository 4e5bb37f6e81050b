package schedule

import (
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// SetKeeps says whether a region's outputs are committed on its own stores, and if so whether it has too few of those for every copy.
// Unless it spills them so, only deliveries take its way out.
func (s *Scheduler) SetKeeps(region string, keeps, spills bool) {
	if keeps || slices.ContainsFunc(s.state.Regions, func(r *state.Region) bool { return r.Name == region }) { // each known region costs memory for each job
		r := s.state.Region(region)
		r.Keeps, r.Spills = keeps, spills
	}
}

// SetServing says how many bytes a declared cache can send in a second; 0 is unknown.
func (s *Scheduler) SetServing(cacheName string, rate float64) {
	if c := s.state.Caches[cacheName]; c != nil {
		c.Region.SetServing(cacheName, rate)
	}
}

// ReadLimit returns what a region's caches, or if a site is named that one's pilots, are taken to deliver at most; 0 is no known limit.
func (s *Scheduler) ReadLimit(region, site string) float64 {
	for _, r := range s.state.Regions {
		if r.Name == region {
			return r.ReadLimit(site)
		}
	}
	return 0
}

// Storing says that an attempt's program has ended, and that its job's output, of so many bytes, is on its way to the stores.
func (s *Scheduler) Storing(id AttemptID, bytes int64) {
	if v := s.runs[id]; v != nil {
		s.Release(id)
		s.storing(v, bytes)
		s.freeDisk(v, bytes)
	}
}

// freeDisk gives back all of v's disk but its output's. One with steps or saves keeps those too, until it ends.
func (s *Scheduler) freeDisk(v *state.Run, output int64) {
	if j := v.Job; v.Freed == 0 && output > 0 && output < j.Need.Disk && j.All <= 1 && !j.Saves {
		v.Freed = j.Need.Disk - output
		v.Pilot.Free.Disk += v.Freed
		s.state.Refresh(v.Pilot)
	}
}

func (s *Scheduler) storing(v *state.Run, bytes int64) {
	if v.Output > 0 || bytes <= 0 || v.Job.IsPiece() {
		return
	}
	s.state.LearnOutput(v.Job.Task, bytes)
	s.state.Storing(v, bytes)
	if r := v.Job.RanIn; r != nil && !r.Keeps {
		s.state.Send(r, bytes)
	}
}

// settleOutput takes the end of v, with what it used if it finished.
func (s *Scheduler) settleOutput(v *state.Run, finished *Usage) {
	j := v.Job
	if finished != nil {
		s.state.Deliver(v, *finished)
		s.storing(v, finished.Output)
	}
	s.state.Stored(v, finished != nil && v.Output > 0)
	switch r := j.RanIn; {
	case r == nil:
	case finished == nil && !r.Keeps:
		s.state.Send(r, -v.Output)
	case finished == nil:
	case finished.Part > 0:
		j.Task.Outputs.LearnPiece(finished.Part, float64(j.Share))
		if finished.PartLeft {
			s.state.Send(r, finished.Part)
			s.stager.Uploaded(r, finished.Part)
		}
	case !r.Keeps:
		s.stager.Uploaded(r, v.Output)
	case j.Task.Delivered || r.Spills:
		s.state.Send(r, v.Output)
		s.stager.Uploaded(r, v.Output)
	}
}

// KeepsBlocks reports whether an attempt that is starting should leave the blocks that it streams on its machine, since other jobs wait to read them.
func (s *Scheduler) KeepsBlocks(id AttemptID) bool {
	v := s.runs[id]
	return v != nil && v.Job.Shared && v.Job.Task.Streams
}
