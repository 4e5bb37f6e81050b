package schedule

import "cmp"

// keep ranks each copy of f by what the queue will want of it. If f is stranded, it counts as so many files toward the sweep's sum.
func (p *stager) keep(f *file, standsFor int) {
	var holder *region // the first that has it all
	copies := 0
	f.eachRegion(func(r *region, parts uint64) {
		if parts == Whole {
			copies, holder = copies+1, cmp.Or(holder, r)
		}
	})
	f.eachRegion(func(r *region, parts uint64) {
		rank, stranded := HeldElsewhere, false
		if copies == 0 || copies == 1 && parts == Whole {
			rank = Ordinary
		}
		if f.staged && f.reads == 1 && len(f.readers) == 0 {
			rank = ScannedOnce
		}
		for i := 0; i < len(f.readers) && rank < NeededSoon; i += f.sample() {
			switch j := f.readers[i].job; {
			case j.home == r && !j.spots[r.index].overflows, j.due && j == r.completing, j.scattered && r == holder:
				rank = NeededSoon
			case j.spots[r.index].overflows && f.size > r.space/int64(2*len(r.caches)):
			case j.home == nil && j.nearest == r:
				rank, stranded = max(rank, Wanted), true
			case r == holder && (j.home == nil && (j.nearest == nil || f.parts(j.nearest) != Whole) || j.home != nil && f.parts(j.home) != Whole):
				rank = max(rank, Wanted) // from here it can be copied
			case j.home == nil || j.spots[r.index].lack == 0:
				rank = max(rank, Ordinary)
			}
		}
		for _, st := range f.stakes {
			if st.region == r {
				rank = max(rank, st.least())
			} else if st.transfer != nil && st.transfer.from.region == r {
				rank = max(rank, NeededSoon)
			}
		}
		if stranded {
			r.stranded += int64(standsFor) * f.bytes(parts)
		}
		p.rank(f, r, rank)
	})
}

// rank tells r's caches that hold f of its rank, if they do not know it.
func (p *stager) rank(f *file, r *region, rank Rank) {
	for i := range f.held {
		if h := &f.held[i]; h.cache.region == r && h.rank != rank {
			h.count(f, -1)
			h.rank = rank
			h.count(f, 1)
			r.orders.Ranks = append(r.orders.Ranks, Ranked{Cache: h.cache.name, File: f.id, Rank: rank})
		}
	}
}

// promote raises f's rank in r, until it is next reviewed.
func (p *stager) promote(f *file, r *region, rank Rank) {
	for _, h := range f.held {
		if h.cache.region == r {
			rank = max(rank, h.rank)
		}
	}
	p.rank(f, r, rank)
}
