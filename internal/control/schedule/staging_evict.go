package schedule

import "cmp"

// When a region's caches are full of what jobs need, its link must wait or evict some of that. Waiting costs time, and
// evicting costs refetches, so a frugal region waits much longer.

// protected is the lowest rank that r's link keeps clear of as a matter of course.
func (p *stager) protected(r *region) Rank {
	if !p.frugal(r) && (r.queued() < p.length || p.plan.Fetching > 0.9*p.plan.Horizon) {
		return NeededSoon
	}
	return Wanted
}

// untouchable returns the lowest rank that r may not evict now, even to complete a job.
func (p *stager) untouchable(r *region, express bool) Rank {
	frugal, waited := p.frugal(r), (p.now-r.unblocked)/p.length
	if frugal {
		waited -= p.w.Blocked
	}
	switch {
	case r.capacity() > float64(r.busy) && waited > 2, express && !frugal: // then the jobs that are ready are not being started
		return Pinned
	case r.capacity() > float64(r.busy+r.homedCores) && waited >= 0, r.busy == 0 && r.ordered == 0 && (r.cores > 0 || r.homedCores == 0):
		return NeededSoon
	}
	return p.protected(r)
}

// force orders all that r lacks for j at once, if it can evict enough. File by file, each could push out the last.
func (p *stager) force(j *job, r *region) bool {
	if !p.roomFor(r, j.inputs, j.bytes, 1, p.untouchable(r, j.express)) {
		return false
	}
	for _, in := range j.inputs {
		if f := in.file; f.lacks(r) {
			p.order(f, r, cmp.Or(p.supplier(f, r, r.marginal), p.listing(f)))
		} else {
			p.promote(f, r, NeededSoon)
		}
	}
	return true
}

// closest returns the reader of f that r could complete most cheaply. Those with no home come first.
func (p *stager) closest(f *file, r *region) (best *job) {
	least := never
	for i := 0; i < len(f.readers); i += f.sample() {
		j := f.readers[i].job
		cost := float64(j.spots[r.index].lack)
		if j.home != nil {
			cost += float64(r.space)
		}
		if cost < least && p.mayStage(j, r) {
			best, least = j, cost
		}
	}
	return best
}
