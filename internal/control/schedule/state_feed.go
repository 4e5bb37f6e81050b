package schedule

import (
	"container/heap"
	"slices"
)

// A feed is one user's jobs of one class. Those outside the window cost only their spans.
type feed struct {
	user     *user
	class    *class
	spans    []span
	outside  int
	counted  int // in Scheduler.outside
	windowed int
	pos      int // in Scheduler.feeds, or -1
}

type span struct {
	task     *task
	from, to uint32
}

func (s *grid) feed(u *user, n Needs) *feed {
	c := s.class(n.Cores, n.Memory, n.Tags)
	f := u.feeds[c]
	if f == nil {
		f = &feed{user: u, class: c, pos: -1}
		u.feeds[c] = f
		c.feeds = append(c.feeds, f)
	}
	return f
}

// postpone leaves jobs outside the window until f's turn comes.
func (s *grid) postpone(f *feed, sp span) {
	if !slices.Contains(sp.task.feeds, f) {
		sp.task.feeds = append(sp.task.feeds, f)
	}
	switch last := len(f.spans) - 1; {
	case last >= 0 && f.spans[last].task == sp.task && f.spans[last].to == sp.from:
		f.spans[last].to = sp.to
	case sp.task.small():
		at := slices.IndexFunc(f.spans, func(o span) bool { return !o.task.small() })
		if at < 0 {
			at = len(f.spans)
		}
		f.spans = slices.Insert(f.spans, at, sp)
	default:
		f.spans = append(f.spans, sp)
	}
	f.outside += int(sp.to - sp.from)
	s.requeue(f)
}

// pressing reports whether f has jobs that must enter the window even if it is full.
func (f *feed) pressing() bool {
	return f.windowed < feedFloor || f.windowed < maxSmall && f.spans[0].task.small()
}

// requeue keeps f in the heap of feeds exactly when it has jobs to give that fit some pilot.
func (s *grid) requeue(f *feed) {
	open := len(f.spans) > 0 && len(f.class.shapes) > 0
	s.outside -= f.counted
	f.counted = 0
	if open {
		f.counted = f.outside
	}
	s.outside += f.counted
	switch {
	case open && f.pos < 0:
		heap.Push(&s.feeds, f)
	case open:
		heap.Fix(&s.feeds, f.pos)
	case f.pos >= 0:
		heap.Remove(&s.feeds, f.pos)
	}
}

type feedHeap []*feed

func (h feedHeap) Len() int { return len(h) }

func (h feedHeap) Less(a, b int) bool {
	if p, q := h[a].pressing(), h[b].pressing(); p != q {
		return p
	}
	return h[a].windowed < h[b].windowed
}

func (h feedHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].pos, h[b].pos = a, b
}

func (h *feedHeap) Push(x any) {
	f := x.(*feed)
	f.pos = len(*h)
	*h = append(*h, f)
}

func (h *feedHeap) Pop() any {
	f := (*h)[len(*h)-1]
	*h, f.pos = (*h)[:len(*h)-1], -1
	return f
}

// Even a full window takes feedFloor jobs of each user and class, so no user hides another's work, and up to maxSmall of small tasks.
const (
	feedFloor = 8
	maxSmall  = 100_000
)
