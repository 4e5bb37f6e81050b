package dispatch

import (
	"runtime"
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
	// fewPerTurn is how many renewals a turn takes if it has little else to do, since a match takes three turns, or if slots wait.
	fewPerTurn = 128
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
	renewals := 2 * (r.reconcileSome(answerable, pilotsPerTurn) + r.reconcileSome(urgent, pilotsPerTurn))
	switch inherited := len(r.due[routine]) > 0 && !r.due[routine][0].enrolled; {
	case len(r.due[urgent]) > 0, inherited && r.lastBound >= crowd:
		renewals = 0
	case inherited: // the scheduler has yet to hear of their jobs
		renewals = pilotsPerTurn
	}
	r.reconcileSome(routine, min(max(renewals, fewPerTurn), pilotsPerTurn))
}

// reconcileSome takes up to so many pilots of one urgency, and returns how many there were.
func (r *reconciler) reconcileSome(u urgency, most int) int {
	n := min(most, len(r.due[u]))
	pilots := r.due[u][:n]
	r.due[u] = r.due[u][n:]
	prefetch(pilots)
	r.readInherited(pilots)
	for _, p := range pilots {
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
	return n
}

// prefetch brings what reconciling reads into the CPU's caches. In so short a loop the misses of several pilots overlap.
func prefetch(pilots []*pilot) {
	var sum uint64
	for _, p := range pilots {
		req := p.request
		sum += uint64(p.cores) + p.health.ID + uint64(len(req.GetLessons())+len(req.GetPeeked())+len(req.GetMachine().GetVersion()))
		for _, h := range req.GetHeld() {
			sum += h.GetId().GetTask() + uint64(h.GetUsage().GetNextStep()) + uint64(h.GetUsage().GetReadBytes())
		}
		for _, a := range p.attempts {
			sum += a.id.Task + uint64(len(a.stall.Sites)) + uint64(a.phase) + uint64(len(a.usage.GetUnsaved()))
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchLeases does the same for what a look at their leases reads.
func prefetchLeases(pilots []*pilot) {
	var sum uint64
	for _, p := range pilots {
		sum += uint64(p.cores) + uint64(len(p.region))
		if p.health.RestsAt(0) {
			sum++
		}
	}
	runtime.KeepAlive(sum)
}
