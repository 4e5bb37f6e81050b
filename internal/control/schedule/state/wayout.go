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

// matters reports whether an output would take over half of what a pipe carries for j's cores meanwhile, or in two typical jobs' time.
func (s *Grid) matters(j *Job, bytes, perCore float64) bool {
	return perCore > 0 && bytes > perCore*min(j.Work(), 2*s.Length)/2
}

// wariness is how many times the usual size an output is feared to have, until one of its task has been seen.
const wariness = 4

// feared is the output that j is judged by, if it is expected to have so many bytes. A leader that has seen none does not take them to be empty.
func (s *Grid) feared(j *Job, bytes float64) float64 {
	const unseen = 0.01 // of what it reads, as if four tasks had shown that
	if t := j.Task; t.Outputs.Size() == 0 {
		return max(bytes, float64(j.Share)*unseen*t.reads*t.reads/(t.reads+s.read/4+1))
	}
	return bytes
}

// drainTime is how soon after its end the output of j, if it ran in r, would have left. It is 0 if that is too small to matter, or need not leave.
func (s *Grid) drainTime(j *Job, r, home *Region, bytes float64) float64 {
	out, t := s.wayOut(r), j.Task
	if thin := out.rate*s.Capacity < s.rate*out.cores/2; thin && home == nil && t.Outputs.Size() == 0 {
		t.blind = grown(t.blind, r) // they would all prove large together
		bytes = s.feared(j, bytes) * wariness * float64(1+t.blind[r.Index])
	}
	stays := r == home || home == nil && out.flow == balance.Delivered && !t.Delivered
	if stays || !s.matters(j, bytes, out.rate/max(out.cores, 1)) {
		return 0
	}
	return max(out.wait()-min(float64(j.Whole), s.grace()), 0) + 2*bytes/out.rate // sizes vary, and a reclaim has it sent again
}

// JudgeWaysOut keeps j, which waits, out of the regions that its output would leave late, if it would do half as well again elsewhere.
// It reports whether those regions have changed.
func (s *Grid) JudgeWaysOut(j *Job) (changed bool) {
	bytes := s.outputOf(j.Task)
	if !j.Merge() {
		bytes *= float64(j.Share)
	}
	if !j.choked && !s.matters(j, s.feared(j, bytes), s.thinnest[balance.Written]) || !s.Planned() {
		return false
	}
	home := j.Task.homes.byJob[j.ID.Job]
	if j.Merge() {
		home = j.Resume
	}
	s.drains = s.drains[:0]
	for _, r := range s.Regions {
		s.drains = append(s.drains, s.drainTime(j, r, home, bytes))
	}
	if !j.choked && slices.Max(s.drains) <= s.grace()/2 {
		return false
	}
	j.choked = false
	for _, keeps := range []bool{false, true} { // so that no region leaves j to one that has left it
		late, soonest := (s.Remaining()-float64(j.Length))/2, s.elsewhere(j, keeps)
		if !keeps { // it would be lost with its machine
			late = min(late, s.Length)
		}
		for i, r := range s.Regions {
			if drain := s.drains[i]; r.Keeps == keeps {
				// The other region may never get its inputs, so one that has waited long takes a way out that stands idle.
				choked := drain > max(late, s.grace()/2, 1.5*soonest, 2*slowUpload) && (s.Now-j.Entered < s.Overdue()+drain || s.wayOut(r).wait() > drain/2)
				changed, j.Spots[i].Choked, j.choked = changed || j.Spots[i].Choked != choked, choked, j.choked || choked
			}
		}
	}
	return changed
}

// elsewhere is how soon the best region could fetch j's inputs, and commit its output or, if that is to be sent, send it.
// All the jobs that move look for the same short queue, so none can count on much less than the average.
func (s *Grid) elsewhere(j *Job, sent bool) float64 {
	const luck = 0.8
	soonest, queued, rate := Never, 0.0, 0.0
	for i, r := range s.Regions {
		sp, drain := &j.Spots[i], s.drains[i]
		if r.Cores == 0 || sp.Lack > 0 && sp.Barred || sent && !r.Keeps && sp.Choked || !s.HasPilotFor(j, r) {
			continue
		} else if r.Keeps && !sent {
			drain = 0
		}
		soonest, queued, rate = min(soonest, float64(sp.Lack)/r.Rate()+drain), queued+drain*r.Top(), rate+r.Top()
	}
	return max(soonest, luck*queued/(rate+1))
}

// grace is a typical job's time, or less as the queue nears its end.
func (s *Grid) grace() float64 { return min(s.Length, max(s.Remaining(), s.Length/4)) }
