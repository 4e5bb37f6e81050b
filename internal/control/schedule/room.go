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

// crowding is what a region's caches are held up by.
type crowding struct {
	space    int64 // the capacity of them all
	smallest int64 // and of the least
	through  int64 // bytes of that which are set aside for inputs to pass through
	// stranded is the bytes that they hold for jobs that are ready nowhere, as this round has it so far. Only more staging
	// frees those, so a region that is clogged with them finishes the jobs that it has begun before it begins others.
	stranded  int64
	clogged   bool
	refused   bool    // a job has been kept from a slot for want of room
	unblocked float64 // when its link last did not wait for room
	lean      choice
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

// spares reports whether each of r's caches can take so many bytes more.
func (r *region) spares(bytes int64, keep Rank) bool {
	return !slices.ContainsFunc(r.caches, func(c *cache) bool { return c.spare(keep) < bytes })
}

// tight reports whether jobs need most of one of r's caches.
func (r *region) tight() bool {
	return slices.ContainsFunc(r.caches, func(c *cache) bool { return float64(c.spare(Wanted)) < (1-tightShare)*float64(c.capacity) })
}

// owner returns the cache of r that would fetch f.
func (p *planner) owner(f *file, r *region) *cache {
	if len(r.caches) > 1 {
		if c := p.caches[p.source.Owner(f.id, r.name)]; c != nil && c.region == r {
			return c
		}
	}
	return r.caches[0]
}

// A roomOf says how much room a cache has for a job that asks for so many bytes of it.
type roomOf func(c *cache, asked int64) int64

// holds reports whether each of r's caches has the room that it is said to have for its part of some inputs.
func (p *planner) holds(r *region, inputs []input, bytes func(*file) int64, room roomOf) bool {
	p.stamp++
	for _, in := range inputs {
		if f := in.file; f.stamp != p.stamp && f.size > 0 {
			f.stamp = p.stamp
			if n := bytes(f); n > 0 {
				p.owner(f, r).asked += n + fileOverhead
			}
		}
	}
	fits := true
	for _, c := range r.caches {
		fits = fits && (c.asked == 0 || c.asked <= room(c, c.asked))
		c.asked = 0
	}
	return fits
}

// footprint is the room that f takes in r once a job has read a share of it, all of which may be new.
func (f *file) footprint(r *region, share float64) int64 {
	return min(f.bytes(f.parts(r))+int64(share*float64(f.size)), f.size)
}

// roomFor reports whether r can hold what it has of some inputs, and a further share of each, beside all that ranks keep or higher.
// The inputs have so many bytes in all.
func (p *planner) roomFor(r *region, inputs []input, bytes int64, share float64, keep Rank) bool {
	return p.within(r, inputs, bytes, share, keep, func(c *cache, _ int64) int64 { return c.spare(keep) })
}

func (p *planner) within(r *region, inputs []input, bytes int64, share float64, keep Rank, room roomOf) bool {
	uncounted := func(f *file) int64 {
		if st := f.find(r); st != nil && st.flight != nil {
			return 0
		}
		var counted uint64
		for _, h := range f.held {
			if h.cache.region == r && h.rank >= keep {
				counted |= h.parts
			}
		}
		return f.footprint(r, share) - f.bytes(counted)
	}
	bytes += int64(len(inputs)) * fileOverhead
	return !slices.ContainsFunc(r.caches, func(c *cache) bool { return room(c, 0) < bytes }) || p.holds(r, inputs, uncounted, room)
}

// admits holds j back while pinning its inputs would overbook a cache, and a running job will free some of it.
func (p *planner) admits(j *job, r *region) bool {
	fits := r.busy == 0 || j.spots[r.index].overflows && r.spares(0, Pinned) ||
		!j.spots[r.index].overflows && p.within(r, j.inputs, j.bytes, p.appetite(j), Pinned, (*cache).unpinned)
	r.refused = r.refused || !fits
	return fits
}

// setAside takes room for the share of f that a job which starts in r will fetch as it runs.
func (p *planner) setAside(f *file, r *region, share float64) {
	if len(r.caches) == 0 || !f.lacks(r) {
		return
	}
	st, missing := f.stake(r), f.bytes(^f.parts(r))
	if st.cache == nil { // it must hear now: a sparse read may never bring enough of f to be told of
		st.cache = p.owner(f, r)
		r.orders.Ranks = append(r.orders.Ranks, Ranked{st.cache.name, f.id, Pinned})
	}
	st.feed(min(int64(share*float64(f.size)), missing-st.fed))
}

// giveBack undoes setAside, once no job that runs in r needs f kept.
func (p *planner) giveBack(f *file, r *region) {
	st := f.stake(r)
	c := st.cache
	if st.pins > 0 || c == nil {
		return
	}
	st.feed(-st.fed)
	if st.cache = nil; p.caches[c.name] == c && c.files[f.id] == nil {
		r.orders.Ranks = append(r.orders.Ranks, Ranked{c.name, f.id, Ordinary})
	}
}

// mayOverflow reports whether j's inputs would overflow r's smallest cache, were they all its to hold.
func (r *region) mayOverflow(j *job) bool { return float64(j.bytes) > largestJob*float64(r.smallest) }

// overflows reports whether r's caches could not hold j's inputs, or would hold little else.
func (p *planner) overflows(j *job, r *region) bool {
	most := func(c *cache, _ int64) int64 { return int64(largestJob * float64(c.capacity)) }
	return len(r.caches) > 0 && r.mayOverflow(j) &&
		!p.holds(r, j.inputs, func(f *file) int64 { return f.footprint(r, p.ratio(j)) }, most)
}
