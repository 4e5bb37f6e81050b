package schedule

import "cmp"

// Orders are changes to what one region's caches should fetch and keep.
type Orders struct {
	Region  string
	Stage   []Stage  // to fetch, in this order, after what was ordered before
	Unstage []uint64 // no longer wanted
	Ranks   []Ranked
}

// Stage orders some 64ths of a file.
type Stage struct {
	File  uint64
	Parts uint64
	From  string // the region whose caches should send them; empty is the origin
}

// Rank orders eviction, lowest first.
type Rank uint8

// The ranks. A file that was never ranked is Ordinary.
const (
	ScannedOnce Rank = iota + 1
	HeldElsewhere
	Ordinary
	Wanted
	NeededSoon
	Pinned
)

// Ranked gives a file a new rank.
type Ranked struct {
	Cache string // one that holds the file
	File  uint64
	Rank  Rank
}

// Traffic is a cache's account of itself.
type Traffic struct {
	Capacity int64 // bytes of files that it can hold
	Pinnable int64 // of those, how many checkpoints cannot take
	Fetched  int64 // bytes that came over the link since the last account
	Backlog  int64 // bytes that readers wait for now
}

// SetTraffic takes a declared cache's account.
func (s *Scheduler) SetTraffic(cacheName string, t Traffic) {
	if c := s.caches[cacheName]; c != nil {
		s.meter(c.region, t.Fetched)
		c.capacity, c.pinnable, c.backlog = t.Capacity, cmp.Or(t.Pinnable, t.Capacity), t.Backlog
		c.region.resize()
	}
}

// Plan returns new orders for the caches. Call it after Match. If more is true, call both again at once.
func (s *Scheduler) Plan() (orders []Orders, more bool) { return s.policy.plan() }
