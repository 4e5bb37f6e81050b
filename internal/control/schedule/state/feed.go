package state

import (
	"container/heap"
	"math/bits"

	"example.org/tess/internal/control/schedule/spec"
)

// A feed is one user's jobs of one class and priority. Those outside the window cost only their spans.
type feed struct {
	User      *User
	Class     *Class
	backlogs  backlogs
	work      unread // of those
	counted   unread // in Grid.outside
	runnable  bool   // it is counted in Grid.runnable
	Windowed  int
	overfills float64 // as it counts in Grid.Feeds
	Inputs    int     // of those in the window
	pos       int     // in Grid.Feeds, or -1
}

type feedKey struct {
	class    *Class
	priority int
}

// Each class costs time at every match. Past exactFeeds of one user's, classes go by the first
// coarseBits of their memory. A job still takes, and is checked for, all that it asks.
const (
	exactFeeds = 256
	coarseBits = 5
)

// Feed returns the feed for those of t's jobs that have some needs, and makes it if it is new.
func (s *Grid) Feed(t *Task, n spec.Needs) *feed {
	u := t.Owner
	if len(u.feeds) >= exactFeeds && u.feeds[feedKey{s.classes[keyOf(n)], t.Priority}] == nil {
		n.Memory = s.coarse(n.Memory)
	}
	c := s.class(n)
	f := u.feeds[feedKey{c, t.Priority}]
	if f == nil {
		f = &feed{User: u, Class: c, pos: -1}
		u.feeds[feedKey{c, t.Priority}] = f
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

// Refeed moves a job in the window out of a feed that it has shared, if a pilot has come since that fits the feed and not the job.
// It would take the feed's reserve from those that do fit.
func (s *Grid) Refeed(j *Job) {
	c := j.Feed.Class
	if j.Need.Memory <= c.Slot.Memory || !c.AnyShape(nil, func(sh *Shape) bool { return sh.Slot.Memory < j.Need.Memory }) {
		return
	}
	s.CountInFeed(j, -1)
	j.Feed = s.Feed(j.Task, spec.Needs{Resources: j.Need.Resources, Tags: c.Tags})
	s.CountInFeed(j, 1)
}

// CountInFeed counts a job that enters the window, or with a sign of -1 leaves it.
func (s *Grid) CountInFeed(j *Job, sign int) {
	j.Feed.Windowed += sign
	j.Feed.Inputs += sign * len(j.Inputs)
	s.Requeue(j.Feed)
}

// Overfills is the part by which f's next task may pass the window's limit.
func (f *feed) Overfills() float64 {
	switch f.backlogs[0].depth {
	case unseenDepth:
		return 0.25
	case longDepth:
		return 0.125
	case turnDepth:
		return 0.0625
	}
	return 0
}

// Pressing reports whether f has jobs that must enter the window even if it is full.
func (f *feed) Pressing() bool { return f.Presses(f.backlogs[0].task) }

// Presses reports whether a job of t in f must enter the window even if it is full.
func (f *feed) Presses(t *Task) bool {
	return f.Windowed < FeedFloor || f.Windowed < maxSmall && f.Inputs < maxSmall && t.Small()
}

// Requeue keeps f in the heap of feeds exactly when it has jobs to give that fit some pilot.
func (s *Grid) Requeue(f *feed) {
	open := len(f.backlogs) > 0 && len(f.Class.Shapes) > 0
	s.outside.add(-1, f.counted)
	f.counted = unread{}
	if open {
		f.counted = f.work
	}
	s.outside.add(1, f.counted)
	if runnable := len(f.Class.Shapes) > 0 && (open || f.Windowed > 0); runnable && !f.runnable {
		s.runnable, f.runnable = s.runnable+1, true
	} else if !runnable && f.runnable {
		s.runnable, f.runnable = s.runnable-1, false
	}
	if f.overfills = 0; open && s.brimming {
		f.overfills = f.Overfills()
	}
	switch {
	case open && f.pos < 0:
		heap.Push(&s.Feeds, f)
	case open:
		heap.Fix(&s.Feeds, f.pos)
	case f.pos >= 0:
		heap.Remove(&s.Feeds, f.pos)
	}
	if len(s.Feeds) == 0 {
		s.outside, s.brimming = unread{}, false
	}
}

// Brim takes word that the window is full. Until all feeds have been read, those that may overfill it then come first.
// They do not while it has room, or free slots would go to the users with most tasks.
func (s *Grid) Brim() {
	if !s.brimming {
		s.brimming = true
		for _, f := range s.Feeds {
			f.overfills = f.Overfills()
		}
		heap.Init(&s.Feeds)
	}
}

// Runnable reports whether any waiting job is of a class that fits a pilot.
func (s *Grid) Runnable() bool { return s.runnable > 0 }

type feedHeap []*feed

func (h feedHeap) Len() int { return len(h) }

func (h feedHeap) Less(a, b int) bool {
	if p, q := h[a].Pressing(), h[b].Pressing(); p != q {
		return p
	}
	if p, q := h[a].overfills, h[b].overfills; p != q {
		return p > q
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
