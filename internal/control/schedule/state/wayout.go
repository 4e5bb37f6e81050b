package state

import (
	"slices"

	"example.org/tess/internal/control/schedule/balance"
)

// homes are where a task's jobs that run in pieces gather their parts: each in the region of its first piece. The whole output leaves from there.
type homes struct {
	byJob    map[uint32]*Region
	byRegion []int
	running  int
}

// noteHome takes a unit that starts in r.
func (s *Grid) noteHome(j *Job, r *Region) {
	h := &j.Task.homes
	if j.Task.Outputs.Size() == 0 && h.byJob[j.ID.Job] == nil {
		j.Task.blind = grown(j.Task.blind, r)
		j.Task.blind[r.Index]++
	}
	switch home := h.byJob[j.ID.Job]; {
	case home != nil && !j.IsPiece():
		h.byRegion[home.Index]--
		delete(h.byJob, j.ID.Job)
	case home == nil && j.IsPiece():
		if h.byJob == nil {
			h.byJob, s.cut = map[uint32]*Region{}, append(s.cut, j.Task)
		}
		h.byRegion = grown(h.byRegion, r)
		h.byJob[j.ID.Job] = r
		h.byRegion[r.Index]++
	}
}

func grown(byRegion []int, r *Region) []int {
	return append(byRegion, make([]int, max(r.Index+1-len(byRegion), 0))...)
}

// reviewHomes adds up afresh the outputs that each region will merge, since their sizes are still being learned.
func (s *Grid) reviewHomes() {
	for _, r := range s.Regions {
		r.merges = [balance.Flows]float64{}
	}
	s.cut = slices.DeleteFunc(s.cut, func(t *Task) bool {
		if len(t.Waiting)+t.homes.running == 0 {
			t.homes = homes{}
		}
		for i, n := range t.homes.byRegion {
			s.Regions[i].owe(t, float64(n)*s.outputOf(t))
		}
		return t.homes.byJob == nil
	})
}

func (r *Region) owe(t *Task, bytes float64) {
	if r.merges[balance.Written] += bytes; t.Delivered {
		r.merges[balance.Delivered] += bytes
	}
}

// drainTime is how soon the output of j, if it ran in r, would have left. It is 0 if that is too small to matter, or need not leave.
func (s *Grid) drainTime(j *Job, r, home *Region, bytes float64) float64 {
	out := s.wayOut(r)
	if r == home || out.rate == 0 || home == nil && out.flow == balance.Delivered && !j.Task.Delivered || bytes*out.cores < out.rate*j.Work()*0.5 {
		return 0
	}
	return out.wait() + bytes/out.rate
}

// JudgeWaysOut keeps j, which waits, out of the regions that its output would leave after all the other work is done, if another
// could fetch its inputs and send its output in two thirds of the time. It reports whether those regions have changed.
func (s *Grid) JudgeWaysOut(j *Job) (changed bool) {
	bytes := s.outputOf(j.Task)
	if !j.Merge() {
		bytes *= float64(j.Share)
	}
	unknown := j.Task.Outputs.Size() == 0 && !j.IsPiece()
	if !j.choked && (s.thinnest[balance.Written] == 0 || bytes < s.thinnest[balance.Written]*j.Work()*0.5) || !s.Planned() {
		return false
	}
	home, soonest := j.Task.homes.byJob[j.ID.Job], Never
	if j.Merge() {
		home = j.Resume
	}
	s.drains = s.drains[:0]
	for i, r := range s.Regions {
		stake := bytes
		if unknown && r.outLimit*s.Capacity < s.rate*r.Capacity()/2 { // its task may be one of the few that write most
			j.Task.blind = grown(j.Task.blind, r)
			stake *= 3 * (1 + float64(j.Task.blind[i]))
		}
		s.drains = append(s.drains, s.drainTime(j, r, home, stake))
		if sp := &j.Spots[i]; r.Cores > 0 && (sp.Lack == 0 || len(r.Caches) > 0 && !sp.Barred && len(r.Stalled) == 0) && s.hasPilotFor(j, r) {
			soonest = min(soonest, s.drains[i]+float64(sp.Lack)/r.Rate())
		}
	}
	j.choked = false
	for i, drain := range s.drains {
		late := 0.5 * s.Remaining()
		if !s.Regions[i].Keeps { // it would be lost with its machine
			late = min(late, 2*s.Length)
		}
		late = max(late, 0.5*s.Length, 1.5*soonest)
		// The other region may never get its inputs, so one that has waited long takes a way out that stands idle.
		sp, choked := &j.Spots[i], drain > late && (s.Now-j.Entered < s.Overdue()+drain || s.wayOut(s.Regions[i]).wait() > drain/2)
		changed, sp.Choked, j.choked = changed || sp.Choked != choked, choked, j.choked || choked
	}
	return changed
}
