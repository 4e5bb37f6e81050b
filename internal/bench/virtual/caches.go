package virtual

import (
	"container/list"
	"slices"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/blockstore"
	realcache "example.org/tess/internal/data/cache"
	"example.org/tess/internal/data/content"
)

// A cache holds the files of its region that it owns, and evicts them whole.
type cache struct {
	server
	region  *region
	up      bool // in the grid, and not only running
	serving *pipe
	size    int64
	used    float64
	disk    []*replica                     // what it had when it stopped
	byRank  [schedule.Pinned + 1]list.List // least recently used first
}

func (c *cache) room() int64 { return blockstore.Room(c.size, 0) }

func (c *cache) traffic() schedule.Traffic {
	return schedule.Traffic{Capacity: c.room(), Pinnable: realcache.Pinnable(c.size)}
}

// A replica is what a region has of a file.
type replica struct {
	file        int32
	cache       *cache
	held        holding
	wanted      holding  // that, and what readers have asked for
	bytes, owed float64  // the size of the first, and of the rest of the second
	selections  []uint64 // that were ordered, and are all held
	sparse      bool     // an order has been for columns of it
	rank        schedule.Rank
	elem        *list.Element
	sibling     *replica // the next of its file
	waiting     []*attempt
}

func (r *region) owner(file uint64) *cache {
	candidates := r.up
	if len(candidates) == 0 {
		candidates = r.caches
	}
	return content.First(file, candidates, func(c *cache) (string, int64) { return c.name, c.size })
}

// Owner implements schedule.Source.
func (w *world) Owner(file uint64, region string) string { return w.byName[region].owner(file).name }

// each calls fn for all that c holds, which fn may remove.
func (c *cache) each(fn func(*replica)) {
	for rank := range c.byRank {
		for e := c.byRank[rank].Front(); e != nil; {
			held := e.Value.(*replica)
			e = e.Next()
			fn(held)
		}
	}
}

// startCache tells the scheduler of c, and of the files on its disk that no other cache has taken over.
func (w *world) startCache(c *cache) {
	r := c.region
	if len(r.up) == 0 && r.busy == 0 {
		r.joined = w.now
	}
	c.up, r.up, r.staging = true, append(r.up, c), nil
	w.sched.AddCache(c.name, r.name)
	w.sched.SetTraffic(c.name, c.traffic())
	w.tellServing(c)
	for _, old := range c.disk {
		if r.copyOf(old.file) == nil {
			r.add(old.file, c)
		}
		if r.copyOf(old.file).cache.up {
			for _, p := range append([]portion{{parts: old.held.parts}}, old.held.patches...) {
				w.store(r, old.file, p)
			}
		}
	}
	c.disk = nil
	for _, other := range r.caches {
		if !other.up {
			w.vacate(other)
		}
	}
}

func (w *world) stopCache(c *cache) {
	r := c.region
	c.up, r.up, r.staging = false, slices.DeleteFunc(r.up, func(o *cache) bool { return o == c }), nil
	w.sched.RemoveCache(c.name)
	w.vacate(c)
	if c.serving == nil {
		return
	}
	for _, s := range slices.Clone(c.serving.shares) {
		if a := s.flow.reader; s.pipe != nil {
			w.abandon(a)
			w.advance(a)
		}
	}
}

// vacate sends the readers of a cache that is down to the files' next owners.
func (w *world) vacate(c *cache) {
	r := c.region
	var waiting []*attempt
	c.each(func(held *replica) {
		if held.held.parts != 0 || held.bytes > 0 {
			c.disk = append(c.disk, held)
		}
		waiting, r.backlog = append(waiting, held.waiting...), r.backlog-held.owed
		r.remove(held)
	})
	c.used = 0
	gone := func(t transfer) bool { return r.copyOf(t.file) == nil }
	r.demand, r.parked = slices.DeleteFunc(r.demand, gone), slices.DeleteFunc(r.parked, gone)
	for _, a := range waiting {
		a.awaits = nil
		w.advance(a)
	}
}

func (w *world) moveCache(c *cache, m scenario.Move) {
	if m.Action == scenario.Join || ends(m.Event) {
		c.down = m.Action != scenario.Join
	}
	switch {
	case c.reachable() && m.Action == scenario.Join && !c.up:
		w.startCache(c)
	case ends(m.Event) && c.up:
		w.stopCache(c)
	}
	if m.Action == scenario.Wipe {
		c.disk = nil
	}
}

// touch returns r's replica of a file, which becomes the most recently used of its rank.
func (r *region) touch(id int32) *replica {
	c := r.copyOf(id)
	if c != nil {
		c.cache.byRank[c.rank].MoveToBack(c.elem)
		return c
	}
	return r.add(id, r.owner(uint64(id)))
}

func (r *region) add(id int32, owner *cache) *replica {
	c := &replica{file: id, cache: owner, rank: schedule.Ordinary}
	if rank, ok := r.ranks[id]; ok {
		c.rank = rank
		delete(r.ranks, id)
	}
	c.elem, c.sibling, r.files[id].copies = c.cache.byRank[c.rank].PushBack(c), r.files[id].copies, c
	return c
}

func (r *region) remove(c *replica) {
	link := &r.files[c.file].copies
	for *link != c {
		link = &(*link).sibling
	}
	*link = c.sibling
	c.cache.byRank[c.rank].Remove(c.elem)
	r.keepRank(c.file, c.rank)
}

// copyOf returns r's replica of a file, or nil.
func (r *region) copyOf(id int32) *replica {
	c := r.files[id].copies
	for c != nil && c.cache.region != r {
		c = c.sibling
	}
	return c
}

func (r *region) keepRank(id int32, rank schedule.Rank) {
	if rank == schedule.Ordinary {
		delete(r.ranks, id)
	} else {
		r.ranks[id] = rank
	}
}

func (w *world) obey(o schedule.Orders) {
	r := w.byName[o.Region]
	for _, id := range o.Unstage {
		r.staging = slices.DeleteFunc(r.staging, func(t transfer) bool { return t.file == int32(id) })
	}
	for _, st := range o.Stage {
		r.staging = append(r.staging, w.selections.ordered(st))
	}
	for _, rk := range o.Ranks {
		if c := r.copyOf(int32(rk.File)); c != nil {
			c.rerank(rk.Rank)
		} else {
			r.keepRank(int32(rk.File), rk.Rank)
		}
	}
}

func (c *replica) rerank(rank schedule.Rank) {
	if c.rank != rank {
		c.cache.byRank[c.rank].Remove(c.elem)
		c.rank, c.elem = rank, c.cache.byRank[rank].PushBack(c)
	}
}

// mayStage reports whether the rest of a file fits beside what is pinned. Unlike a reader, an order waits until it does.
func (w *world) mayStage(r *region, t *transfer) bool {
	c := r.touch(t.file)
	c.sparse = c.sparse || t.columns != nil
	need := c.cache.used + w.blocks.lacking(&w.files[t.file], &c.held, portion{t.columns, schedule.Whole}) - float64(c.cache.room())
	for rank := range schedule.Pinned {
		for e := c.cache.byRank[rank].Front(); e != nil && need > 0; e = e.Next() {
			if other := e.Value.(*replica); other != c && other.owed == 0 {
				need -= other.bytes
			}
		}
	}
	return need <= 0
}

// store puts a portion of a file into r, evicts to make room, and wakes the readers that waited.
func (w *world) store(r *region, id int32, p portion) {
	c, f := r.touch(id), &w.files[id]
	owner := c.cache
	before := c.held.parts
	added := w.blocks.add(f, &c.held, p)
	paid := added - w.blocks.add(f, &c.wanted, p)
	owner.used, c.bytes, c.owed, r.backlog = owner.used+added, c.bytes+added, c.owed-paid, r.backlog-paid
	if p.columns == nil || c.held.parts != before || c.sparse {
		w.selections.tell(c)
	}
	waiting := c.waiting
	c.waiting = nil
	w.wake(c, waiting)
	used := func() float64 { return owner.used }
	if f.size > owner.room() { // it passes through, in the place of its own blocks
		used = func() float64 { return owner.used - c.bytes + min(c.bytes, float64(owner.room())/4) }
	}
	for rank := range owner.byRank {
		if schedule.Rank(rank) == schedule.Pinned && c.rank != schedule.Pinned { // what no pin covers passes through instead
			if used() > float64(owner.room()) && c.owed == 0 && r.copyOf(id) == c {
				w.evict(r, c)
			}
			return
		}
		for e := owner.byRank[rank].Front(); e != nil && used() > float64(owner.room()); {
			victim := e.Value.(*replica)
			if e = e.Next(); victim != c && victim.owed == 0 {
				w.evict(r, victim)
			}
		}
	}
}

func (w *world) evict(r *region, c *replica) {
	if c.rank == schedule.Pinned {
		w.pinnedEvicted += c.bytes
	}
	c.cache.used -= c.bytes
	r.remove(c)
	c.held, c.selections, c.sparse = holding{}, nil, false
	w.selections.tell(c)
}
