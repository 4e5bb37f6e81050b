package state

// A Span is some consecutive jobs of a task.
type Span struct {
	Task     *Task
	From, To uint32
}

// A queuedSpan is a Span in a feed. Its task knows it too, so that neither adding one nor closing a task looks at other tasks'.
type queuedSpan struct {
	Span
	feed       *feed
	prev, next *queuedSpan
	inTask     int
}

// A spanList holds spans in the order of their arrival.
type spanList struct{ first, last *queuedSpan }

// listOf returns the list of f that is for t's spans.
func (f *feed) listOf(t *Task) *spanList {
	if t.Small() {
		return &f.small
	}
	return &f.large
}

// Postpone leaves jobs outside the window until f's turn comes.
func (s *Grid) Postpone(f *feed, sp Span) {
	t, l := sp.Task, f.listOf(sp.Task)
	if l.last != nil && l.last.Task == t && l.last.To == sp.From {
		l.last.To = sp.To
	} else {
		q := &queuedSpan{Span: sp, feed: f, prev: l.last, inTask: len(t.spans)}
		*l.after(l.last), l.last, t.spans = q, q, append(t.spans, q)
	}
	f.Outside += int(sp.To - sp.From)
	t.Outside += int(sp.To - sp.From)
	s.Requeue(f)
}

// Next takes up to n jobs off the front of f, which must have some.
func (s *Grid) Next(f *feed, n uint32) Span { return s.take(f.head(), n) }

// DropSpans forgets the jobs of t that are outside the window.
func (s *Grid) DropSpans(t *Task) {
	for len(t.spans) > 0 {
		q := t.spans[len(t.spans)-1]
		s.take(q, q.To-q.From)
	}
}

// take removes up to n jobs from the start of q, and q itself if that leaves none.
func (s *Grid) take(q *queuedSpan, n uint32) Span {
	f, t := q.feed, q.Task
	taken := Span{t, q.From, q.From + min(n, q.To-q.From)}
	q.From = taken.To
	if q.From == q.To {
		l := f.listOf(t)
		*l.after(q.prev), *l.before(q.next) = q.next, q.prev
		last := len(t.spans) - 1
		moved := t.spans[last]
		t.spans[q.inTask], moved.inTask = moved, q.inTask
		t.spans[last], t.spans = nil, t.spans[:last]
	}
	f.Outside -= int(taken.To - taken.From)
	t.Outside -= int(taken.To - taken.From)
	s.Requeue(f)
	return taken
}

// after returns the link that follows q, or that starts the list if q is nil.
func (l *spanList) after(q *queuedSpan) **queuedSpan {
	if q == nil {
		return &l.first
	}
	return &q.next
}

// before returns the link that goes back from q, or that ends the list if q is nil.
func (l *spanList) before(q *queuedSpan) **queuedSpan {
	if q == nil {
		return &l.last
	}
	return &q.prev
}
