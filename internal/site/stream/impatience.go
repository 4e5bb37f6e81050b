package stream

import (
	"maps"
	"slices"
	"time"
)

// A deadline need not be the reader's own. In `cat FILE | timeout 2 sum` the reader takes all that it has asked for, and finds
// nobody to give it to. So a run is spoilt too if any of its processes is ended, or loses its reader, during a stall or just after.
type impatience struct {
	count   func() int // see Session.Impatience
	counted int
	looked  time.Time
	stalled time.Time // the end of the last response that was
}

func (i *impatience) begin(count func() int) {
	if i.count, i.looked = count, time.Now(); count != nil {
		i.counted = count()
	}
}

// noteImpatience needs r.mu.
func (r *run) noteImpatience() {
	i := &r.impatience
	before, since := i.counted, i.looked
	if i.begin(i.count); i.counted == before {
		return
	}
	if since.Sub(i.stalled) < readTime || slices.ContainsFunc(slices.Collect(maps.Keys(r.open)), (*response).stalled) {
		r.spoil()
	}
}

// stalled is late, but not for a cache that is only slow, which a next run would find no quicker. It needs run.mu.
func (r *response) stalled() bool {
	w, long := r.soFar(), patience+r.run.slack
	return w.longest >= long || w.missed && w.waited >= long || r.run.pausedSince(r.began.Add(-patience))
}
