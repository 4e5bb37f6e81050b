package logtail

import (
	"sync/atomic"
	"time"
)

const (
	// lateAfter is how long an acknowledgement may take without holding answers up.
	lateAfter = 100 * time.Millisecond
	// lagLooks is by how many looks the late ones must outnumber the rest, so that a hiccup moves no copy of the log.
	lagLooks = int(5 * time.Second / review)
)

// A lag tells whether a store is mostly behind the appends of one call.
type lag struct {
	acked atomic.Uint64 // the only field that the call's receiver uses

	waiting []time.Time
	passed  uint64 // the appends before those
	late    int
	lagging bool
}

func (l *lag) sent(at time.Time) { l.waiting = append(l.waiting, at) }

// look is called at each review, and reports whether lagging has changed.
func (l *lag) look(now time.Time) (changed bool) {
	for acked := l.acked.Load(); l.passed < acked && len(l.waiting) > 0; l.passed++ {
		l.waiting = l.waiting[1:]
	}
	if len(l.waiting) > 0 && now.Sub(l.waiting[0]) > lateAfter {
		l.late = min(l.late+1, lagLooks)
	} else {
		l.late = max(l.late-1, 0)
	}
	was := l.lagging
	l.lagging = l.late == lagLooks || was && l.late > 0
	return l.lagging != was
}

// lags notes what a store's lag has found.
func (o *office) lags(name string, lagging bool) {
	o.store(name).lagging = lagging
	o.choose()
}
