package dispatch

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/queue"
)

// Attempts that stay stuck on a troubled pilot become orphans, as a silent pilot's do: they are given up only when another pilot takes their jobs.

// hearTrouble takes what p says of its own health, and of how that holds up its attempts.
func (r *reconciler) hearTrouble(p *pilot) {
	trouble := p.request.GetTrouble()
	r.health.HearSlow(&p.health, slices.DeleteFunc(slices.Clone(p.request.GetFindsSlow()), func(name string) bool { return r.dir.Node(name) == nil }))
	for _, id := range r.health.Hear(&p.health, trouble) {
		for _, a := range r.pilots[id].attempts {
			if r.health.Reprieve(&a.stall) {
				r.withdrawOffer(a)
			}
		}
	}
	for _, h := range p.request.GetHeld() {
		a := r.own(p, h.GetId())
		if a == nil {
			continue
		}
		if a.resultBytes = h.GetResultBytes(); r.health.Stores.TooLarge(a.resultBytes) != "" {
			r.oversized[a] = true
		}
		if r.health.Overdue(&p.health, &a.stall, h.GetStuck()) {
			r.offerStuck(a, trouble)
		}
		// No other pilot has taken it, and this one cannot end it. One that is cut off from the stores can.
		if wait := r.settings.GetMaxWaitS(); a.stall.Offered == api.Trouble_TROUBLE_DISK && wait > 0 && r.now >= a.stall.Since+wait {
			r.giveUp(a)
		}
	}
}

// offerStuck brings the offer of a's job up to date: other sites may have committed, or its pilot's trouble may have changed.
func (r *reconciler) offerStuck(a *attempt, trouble api.Trouble) {
	sites, worth := r.whereToMove(a, trouble)
	if !worth {
		trouble = api.Trouble_TROUBLE_UNSPECIFIED
	}
	if trouble != a.stall.Offered || !slices.Equal(sites, a.stall.Sites) {
		r.withdrawOffer(a)
		a.stall.Offered, a.stall.Sites = trouble, sites
	}
	if worth {
		r.orphanAttempt(a)
	}
}

// whereToMove reports whether another pilot may do better, and at which sites, if not at all of them.
// Where all that the job may run on are cut off alike, it keeps its output.
func (r *reconciler) whereToMove(a *attempt, trouble api.Trouble) (sites []string, worth bool) {
	if trouble != api.Trouble_TROUBLE_STORES {
		return nil, true
	}
	j := r.job(a.id.JobID)
	if j == nil {
		return nil, false
	}
	piece := j.Piece(a.id.Piece, a.end)
	if may, anywhere := piece.Past().MayLeaveForStores(a.phase != api.Held_PHASE_FETCHING); anywhere || !may {
		return nil, may
	}
	sites = r.committedSince(piece, a.stall.Since)
	return sites, sites != nil
}

// committedSince returns the sites that have, of those at which a piece may run.
func (r *reconciler) committedSince(piece *queue.Piece, since float64) (sites []string) {
	for _, name := range r.health.CommittedSince(since) {
		if !slices.ContainsFunc(piece.Needs.GetTags(), func(tag string) bool {
			only := api.TagSites(tag)
			return only != nil && !slices.Contains(only, name)
		}) {
			sites = append(sites, name)
		}
	}
	return sites
}

// giveUp ends an orphan. One that was stuck is its machine's fault, so that its job keeps away from there.
func (r *reconciler) giveUp(a *attempt) {
	switch a.stall.Offered {
	case api.Trouble_TROUBLE_UNSPECIFIED:
		r.abortForSilence(a)
	case api.Trouble_TROUBLE_STORES:
		r.abort(a, api.Cause_CAUSE_NO_STORES, "its pilot "+health.Words(a.stall.Offered))
	default:
		r.abort(a, api.Cause_CAUSE_MACHINE, "its pilot "+health.Words(a.stall.Offered))
	}
}
