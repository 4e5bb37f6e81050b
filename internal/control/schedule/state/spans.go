package state

import (
	"cmp"
	"container/heap"
	"slices"
)

// A Span is some consecutive jobs of a task.
type Span struct {
	Task     *Task
	From, To uint32
}

// A backlog is the jobs of one task in one feed that are outside the window.
type backlog struct {
	task   *Task
	feed   *feed
	spans  []Span // in the order of their arrival
	jobs   int
	each   float64 // the core-seconds that one is expected to take; 0 is unknown
	depth  int
	serial uint64
	pos    int // in its feed
}

// unread is the work of jobs outside the window: core-seconds, and jobs of whose tasks none has been seen.
type unread struct{ seconds, jobs float64 }

func (u *unread) add(sign float64, o unread) {
	u.seconds, u.jobs = u.seconds+sign*o.seconds, u.jobs+sign*o.jobs
}

func (u unread) total(typical float64) float64 { return max(u.seconds, 0) + u.jobs*typical }

func (b *backlog) work() unread {
	if b.each == 0 {
		return unread{jobs: float64(b.jobs)}
	}
	return unread{seconds: float64(b.jobs) * b.each}
}

// backlogs are a feed's, in a heap. Small tasks come first, and then those with least in the window. So the planner sees
// some of every task, however deep the queue, and one that it runs early gets the places that its jobs leave.
type backlogs []*backlog

func (h backlogs) Len() int { return len(h) }

func (h backlogs) Less(a, b int) bool {
	return cmp.Or(cmp.Compare(h[a].depth, h[b].depth), cmp.Compare(h[a].serial, h[b].serial)) < 0
}

func (h backlogs) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].pos, h[b].pos = a, b
}

func (h *backlogs) Push(x any) {
	b := x.(*backlog)
	b.pos, *h = len(*h), append(*h, b)
}

func (h *backlogs) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// The depths of tasks that are read first. That of any other grows with its jobs in the window.
const (
	smallDepth  = iota
	unseenDepth // too few are there to judge it by
	longDepth   // they must soon start
	turnDepth   // it is in turn
)

func (s *Grid) depth(t *Task) int {
	switch {
	case t.Small():
		return smallDepth
	case len(t.Waiting) < FeedFloor:
		return unseenDepth
	case s.Pressure(t.Waiting[0]) > s.Weights.Critical/2, t.Soon():
		return longDepth
	case s.InTurn(t):
		return turnDepth
	}
	return turnDepth + len(t.Waiting)/FeedFloor
}

// Postpone leaves jobs outside the window until f's turn comes.
func (s *Grid) Postpone(f *feed, sp Span) {
	t := sp.Task
	at := slices.IndexFunc(t.backlogs, func(b *backlog) bool { return b.feed == f })
	if at < 0 {
		s.Serial++
		at, t.backlogs = len(t.backlogs), append(t.backlogs, &backlog{task: t, feed: f, depth: s.depth(t), serial: s.Serial})
		heap.Push(&f.backlogs, t.backlogs[at])
	}
	b := t.backlogs[at]
	if last := len(b.spans) - 1; last >= 0 && b.spans[last].To == sp.From {
		b.spans[last].To = sp.To
	} else {
		b.spans = append(b.spans, sp)
	}
	s.resize(b, int(sp.To-sp.From), b.each)
}

// Next takes up to n jobs off the front of f, which must have some.
func (s *Grid) Next(f *feed, n uint32) Span {
	b := f.backlogs[0]
	first := &b.spans[0]
	taken := Span{b.task, first.From, first.From + min(n, first.To-first.From)}
	if first.From = taken.To; first.From == first.To {
		b.spans = b.spans[1:]
	}
	s.resize(b, -int(taken.To-taken.From), b.each)
	return taken
}

// DropSpans forgets the jobs of t that are outside the window.
func (s *Grid) DropSpans(t *Task) {
	for _, b := range slices.Backward(t.backlogs) {
		b.spans = nil
		s.resize(b, -b.jobs, b.each)
	}
}

// LacksMachines reports whether some of t's jobs outside the window are of a class that no machine has.
func (t *Task) LacksMachines() bool {
	return slices.ContainsFunc(t.backlogs, func(b *backlog) bool { return len(b.feed.Class.Shapes) == 0 })
}

// Rewindow takes word that t's jobs in the window have changed. They stand for those outside.
func (s *Grid) Rewindow(t *Task) {
	for _, b := range t.backlogs {
		each := b.each
		if len(t.Waiting) > 0 {
			each = float64(t.Waiting[0].Whole) * float64(b.feed.Class.Slot.Cores)
		}
		if depth := s.depth(t); depth != b.depth || each != b.each {
			b.depth = depth
			heap.Fix(&b.feed.backlogs, b.pos)
			s.resize(b, 0, each)
		}
	}
}

// resize counts so many more jobs in b, and drops it if it has no spans left.
func (s *Grid) resize(b *backlog, more int, each float64) {
	f, t := b.feed, b.task
	f.work.add(-1, b.work())
	b.jobs, b.each, t.Outside = b.jobs+more, each, t.Outside+more
	f.work.add(1, b.work())
	if len(b.spans) == 0 {
		heap.Remove(&f.backlogs, b.pos)
		t.backlogs = Without(t.backlogs, b)
	}
	s.Requeue(f)
}
