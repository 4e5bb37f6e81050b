package schedule

import (
	"cmp"
	"maps"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// AddCache declares a cache, which holds nothing until it says so. Declaring it again empties it.
func (s *Scheduler) AddCache(name, region string) {
	s.RemoveCache(name)
	c := &state.Cache{Name: name, Region: s.state.Region(region), Files: map[uint64]*state.File{}}
	c.Region.Caches = append(c.Region.Caches, c)
	c.Region.Resize()
	s.state.Caches[name] = c
	s.stager.Reset(c.Region)
}

// RemoveCache forgets a cache and all that it held.
func (s *Scheduler) RemoveCache(name string) {
	c := s.state.Caches[name]
	if c == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(c.Files)) {
		c.Region.Ledger.Pardon(id)
		s.SetWarmth(name, id, 0)
	}
	c.Region.Caches = state.Without(c.Region.Caches, c)
	c.Region.Resize()
	delete(s.state.Caches, name)
	c.Region.Orders.Ranks = slices.DeleteFunc(c.Region.Orders.Ranks, func(rk Ranked) bool { return rk.Cache == name })
	s.stager.Reset(c.Region)
}

// SetWarmth records which 64ths of a file a declared cache now holds.
func (s *Scheduler) SetWarmth(cacheName string, id, parts uint64) {
	c := s.state.Caches[cacheName]
	if c == nil {
		return
	}
	f, r := s.state.File(id), c.Region
	before := f.Parts(r)
	switch at := slices.IndexFunc(f.Held, func(h state.Holding) bool { return h.Cache == c }); {
	case at >= 0 && parts != 0:
		f.Held[at].Count(f, -1)
		f.Held[at].Parts = parts
		f.Held[at].Count(f, 1)
	case at >= 0:
		if f.Held[at].Rank != Ordinary {
			r.Orders.Ranks = append(r.Orders.Ranks, Ranked{Cache: c.Name, File: id, Rank: Ordinary})
		}
		f.Held[at].Count(f, -1)
		f.Held = slices.Delete(f.Held, at, at+1)
		delete(c.Files, id)
	case parts != 0:
		f.Held = append(f.Held, state.Holding{Cache: c, Parts: parts, Rank: Ordinary})
		c.Files[id] = f
	}
	s.stager.Warmed(f, r, before)
	if was, is := before == Whole, f.Parts(r) == Whole; f.Size > 0 && (was != is || !s.state.Planned()) {
		for _, rd := range f.Readers {
			if is && !was {
				rd.Job.Spots[r.Index].Absent--
			} else if was && !is {
				rd.Job.Spots[r.Index].Absent++
			}
		}
		for _, rd := range f.Readers {
			s.matcher.PlaceIn(rd.Job, r)
		}
	}
	s.state.Forget(f)
}

// Warmth returns, for each region that holds any of the inputs, how many of their bytes it holds.
func (s *Scheduler) Warmth(inputs []Input) map[string]int64 {
	warm := map[string]int64{}
	for _, in := range inputs {
		if known := s.state.Files[in.File]; known != nil {
			f := state.File{Size: in.Size, Held: known.Held}
			f.EachRegion(func(r *state.Region, parts uint64) { warm[r.Name] += f.Size - f.Bytes(^parts) })
		}
	}
	return warm
}

// SetTraffic takes a declared cache's account.
func (s *Scheduler) SetTraffic(cacheName string, t Traffic) {
	if c := s.state.Caches[cacheName]; c != nil {
		s.state.Meter(c.Region, t.Fetched)
		c.Capacity, c.Pinnable, c.Backlog = t.Capacity, cmp.Or(t.Pinnable, t.Capacity), t.Backlog
		c.Region.RoundTrip = cmp.Or(t.RoundTrip, c.Region.RoundTrip)
		c.Region.Resize()
	}
}

// LinkRate returns what a region's link has been measured to carry while it was in use, or its cap until then.
func (s *Scheduler) LinkRate(region string) float64 {
	for _, r := range s.state.Regions {
		if r.Name == region && r.Awaited > 0 {
			return r.Rate()
		}
	}
	return s.state.Config.Links[region]
}

// SetDelayed takes all the files that a declared cache has asked for, and whose archive has yet to begin sending.
func (s *Scheduler) SetDelayed(cacheName string, files []uint64) {
	if c := s.state.Caches[cacheName]; c != nil {
		s.stager.SetDelayed(c, files)
	}
}

// Uploaded counts the bytes of an output that has left a region.
func (s *Scheduler) Uploaded(region string, bytes int64) {
	s.stager.Uploaded(s.state.Region(region), bytes)
}

// RecallStaged takes word that an earlier leader had parts of a file sent to a region from its origin, age seconds ago.
func (s *Scheduler) RecallStaged(region string, in Input, parts uint64, age float64) {
	s.stager.Recall(s.state.Region(region), in, parts, age)
}
