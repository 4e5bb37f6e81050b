package schedule

import "cmp"

// When a region's caches are full of what jobs need, its link must wait or evict some of that. Waiting costs time, and
// evicting costs refetches, so a region waits the longer, the more of its allowance (ledger.go) it has spent.

// sacred returns the lowest rank that r may not evict now, even to complete a job.
func (p *planner) sacred(r *region, express bool) Rank {
	hungry := r.capacity > float64(r.busy)
	spent := ramp(r.ledger.spent(), thriftShare, allowance)
	waited := (p.now-r.unblocked)/p.length - patienceRuns*spent*spent
	switch {
	case hungry && waited > blockedRuns, express && r.ledger.thrifty():
		return Pinned
	case r.capacity > float64(r.busy+r.homedCores) && waited >= 0, r.busy == 0 && r.flying == 0 && (r.cores > 0 || r.homedCores == 0):
		return NeededSoon
	}
	return p.spared(r)
}

// spared is the lowest rank that r's link keeps clear of as a matter of course.
func (p *planner) spared(r *region) Rank {
	if r.ledger.thrifty() && (r.level-p.length/2 < lowWork*p.length || p.strain > strainAt) {
		return NeededSoon
	}
	return Wanted
}

// force orders all that r lacks for j at once, if it can evict enough. File by file, each could push out the last.
func (p *planner) force(j *job, r *region) bool {
	if j == nil || !p.roomFor(r, j.inputs, j.bytes, 1, p.sacred(r, j.express)) {
		return false
	}
	for _, in := range j.inputs {
		if f := in.file; f.lacks(r) {
			p.order(f, r, cmp.Or(p.supplier(f, r, r.marginal), p.shelf(f)))
		} else {
			p.promote(f, r, NeededSoon)
		}
	}
	return true
}

// closest returns the reader of f that r could complete most cheaply. Those with no home come first.
func (p *planner) closest(f *file, r *region) (best *job) {
	least := never
	for i := 0; i < len(f.readers); i += f.sample() {
		j := f.readers[i].job
		sp := j.spots[r.index]
		cost := float64(sp.lack)
		if j.home != nil {
			cost += float64(r.space)
		}
		if cost < least && sp.lack > 0 && j.thin == nil && p.fits(j, r) && !sp.overflows && !sp.barred {
			best, least = j, cost
		}
	}
	return best
}
