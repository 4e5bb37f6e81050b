package dispatch

import (
	"time"
)

// An urgency orders the pilots that wait to be reconciled.
type urgency uint8

const (
	notDue     urgency = iota
	routine            // it only renews its lease, which hearing it has done already
	urgent             // it reports, or could take work
	answerable         // the log has news for it, which must not wait behind a backlog of others' reports
)

const (
	// pilotsPerTurn bounds a turn, for each urgency. After an election every pilot speaks at
	// once, and commits must not wait until all have been understood.
	pilotsPerTurn = 1000
	// fewPerTurn is how many renewals a turn takes before it matches, and then at a time.
	fewPerTurn = 128
	// mostForRenewals bounds the time for the others, since a match takes three turns.
	mostForRenewals = 8 * time.Millisecond
	// crowd is so many bindings in one turn that more slots are likely to wait.
	crowd = 400
)

func (r *reconciler) touch(p *pilot) { r.enqueue(p, answerable) }

func (r *reconciler) enqueue(p *pilot, u urgency) {
	if p.due < u && p.request != nil {
		p.due = u
		r.due[u] = append(r.due[u], p)
	}
}

func (r *reconciler) reconcileDue() {
	r.reconcileSome(answerable, pilotsPerTurn)
	r.deliver()
	r.reconcileSome(urgent, pilotsPerTurn)
	r.reconcileSome(routine, fewPerTurn)
	r.deliver() // what is ready does not wait for matching
}

// catchUp ends a turn. It gives the renewals that have piled up as long as the turn has taken so far, unless slots wait.
func (r *reconciler) catchUp(took time.Duration, crowded bool) {
	if crowded && len(r.due[routine]) > 0 && !r.due[routine][0].enrolled { // enrolling one takes as long as several renewals
		return
	}
	until := time.Now().Add(min(took, mostForRenewals))
	for len(r.due[routine]) > 0 && len(r.due[urgent])+len(r.due[answerable]) == 0 && time.Now().Before(until) {
		r.reconcileSome(routine, fewPerTurn)
		r.again() // to match and log what follows from them
	}
}

// reconcileSome takes up to so many pilots of one urgency.
func (r *reconciler) reconcileSome(u urgency, most int) {
	n := min(most, len(r.due[u]))
	pilots := r.due[u][:n]
	r.due[u] = r.due[u][n:]
	r.readForEnrolment(pilots)
	for _, p := range prefetched(pilots, r.fetch.requests) {
		if p.due == u {
			p.due = notDue
			r.reconcile(p)
			r.recount(p)
		}
	}
	clear(pilots)
	if len(r.due[u]) > 0 {
		r.again()
	}
}
