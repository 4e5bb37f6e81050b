package schedule

import (
	"math"
	"slices"
)

// A cache evicts whatever it must to take in what it is sent for. So the planner keeps account of the bytes
// that jobs need in each, and sends for no more than fit beside them.

// A room is the account of one cache's space.
type room struct {
	capacity, pinnable int64
	ranked             [Pinned + 1]int64 // held, by the rank that the cache was told; only from Wanted up
	ordered, fed       int64             // still to come, for orders and for running jobs
	asked              int64             // while a job's inputs are being added up
}

// cacheSpace is the room in all of a region's caches.
type cacheSpace struct {
	space    int64 // the capacity of them all
	smallest int64 // and of the least
	through  int64 // bytes of that which are set aside for inputs to pass through
	// stranded is the bytes that they hold for jobs that are ready nowhere, as this round has it so far. Only more staging
	// frees those, so a region that is clogged with them finishes the jobs that it has begun before it begins others.
	stranded  int64
	clogged   bool
	refused   bool    // a job has been kept from a slot for want of room
	unblocked float64 // when its link last did not wait for room
	lean      *job    // the one that its link should take next if it is frugal, and
	leanUntil float64 // until when that stands
}

// resize brings the sums of r's caches up to date.
func (r *region) resize() {
	r.space, r.smallest = 0, math.MaxInt64
	for _, c := range r.caches {
		r.space, r.smallest = r.space+c.capacity, min(r.smallest, c.capacity)
	}
}

// fileOverhead is what a cache spends on a file beside its bytes, on average.
const fileOverhead = 2 << 10

// count adds a holding of f to its cache's account, or with a sign of -1 takes it off.
func (h *holding) count(f *file, sign int64) {
	if h.rank >= Wanted {
		h.cache.ranked[h.rank] += sign * (f.bytes(h.parts) + fileOverhead)
	}
}

// through is c's part of what is set aside for inputs to pass through.
func (c *cache) through() int64 {
	return int64(float64(c.region.through) * float64(c.capacity) / float64(c.region.space+1))
}

// unpinned is how much more c can keep for running jobs. They leave room for checkpoints to grow, but a job that would take over half of
// their part could wait for ever for that, and may use all the room.
func (c *cache) unpinned(asked int64) int64 {
	if asked > c.pinnable/2 {
		return c.spare(Pinned)
	}
	return min(c.spare(Pinned), c.pinnable-c.ranked[Pinned]-c.fed)
}

// spare is how much more c can take and still hold all that ranks keep or higher.
func (c *cache) spare(keep Rank) int64 {
	spare := c.capacity - c.ordered - c.fed - c.through()
	for _, bytes := range c.ranked[keep:] {
		spare -= bytes
	}
	return spare
}

// hasRoom reports whether each of r's caches can take so many bytes more.
func (r *region) hasRoom(bytes int64, keep Rank) bool {
	return !slices.ContainsFunc(r.caches, func(c *cache) bool { return c.spare(keep) < bytes })
}

// tight reports whether jobs need over half of one of r's caches.
func (r *region) tight() bool {
	return slices.ContainsFunc(r.caches, func(c *cache) bool { return float64(c.spare(Wanted)) < float64(c.capacity)/2 })
}
