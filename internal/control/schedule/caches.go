package schedule

import (
	"cmp"
	"maps"
	"slices"
)

// AddCache declares a cache, which holds nothing until it says so. Declaring it again empties it.
func (s *Scheduler) AddCache(name, region string) {
	s.RemoveCache(name)
	c := &cache{name: name, region: s.state.region(region), files: map[uint64]*file{}}
	c.region.caches = append(c.region.caches, c)
	c.region.resize()
	s.state.caches[name] = c
	s.stager.reset(c.region)
}

// RemoveCache forgets a cache and all that it held.
func (s *Scheduler) RemoveCache(name string) {
	c := s.state.caches[name]
	if c == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(c.files)) {
		c.region.ledger.pardon(id)
		s.SetWarmth(name, id, 0)
	}
	c.region.caches = without(c.region.caches, c)
	c.region.resize()
	delete(s.state.caches, name)
	c.region.orders.Ranks = slices.DeleteFunc(c.region.orders.Ranks, func(rk Ranked) bool { return rk.Cache == name })
	s.stager.reset(c.region)
}

// SetWarmth records which 64ths of a file a declared cache now holds.
func (s *Scheduler) SetWarmth(cacheName string, id, parts uint64) {
	c := s.state.caches[cacheName]
	if c == nil {
		return
	}
	f, r := s.state.file(id), c.region
	before := f.parts(r)
	switch at := slices.IndexFunc(f.held, func(h holding) bool { return h.cache == c }); {
	case at >= 0 && parts != 0:
		f.held[at].count(f, -1)
		f.held[at].parts = parts
		f.held[at].count(f, 1)
	case at >= 0:
		if f.held[at].rank != Ordinary {
			r.orders.Ranks = append(r.orders.Ranks, Ranked{Cache: c.name, File: id, Rank: Ordinary})
		}
		f.held[at].count(f, -1)
		f.held = slices.Delete(f.held, at, at+1)
		delete(c.files, id)
	case parts != 0:
		f.held = append(f.held, holding{cache: c, parts: parts, rank: Ordinary})
		c.files[id] = f
	}
	s.stager.warmed(f, r, before)
	if was, is := before == Whole, f.parts(r) == Whole; f.size > 0 && (was != is || !s.state.planned()) {
		for _, rd := range f.readers {
			if is && !was {
				rd.job.spots[r.index].absent--
			} else if was && !is {
				rd.job.spots[r.index].absent++
			}
		}
		for _, rd := range f.readers {
			s.matcher.placeIn(rd.job, r)
		}
	}
	s.state.forget(f)
}

// Warmth returns, for each region that holds any of the inputs, how many of their bytes it holds.
func (s *Scheduler) Warmth(inputs []Input) map[string]int64 {
	warm := map[string]int64{}
	for _, in := range inputs {
		if known := s.state.files[in.File]; known != nil {
			f := file{size: in.Size, held: known.held}
			f.eachRegion(func(r *region, parts uint64) { warm[r.name] += f.size - f.bytes(^parts) })
		}
	}
	return warm
}

// SetTraffic takes a declared cache's account.
func (s *Scheduler) SetTraffic(cacheName string, t Traffic) {
	if c := s.state.caches[cacheName]; c != nil {
		s.state.meter(c.region, t.Fetched)
		c.capacity, c.pinnable, c.backlog = t.Capacity, cmp.Or(t.Pinnable, t.Capacity), t.Backlog
		c.region.roundTrip = cmp.Or(t.RoundTrip, c.region.roundTrip)
		c.region.resize()
	}
}

// LinkRate returns what a region's link has been measured to carry while it was in use, or its cap until then.
func (s *Scheduler) LinkRate(region string) float64 {
	for _, r := range s.state.regions {
		if r.name == region && r.awaited > 0 {
			return r.rate()
		}
	}
	return s.state.cfg.Links[region]
}

// SetDelayed takes all the files that a declared cache has asked for, and whose archive has yet to begin sending.
func (s *Scheduler) SetDelayed(cacheName string, files []uint64) {
	if c := s.state.caches[cacheName]; c != nil {
		s.stager.setDelayed(c, files)
	}
}

// Uploaded counts the bytes of an output that has left a region.
func (s *Scheduler) Uploaded(region string, bytes int64) {
	s.stager.uploaded(s.state.region(region), bytes)
}

// RecallStaged takes word that an earlier leader had parts of a file sent to a region from its origin, age seconds ago.
func (s *Scheduler) RecallStaged(region string, in Input, parts uint64, age float64) {
	s.stager.recall(s.state.region(region), in, parts, age)
}
