package state

import (
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
)

// A cache evicts whatever it must to take in what it is sent for. So the planner keeps account of the bytes
// that jobs need in each, and sends for no more than fit beside them.

// A room is the account of one cache's space.
type Room struct {
	Capacity, Pinnable int64
	Ranked             [spec.Pinned + 1]int64 // held, by the rank that the cache was told; only from Wanted up
	Ordered, Fed       int64                  // still to come, for orders and for running jobs
	Asked              int64                  // while a job's inputs are being added up
}

// cacheSpace is the room in all of a region's caches.
type cacheSpace struct {
	Space    int64 // the capacity of them all
	Smallest int64 // and of the least
	Through  int64 // bytes of that which are set aside for inputs to pass through
	// Stranded is the bytes that they hold for jobs that are ready nowhere, as this round has it so far. Only more staging
	// frees those, so a region that is clogged with them finishes the jobs that it has begun before it begins others.
	Stranded  int64
	Clogged   bool
	Refused   bool    // a job has been kept from a slot for want of room
	Unblocked float64 // when its link last did not wait for room
	Lean      *Job    // the one that its link should take next if it is frugal, and
	LeanUntil float64 // until when that stands

	// The job that last lacked room for its inputs, though it could start soon. Some have from ShortSince until ShortUntil.
	Claimant               *Job
	ShortSince, ShortUntil float64
	// The job for which running jobs' room is being gathered, since when, when it last asked, and when that room is expected.
	Pinning                      *Job
	PinSince, PinAsked, PinnedBy float64
	PinLent                      int64 // the bytes that jobs have taken meanwhile, and may still hold then
}

// Resize brings the sums of r's caches up to date.
func (r *Region) Resize() {
	r.Space, r.Smallest = 0, math.MaxInt64
	for _, c := range r.Caches {
		r.Space, r.Smallest = r.Space+c.Capacity, min(r.Smallest, c.Capacity)
	}
}

// FileOverhead is the most that a cache spends on a file beside its bytes: the rest of a page, and its entries.
const FileOverhead = 4<<10 + 512

// Count adds a holding of f to its cache's account, or with a sign of -1 takes it off.
func (h *Holding) Count(f *File, sign int64) {
	if h.Rank >= spec.Wanted {
		h.Cache.Ranked[h.Rank] += sign * (h.Bytes(f) + FileOverhead)
	}
}

// through is c's part of what is set aside for inputs to pass through.
func (c *Cache) through() int64 {
	return int64(float64(c.Region.Through) * float64(c.Capacity) / float64(c.Region.Space+1))
}

// Unpinned is how much more c can keep for running jobs. They leave room for checkpoints to grow, but a job that would take over half of
// their part could wait for ever for that, and may use all the room.
func (c *Cache) Unpinned(asked int64) int64 {
	if asked > c.Pinnable/2 {
		return c.Spare(spec.Pinned)
	}
	return min(c.Spare(spec.Pinned), c.Pinnable-c.Ranked[spec.Pinned]-c.Fed)
}

// Spare is how much more c can take and still hold all that ranks keep or higher.
func (c *Cache) Spare(keep spec.Rank) int64 {
	spare := c.Capacity - c.Ordered - c.Fed - c.through()
	for _, bytes := range c.Ranked[keep:] {
		spare -= bytes
	}
	return spare
}

// HasRoom reports whether each of r's caches can take so many bytes more.
func (r *Region) HasRoom(bytes int64, keep spec.Rank) bool {
	return !slices.ContainsFunc(r.Caches, func(c *Cache) bool { return c.Spare(keep) < bytes })
}

// Tight reports whether jobs need over half of one of r's caches.
func (r *Region) Tight() bool {
	return slices.ContainsFunc(r.Caches, func(c *Cache) bool { return float64(c.Spare(spec.Wanted)) < float64(c.Capacity)/2 })
}
