package staging

import (
	"cmp"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// When a region's caches are full of what jobs need, its link must wait or evict some of that. Waiting costs time, and
// evicting costs refetches, so a frugal region waits much longer.

// protected is the lowest rank that r's link keeps clear of as a matter of course.
func (p *Stager) protected(r *state.Region) spec.Rank {
	if !p.frugal(r) && (r.Queued() < p.Length || p.Plan.Fetching > 0.9*p.Plan.Horizon) {
		return spec.NeededSoon
	}
	return spec.Wanted
}

// untouchable returns the lowest rank that r may not evict now, even to complete a job.
func (p *Stager) untouchable(r *state.Region, express bool) spec.Rank {
	frugal, waited := p.frugal(r), (p.Now-r.Unblocked)/p.Length
	if frugal {
		waited -= p.Weights.Blocked
	}
	switch {
	case r.Capacity() > float64(r.Busy) && waited > 2, express && !frugal: // then the jobs that are ready are not being started
		return spec.Pinned
	case r.Capacity() > float64(r.Busy+r.HomedCores) && waited >= 0, r.Busy == 0 && r.Ordered == 0 && (r.Cores > 0 || r.HomedCores == 0):
		return spec.NeededSoon
	}
	return p.protected(r)
}

// force orders all that r lacks for j at once, if it can evict enough. File by file, each could push out the last.
func (p *Stager) force(j *state.Job, r *state.Region) (ordered bool) {
	if !p.roomFor(r, loadOf(j, 1), p.untouchable(r, j.Express)) {
		return false
	}
	for _, in := range j.Inputs {
		if f, want := in.File, j.Columns.Want(); f.Lacks(r, j.Columns) {
			p.order(f, want, r, cmp.Or(p.supplier(f, want, r, r.Marginal), p.listing(f, want)))
			ordered = true
		} else {
			p.promote(f, r, spec.NeededSoon)
		}
	}
	return ordered
}

// closest returns the reader of f that r could complete most cheaply. Those with no home come first.
func (p *Stager) closest(f *state.File, r *state.Region) (best *state.Job) {
	least := state.Never
	for i := 0; i < len(f.Readers); i += f.Sample() {
		j := f.Readers[i].Job
		cost := float64(j.Spots[r.Index].Lack)
		if j.Home != nil {
			cost += float64(r.Space)
		}
		if cost < least && p.mayStage(j, r) && nextLacking(j, r) >= 0 {
			best, least = j, cost
		}
	}
	return best
}
