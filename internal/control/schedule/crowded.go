package schedule

import "cmp"

// When a region's caches are full of what jobs need, its link must wait or evict some of that. Waiting costs time, and
// evicting costs refetches, so a frugal region (frugal.go) waits much longer.

// sacred returns the lowest rank that r may not evict now, even to complete a job.
func (p *planner) sacred(r *region, express bool) Rank {
	hungry, frugal := r.capacity > float64(r.busy), p.frugal(r)
	waited := (p.now - r.unblocked) / p.length
	if frugal {
		waited -= patienceRuns
	}
	switch {
	case hungry && waited > blockedRuns, express && !frugal:
		return Pinned
	case r.capacity > float64(r.busy+r.homedCores) && waited >= 0, r.busy == 0 && r.flying == 0 && (r.cores > 0 || r.homedCores == 0):
		return NeededSoon
	}
	return p.spared(r)
}

// spared is the lowest rank that r's link keeps clear of as a matter of course.
func (p *planner) spared(r *region) Rank {
	if !p.frugal(r) && (r.level-p.length/2 < lowWork*p.length || p.strain > strainAt) {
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
		cost := float64(j.spots[r.index].lack)
		if j.home != nil {
			cost += float64(r.space)
		}
		if cost < least && p.completes(r, j) {
			best, least = j, cost
		}
	}
	return best
}

// completes reports whether r may make j ready by ordering what it lacks.
func (p *planner) completes(r *region, j *job) bool {
	sp := j.spots[r.index]
	return sp.lack > 0 && j.thin == nil && p.fits(j, r) && !sp.overflows && !sp.barred
}
