package store

import (
	"cmp"
	"time"
)

// A record says whether a store is fitful. One that answers only now and then would break off every survey, and get a new
// grace with each answer. So once that has gone on for a whole grace, it counts as away until a survey has ended without it.
// One that keeps starting again counts as away too, until it has stayed up for a grace.
type record struct {
	generation  string
	first, last time.Time // failures, of a run with no gap as long as a grace
	relapses    int
	starts      int
	answered    bool // the last greeting
	shunned     bool
}

// after takes a greeting's answer, which is empty if there was none, and whether the store has failed a count since the last.
func (r record) after(generation string, failedCount, surveyed bool, now time.Time, grace time.Duration) record {
	const fitful, crashing = 3, 5
	if now.Sub(r.last) > grace && (surveyed || !r.shunned || r.starts >= crashing) {
		r = record{generation: r.generation}
	}
	started := generation != "" && r.generation != "" && generation != r.generation
	if started {
		r.starts, r.relapses, r.answered = r.starts+1, 0, false
	}
	if generation == "" || failedCount || started {
		if r.last = now; r.first.IsZero() {
			r.first = now
		} else if r.answered {
			r.relapses++
		}
		r.shunned = (r.relapses >= fitful || r.starts >= crashing) && now.Sub(r.first) > grace
	}
	r.generation, r.answered = cmp.Or(generation, r.generation), generation != ""
	return r
}
