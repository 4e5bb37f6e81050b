package staging

import (
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// owner returns the cache of r that would fetch f.
func (p *Stager) owner(f *state.File, r *state.Region) *state.Cache {
	if len(r.Caches) > 1 {
		if c := p.Caches[p.Queue.Owner(f.ID, r.Name)]; c != nil && c.Region == r {
			return c
		}
	}
	return r.Caches[0]
}

// keeper returns the cache of r that has f, or else the one that would fetch it.
func keeper(p *Stager, f *state.File, r *state.Region) *state.Cache {
	for i := range f.Held {
		if c := f.Held[i].Cache; c.Region == r {
			return c
		}
	}
	at := copyOf{f.ID, r}
	if p.owners[at] == nil { // a job that is refused is asked about again for every idle pilot
		p.owners[at] = p.owner(f, r)
	}
	return p.owners[at]
}

type copyOf struct {
	file uint64
	in   *state.Region
}

// A roomOf says how much room a cache has for a job that asks for so many bytes of it.
type roomOf func(c *state.Cache, asked int64) int64

// holds reports whether each of r's caches has the room that it is said to have for its part of some inputs.
func (p *Stager) holds(r *state.Region, inputs []state.Input, bytes func(*state.File) int64, room roomOf) bool {
	p.stamp++
	for _, in := range inputs {
		if f := in.File; f.Stamp != p.stamp && f.Size > 0 {
			f.Stamp = p.stamp
			if n := bytes(f); n > 0 {
				keeper(p, f, r).Asked += n + state.FileOverhead
			}
		}
	}
	fits := true
	for _, c := range r.Caches {
		fits = fits && (c.Asked == 0 || c.Asked <= room(c, c.Asked))
		c.Asked = 0
	}
	return fits
}

// A load is what some inputs would bring into a region: a share of what is wanted of each, all of which may be new.
type load struct {
	inputs []state.Input
	bytes  int64 // the size of their files
	want   state.Want
	share  float64
}

func loadOf(j *state.Job, share float64) load {
	return load{j.Inputs, j.Bytes, j.Columns.Want(), share}
}

// footprint is the room that f would then take in r.
func (l load) footprint(f *state.File, r *state.Region) int64 {
	held := f.In(r)
	switch len(l.want) {
	case 0:
		return min(held.Bytes(f)+int64(l.share*float64(f.Size)), f.Size)
	case 1:
		return min(held.Bytes(f)+held.Lack(f, l.want[0]), f.Size)
	}
	return held.With(f, l.want).Bytes(f)
}

// roomFor reports whether r can hold a load, with what it has of those files, beside all that ranks keep or higher.
func (p *Stager) roomFor(r *state.Region, l load, keep spec.Rank) bool {
	return p.within(r, l, keep, func(c *state.Cache, _ int64) int64 { return c.Spare(keep) })
}

func (p *Stager) within(r *state.Region, l load, keep spec.Rank, room roomOf) bool {
	uncounted := func(f *state.File) int64 {
		if f.Transfer(r) != nil {
			return 0
		}
		var counted int64
		for _, h := range f.Held {
			if h.Cache.Region == r && h.Rank >= keep {
				counted = max(counted, h.Bytes(f))
			}
		}
		return l.footprint(f, r) - counted
	}
	bytes := l.bytes + int64(len(l.inputs))*state.FileOverhead
	return !slices.ContainsFunc(r.Caches, func(c *state.Cache) bool { return room(c, 0) < bytes }) || p.holds(r, l.inputs, uncounted, room)
}

// Admits holds j back while pinning its inputs would overbook a cache, and a running job will free some of it, or would keep a larger job waiting.
func (p *Stager) Admits(j *state.Job, r *state.Region) bool {
	fits := !p.Planned() || r.Busy == 0 || j.Spots[r.Index].Overflows && r.HasRoom(0, spec.Pinned) ||
		!j.Spots[r.Index].Overflows && p.within(r, loadOf(j, p.appetite(j)), spec.Pinned, (*state.Cache).Unpinned)
	if !fits {
		p.beginPinning(j, r)
	}
	fits = fits && !p.delaysPinning(j, r)
	r.Refused = r.Refused || !fits
	return fits
}

// setAside takes room for what a job which starts in r will fetch of f as it runs.
func (p *Stager) setAside(f *state.File, r *state.Region, l load) {
	held := f.Cached(r)
	if len(r.Caches) == 0 || f.Size == 0 || f.Transfer(r) != nil || held.Meets(l.want) {
		return
	}
	st, missing := f.Stake(r), held.Lack(f, nil)
	if st.Cache == nil { // it must hear now: a sparse read may never bring enough of f to be told of
		st.Cache = p.owner(f, r)
		r.Orders.Ranks = append(r.Orders.Ranks, spec.Ranked{Cache: st.Cache.Name, File: f.ID, Rank: spec.Pinned})
	}
	st.Feed(min(l.footprint(f, r)-held.Bytes(f), missing-st.Fed))
}

// giveBack undoes setAside, once no job that runs in r needs f kept.
func (p *Stager) giveBack(f *state.File, r *state.Region) {
	st := f.Stake(r)
	c := st.Cache
	if st.Pins > 0 || c == nil {
		return
	}
	st.Feed(-st.Fed)
	st.Cache = nil
	if p.Caches[c.Name] == c && c.Files[f.ID] == nil {
		r.Orders.Ranks = append(r.Orders.Ranks, spec.Ranked{Cache: c.Name, File: f.ID, Rank: spec.Ordinary})
	}
}

// largestJob is the part of a cache that a job's inputs may take. A larger job passes through.
const largestJob = 0.95

// mayOverflow reports whether j's inputs would overflow r's smallest cache, were they all its to hold.
func mayOverflow(j *state.Job, r *state.Region) bool {
	return float64(j.Bytes+int64(len(j.Inputs))*state.FileOverhead) > largestJob*float64(r.Smallest)
}

// overflows reports whether r's caches could not hold j's inputs, or would hold little else.
func (p *Stager) overflows(j *state.Job, r *state.Region) bool {
	most := func(c *state.Cache, _ int64) int64 { return int64(largestJob * float64(c.Capacity)) }
	return len(r.Caches) > 0 && mayOverflow(j, r) &&
		!p.holds(r, j.Inputs, func(f *state.File) int64 { return loadOf(j, p.Ratio(j)).footprint(f, r) }, most)
}
