package staging

import (
	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// keep ranks each copy of f by what the queue will want of it. If f is stranded, it counts as so many files toward the sweep's sum.
func (p *Stager) keep(f *state.File, standsFor int) {
	copies := 0
	f.EachRegion(func(r *state.Region, held state.Blocks) {
		if held.Covers(nil) {
			copies++
		}
	})
	f.EachRegion(func(r *state.Region, held state.Blocks) {
		rank, stranded := spec.HeldElsewhere, false
		if copies == 0 || copies == 1 && held.Covers(nil) {
			rank = spec.Ordinary
		}
		if len(f.Readers) == 0 && dispensable(f, r) {
			rank = spec.ScannedOnce
		}
		for i := 0; i < len(f.Readers) && rank < spec.NeededSoon; i += f.Sample() {
			switch j := f.Readers[i].Job; {
			case j.Spots[r.Index].Yields:
				rank = max(rank, spec.Ordinary)
			case j.Home == r && !j.Spots[r.Index].Overflows, j.Due == r && j == r.Completing, j.Scattered && r == holder(f, j):
				rank = spec.NeededSoon
			case j.Spots[r.Index].Overflows && f.Size > r.Space/int64(2*len(r.Caches)):
			case j.Home == nil && j.Nearest == r:
				rank, stranded = max(rank, spec.Wanted), true
			case r == holder(f, j) && (j.Home == nil && (j.Nearest == nil || !f.HeldIn(j.Nearest, j.Columns)) || j.Home != nil && !f.HeldIn(j.Home, j.Columns)):
				rank = max(rank, spec.Wanted) // from here it can be copied
			case j.Home == nil, j.Spots[r.Index].Lack == 0, j.Nearest == r: // or each file of a second copy would push out the last
				rank = max(rank, spec.Ordinary)
			}
		}
		for _, st := range f.Stakes {
			if st.Region == r {
				rank = max(rank, st.Least())
			} else if st.Transfer != nil && st.Transfer.From.Region == r {
				rank = max(rank, spec.NeededSoon)
			}
		}
		if stranded {
			r.Stranded += int64(standsFor) * held.Bytes(f)
		}
		p.rank(f, r, rank)
	})
}

// holder returns the first region that has all that j reads of f, or nil.
func holder(f *state.File, j *state.Job) *state.Region {
	for _, h := range f.Held {
		if r := h.Cache.Region; h.Covers(j.Columns) || f.In(r).Covers(j.Columns) {
			return r
		}
	}
	return nil
}

// rank tells r's caches that hold f of its rank, if they do not know it.
func (p *Stager) rank(f *state.File, r *state.Region, rank spec.Rank) {
	for i := range f.Held {
		if h := &f.Held[i]; h.Cache.Region == r && h.Rank != rank {
			h.Count(f, -1)
			h.Rank = rank
			h.Count(f, 1)
			r.Orders.Ranks = append(r.Orders.Ranks, spec.Ranked{Cache: h.Cache.Name, File: f.ID, Rank: rank})
		}
	}
}

// promote raises f's rank in r, until it is next reviewed.
func (p *Stager) promote(f *state.File, r *state.Region, rank spec.Rank) {
	for _, h := range f.Held {
		if h.Cache.Region == r {
			rank = max(rank, h.Rank)
		}
	}
	p.rank(f, r, rank)
}
