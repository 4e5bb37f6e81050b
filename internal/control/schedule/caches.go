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

// SetWarmth is SetHeld for a file of which the cache has only whole 64ths.
func (s *Scheduler) SetWarmth(cacheName string, id, parts uint64) {
	s.SetHeld(cacheName, id, Held{Parts: parts})
}

// SetHeld records what a declared cache now holds of a file.
func (s *Scheduler) SetHeld(cacheName string, id uint64, held Held) {
	c := s.state.Caches[cacheName]
	if c == nil {
		return
	}
	f, r := s.state.File(id), c.Region
	before := f.In(r)
	at := slices.IndexFunc(f.Held, func(h state.Holding) bool { return h.Cache == c })
	if at < 0 {
		at, f.Held, c.Files[id] = len(f.Held), append(f.Held, state.Holding{Cache: c, Rank: Ordinary}), f
	}
	h := &f.Held[at]
	h.Count(f, -1)
	if h.Blocks = s.state.Reported(held, h.Blocks); !h.Empty() {
		h.Count(f, 1)
	} else {
		if h.Rank != Ordinary {
			r.Orders.Ranks = append(r.Orders.Ranks, Ranked{Cache: c.Name, File: id, Rank: Ordinary})
		}
		f.Held = slices.Delete(f.Held, at, at+1)
		delete(c.Files, id)
	}
	s.stager.Warmed(f, r, before, held.Snapshot)
	s.repost(f, r, before)
	s.state.Forget(f)
}

// repost takes word that what r holds of f has changed, for the readers that are no longer ready there, or are nearer to it.
func (s *Scheduler) repost(f *state.File, r *state.Region, before state.Blocks) {
	now := f.In(r)
	if f.Size == 0 || s.state.Planned() && now.CoversSame(before) {
		return
	}
	for _, rd := range f.Readers {
		if was, is := before.Covers(rd.Job.Columns), now.Covers(rd.Job.Columns); is && !was {
			rd.Job.Spots[r.Index].Absent--
		} else if was && !is {
			rd.Job.Spots[r.Index].Absent++
		}
	}
	for _, rd := range f.Readers {
		if j := rd.Job; before.Covers(j.Columns) != now.Covers(j.Columns) || !s.state.Planned() {
			s.placeAgain(j, r, !now.Covers(j.Columns))
		}
	}
}

// Warmth returns, for each region that holds any of the inputs, how many of their bytes it holds.
func (s *Scheduler) Warmth(inputs []Input) map[string]int64 {
	warm := map[string]int64{}
	for _, in := range inputs {
		if known := s.state.Files[in.File]; known != nil {
			f := state.File{Size: in.Size, Held: known.Held}
			f.EachRegion(func(r *state.Region, held state.Blocks) { warm[r.Name] += f.Size - held.Lack(&f, nil) })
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

// OnOrder returns the bytes that are on their way to a region, and what its next order waits for.
func (s *Scheduler) OnOrder(region string) (bytes int64, waitsFor string) {
	for _, r := range s.state.Regions {
		switch {
		case r.Name != region:
		case s.state.Now >= r.RestUntil:
			return r.Ordered, "caches"
		case s.state.Now-r.Unblocked > 1: // it looks at least so often
			return r.Ordered, "room"
		default:
			return r.Ordered, "files"
		}
	}
	return 0, "files"
}

// SetDelayed takes all the files that a declared cache has asked for, and whose archive has yet to begin sending.
func (s *Scheduler) SetDelayed(cacheName string, files []uint64) {
	if c := s.state.Caches[cacheName]; c != nil {
		s.stager.SetDelayed(c, files)
	}
}

// PutOff takes files that a declared cache has asked for, and that their origin says it cannot send for now.
func (s *Scheduler) PutOff(cacheName string, files []uint64) {
	if c := s.state.Caches[cacheName]; c != nil {
		s.stager.PutOff(c.Region, files)
	}
}

// Uploaded counts the bytes of an output that has left a region.
func (s *Scheduler) Uploaded(region string, bytes int64) {
	s.stager.Uploaded(s.state.Region(region), bytes)
}

// RecallStaged takes word that an earlier leader had some of a file sent to a region from its origin, age seconds ago.
// A cache's orders come newest first.
func (s *Scheduler) RecallStaged(region string, in Input, came Held, age float64) {
	s.stager.Recall(s.state.Region(region), in, came, age)
}
