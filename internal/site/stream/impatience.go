package stream

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/tess/internal/site/trace"
)

// A deadline need not be the reader's own. In `cat FILE | timeout 2 sum` the reader takes all that it has asked for, and finds
// nobody to give it to. So a run is spoilt too if a signal ends any of its processes during a stall or just after. So it is if one then
// loses its reader, and some process had exited during the wait. A reader that leaves only once it has its bytes is like head.
type impatience struct {
	count   func() [trace.Kinds]int // see Session.Events
	counted [trace.Kinds]int
	looked  time.Time
	stalled time.Time // the end of the last response that was
	left    time.Time // when a response last waited during which a process had exited

	timedOut time.Time          // when a process last said that it had
	dropped  time.Time          // when a response was last left that nothing had held up
	last     *response          // that one
	cut      map[*response]bool // those that were left at a timeout, and have not been read again
}

func (i *impatience) begin(count func() [trace.Kinds]int) {
	if i.count, i.looked = count, time.Now(); count != nil {
		i.counted = count()
	}
}

// noteImpatience needs r.mu.
func (r *run) noteImpatience() {
	i := &r.impatience
	before, since := i.counted, i.looked
	i.begin(i.count)
	came := func(e trace.Event) bool { return i.counted[e] != before[e] }
	if came(trace.TimedOut) {
		i.timedOut = i.looked
	}
	if i.last != nil && i.timedOut.Sub(i.dropped).Abs() < readTime { // so it has not left as head does, with enough
		i.cut[i.last], i.last = true, nil
	}
	for resp := range r.open {
		if !resp.waiting.IsZero() && (resp.outwaited || came(trace.Exited) && resp.waiting.Before(since)) {
			resp.outwaited, i.left = true, i.looked
		}
	}
	if !came(trace.Ended) && (!came(trace.Unread) || since.Sub(i.left) >= readTime) {
		return
	}
	if since.Sub(i.stalled) < readTime || slices.ContainsFunc(slices.Collect(maps.Keys(r.open)), (*response).stalled) {
		r.spoil()
	}
}

// readAgain follows a response that was taken. It makes up for one that was left if it repeats that, or resumes it and goes to the input's end.
// One that is made up for does the same for those that it has resumed.
func (i *impatience) readAgain(taken *response) {
	covers := func(left *response) bool {
		a := taken.asked
		return taken.bytes > 0 && a.input == left.asked.input && (a == left.asked || a.ranges == "" || strings.HasSuffix(a.ranges, "-") && left.resumedBy(a))
	}
	var covered []*response
	for left := range i.cut {
		if covers(left) {
			delete(i.cut, left)
			covered = append(covered, left)
		}
	}
	if i.last != nil && covers(i.last) {
		covered, i.last = append(covered, i.last), nil
	}
	for _, left := range covered {
		i.readAgain(left)
	}
}

// resumedBy reports whether a request starts where this response's reader may have stopped, or before. That is somewhere in what was sent.
// One for no more than the input's last few bytes is taken to be for a trailer.
func (r *response) resumedBy(a asked) bool {
	const trailer = 4096
	size := a.input.GetFile().GetSize()
	had, _ := parseRanges(cmp.Or(r.asked.ranges, "bytes=0-"), size)
	next, _ := parseRanges(a.ranges, size)
	if len(had) == 0 || len(next) == 0 {
		return false
	}
	reached := slices.MinFunc(had, func(a, b span) int { return cmp.Compare(a.start, b.start) }).start
	if len(had) == 1 {
		reached = max(reached, min(reached+r.bytes, size-trailer))
	}
	return next[len(next)-1].start <= reached
}

// ownFault is the error for a read that the program must not have left, and has. It needs r.mu.
func (r *run) ownFault() error {
	for resp := range r.impatience.cut {
		return resp.leftError()
	}
	return r.left
}

// endsWait comes before a wait's bytes are given, so that what has happened during it is told from what follows. It needs run.mu.
func (r *response) endsWait() {
	if !r.waiting.IsZero() && r.waiting.Before(r.run.impatience.looked) && time.Since(r.waiting) > tick {
		r.run.noteImpatience()
	}
}

// stalled is late, but not for a cache that is only slow, which a next run would find no quicker. It needs run.mu.
func (r *response) stalled() bool {
	w, long := r.soFar(), patience+r.run.slack
	return w.longest >= long || w.missed && w.waited >= long || r.run.pausedSince(r.began.Add(-patience))
}
