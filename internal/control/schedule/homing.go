package schedule

import (
	"container/heap"

	"example.org/tess/internal/control/schedule/state"
)

// homing is a job's wait for a slot in the region that holds its checkpoint or its parts. After it those may follow the job over a link.
type homing struct {
	job   *state.Job
	until float64
}

// homings is a heap, by when they end.
type homings []homing

func (h homings) Len() int           { return len(h) }
func (h homings) Less(a, b int) bool { return h[a].until < h[b].until }
func (h homings) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *homings) Push(x any)        { *h = append(*h, x.(homing)) }

func (h *homings) Pop() any {
	(*h)[len(*h)-1], *h = homing{}, (*h)[:len(*h)-1]
	return nil
}

func (s *Scheduler) startHoming(j *state.Job) {
	shuns := func() bool { return len(j.Avoid) > 0 && s.state.Newest(j, j.Resume) < s.state.Newest(j, nil) } // so no slot there would do
	j.Homing = j.Resume != nil && j.Class.FitsIn(j.Resume) && !shuns()
	if !j.Homing {
		return
	}
	h := homing{j, s.state.Now + s.state.Config.Lease/60}
	if j.Merge() || j.Share < 1 && s.state.Bulky(j) { // parts would have to cross the links
		h.until += max(s.state.Config.Lease, s.state.Length) / 4
	}
	heap.Push(&s.homing, h)
}

func (s *Scheduler) endHoming() {
	for len(s.homing) > 0 && s.homing[0].until <= s.state.Now {
		if j := s.homing[0].job; j.Homing {
			j.Homing = false
			s.matcher.Place(j)
		}
		heap.Pop(&s.homing)
	}
}
