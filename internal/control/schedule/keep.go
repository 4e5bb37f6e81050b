package schedule

// keep ranks each copy of f by what the queue will want of it.
func (p *planner) keep(f *file) {
	copies := 0
	f.eachRegion(func(_ *region, parts uint64) {
		if parts == Whole {
			copies++
		}
	})
	f.eachRegion(func(r *region, parts uint64) {
		rank, wanted := HeldElsewhere, false
		if copies == 0 || copies == 1 && parts == Whole {
			rank = Ordinary
		}
		if f.staged && f.reads == 1 && len(f.readers) == 0 {
			rank = ScannedOnce
		}
		for i := 0; i < len(f.readers) && rank < NeededSoon; i += f.sample() {
			switch j := f.readers[i].job; {
			case j.home == r:
				rank = NeededSoon
			case j.home == nil && (j.nearest == r || copies == 1 && parts == Whole):
				wanted = true
			case j.home == nil || j.spots[r.index].lack == 0:
				rank = Ordinary
			}
		}
		if st := f.find(r); st != nil && (st.runs > 0 || st.flight != nil) {
			rank = Pinned
		}
		if rank >= NeededSoon {
			r.keeping += f.bytes(parts)
		} else if wanted { // it does not count as kept, or staging would stop before any such job was completed
			rank = NeededSoon
		}
		p.rank(f, r, rank)
	})
}

// rank tells r's caches that hold f of its rank, if they do not know it.
func (p *planner) rank(f *file, r *region, rank Rank) {
	for i := range f.held {
		if h := &f.held[i]; h.cache.region == r && h.rank != rank {
			h.rank = rank
			r.orders.Ranks = append(r.orders.Ranks, Ranked{h.cache.name, f.id, rank})
		}
	}
}
