package schedule

import "slices"

// owner returns the cache of r that would fetch f.
func (p *stager) owner(f *file, r *region) *cache {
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
func (p *stager) holds(r *region, inputs []input, bytes func(*file) int64, room roomOf) bool {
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
func footprint(f *file, r *region, share float64) int64 {
	return min(f.bytes(f.parts(r))+int64(share*float64(f.size)), f.size)
}

// roomFor reports whether r can hold what it has of some inputs, and a further share of each, beside all that ranks keep or higher.
// The inputs have so many bytes in all.
func (p *stager) roomFor(r *region, inputs []input, bytes int64, share float64, keep Rank) bool {
	return p.within(r, inputs, bytes, share, keep, func(c *cache, _ int64) int64 { return c.spare(keep) })
}

func (p *stager) within(r *region, inputs []input, bytes int64, share float64, keep Rank, room roomOf) bool {
	uncounted := func(f *file) int64 {
		if st := f.find(r); st != nil && st.transfer != nil {
			return 0
		}
		var counted uint64
		for _, h := range f.held {
			if h.cache.region == r && h.rank >= keep {
				counted |= h.parts
			}
		}
		return footprint(f, r, share) - f.bytes(counted)
	}
	bytes += int64(len(inputs)) * fileOverhead
	return !slices.ContainsFunc(r.caches, func(c *cache) bool { return room(c, 0) < bytes }) || p.holds(r, inputs, uncounted, room)
}

// admits holds j back while pinning its inputs would overbook a cache, and a running job will free some of it.
func (p *stager) admits(j *job, r *region) bool {
	fits := !p.planned() || r.busy == 0 || j.spots[r.index].overflows && r.hasRoom(0, Pinned) ||
		!j.spots[r.index].overflows && p.within(r, j.inputs, j.bytes, p.appetite(j), Pinned, (*cache).unpinned)
	r.refused = r.refused || !fits
	return fits
}

// setAside takes room for the share of f that a job which starts in r will fetch as it runs.
func (p *stager) setAside(f *file, r *region, share float64) {
	if len(r.caches) == 0 || !f.lacks(r) {
		return
	}
	st, missing := f.stake(r), f.bytes(^f.parts(r))
	if st.cache == nil { // it must hear now: a sparse read may never bring enough of f to be told of
		st.cache = p.owner(f, r)
		r.orders.Ranks = append(r.orders.Ranks, Ranked{Cache: st.cache.name, File: f.id, Rank: Pinned})
	}
	st.feed(min(int64(share*float64(f.size)), missing-st.fed))
}

// giveBack undoes setAside, once no job that runs in r needs f kept.
func (p *stager) giveBack(f *file, r *region) {
	st := f.stake(r)
	c := st.cache
	if st.pins > 0 || c == nil {
		return
	}
	st.feed(-st.fed)
	st.cache = nil
	if p.caches[c.name] == c && c.files[f.id] == nil {
		r.orders.Ranks = append(r.orders.Ranks, Ranked{Cache: c.name, File: f.id, Rank: Ordinary})
	}
}

// largestJob is the part of a cache that a job's inputs may take. A larger job passes through.
const largestJob = 0.95

// mayOverflow reports whether j's inputs would overflow r's smallest cache, were they all its to hold.
func mayOverflow(j *job, r *region) bool { return float64(j.bytes) > largestJob*float64(r.smallest) }

// overflows reports whether r's caches could not hold j's inputs, or would hold little else.
func (p *stager) overflows(j *job, r *region) bool {
	most := func(c *cache, _ int64) int64 { return int64(largestJob * float64(c.capacity)) }
	return len(r.caches) > 0 && mayOverflow(j, r) &&
		!p.holds(r, j.inputs, func(f *file) int64 { return footprint(f, r, p.ratio(j)) }, most)
}
