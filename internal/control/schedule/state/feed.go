package state

import (
	"container/heap"
	"math/bits"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
)

// A feed is one user's jobs of one class. Those outside the window cost only their spans.
type feed struct {
	User     *User
	Class    *Class
	Spans    []Span
	Outside  int
	counted  int // in Scheduler.outside
	Windowed int
	Inputs   int // of those in the window
	pos      int // in Scheduler.feeds, or -1
}

// A Span is some consecutive jobs of a task.
type Span struct {
	Task     *Task
	From, To uint32
}

// Each class costs time at every match. Past exactFeeds of one user's, classes go by the first
// coarseBits of their memory. A job still takes, and is checked for, all that it asks.
const (
	exactFeeds = 256
	coarseBits = 5
)

// Feed returns u's feed for some needs, and makes it if it is new.
func (s *Grid) Feed(u *User, n spec.Needs) *feed {
	if len(u.feeds) >= exactFeeds && u.feeds[s.classes[keyOf(n)]] == nil {
		n.Memory = s.coarse(n.Memory)
	}
	c := s.class(n)
	f := u.feeds[c]
	if f == nil {
		f = &feed{User: u, Class: c, pos: -1}
		u.feeds[c] = f
		c.feeds = append(c.feeds, f)
	}
	return f
}

// coarse rounds memory down, but never to what a pilot with too little for it has: jobs that fit nothing would fill the window.
func (s *Grid) coarse(memory int64) int64 {
	spare := max(bits.Len64(uint64(memory))-coarseBits, 0)
	rounded := memory >> spare << spare
	for _, r := range s.Regions {
		for _, sh := range r.shapes {
			if sh.Slot.Memory < memory {
				rounded = max(rounded, sh.Slot.Memory+1)
			}
		}
	}
	return rounded
}

// Postpone leaves jobs outside the window until f's turn comes.
func (s *Grid) Postpone(f *feed, sp Span) {
	if !slices.Contains(sp.Task.Feeds, f) {
		sp.Task.Feeds = append(sp.Task.Feeds, f)
	}
	switch last := len(f.Spans) - 1; {
	case last >= 0 && f.Spans[last].Task == sp.Task && f.Spans[last].To == sp.From:
		f.Spans[last].To = sp.To
	case sp.Task.Small():
		at := slices.IndexFunc(f.Spans, func(o Span) bool { return !o.Task.Small() })
		if at < 0 {
			at = len(f.Spans)
		}
		f.Spans = slices.Insert(f.Spans, at, sp)
	default:
		f.Spans = append(f.Spans, sp)
	}
	f.Outside += int(sp.To - sp.From)
	sp.Task.Outside += int(sp.To - sp.From)
	s.Requeue(f)
}

// Pressing reports whether f has jobs that must enter the window even if it is full.
func (f *feed) Pressing() bool { return f.Presses(f.Spans[0].Task) }

// Presses reports whether a job of t in f must enter the window even if it is full.
func (f *feed) Presses(t *Task) bool {
	return f.Windowed < FeedFloor || f.Windowed < maxSmall && f.Inputs < maxSmall && t.Small()
}

// Requeue keeps f in the heap of feeds exactly when it has jobs to give that fit some pilot.
func (s *Grid) Requeue(f *feed) {
	open := len(f.Spans) > 0 && len(f.Class.Shapes) > 0
	s.outside -= f.counted
	f.counted = 0
	if open {
		f.counted = f.Outside
	}
	s.outside += f.counted
	switch {
	case open && f.pos < 0:
		heap.Push(&s.Feeds, f)
	case open:
		heap.Fix(&s.Feeds, f.pos)
	case f.pos >= 0:
		heap.Remove(&s.Feeds, f.pos)
	}
}

type feedHeap []*feed

func (h feedHeap) Len() int { return len(h) }

func (h feedHeap) Less(a, b int) bool {
	if p, q := h[a].Pressing(), h[b].Pressing(); p != q {
		return p
	}
	return h[a].Windowed < h[b].Windowed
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

// Even a full window takes feedFloor jobs of each user and class, so no user hides another's work, and those of small tasks up to maxSmall jobs or inputs.
const (
	FeedFloor = 8
	maxSmall  = 100_000
)
