package virtual

import (
	"container/list"
	"math/bits"
	"slices"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
)

type origin struct{ rate, budget float64 }

type file struct {
	size   int64
	origin *origin
}

func (f *file) bytes(parts uint64) float64 {
	return float64(f.size) * float64(bits.OnesCount64(parts)) / 64
}

// parts returns the 64ths that a read of the range brings in, given that caches fetch whole blocks.
func (f *file) parts(offset, length int64) uint64 {
	if length <= 0 {
		return 0
	}
	const block = scenario.ChunkBytes
	from, to := offset/block*block, min(f.size, (offset+length+block-1)/block*block)
	first, last := from*64/f.size, (to-1)*64/f.size
	return schedule.Whole >> (63 - (last - first)) << first
}

// A region is one cache behind one link. Readers' misses cross the link in order, before any staging.
type region struct {
	name     string
	online   bool
	rate     float64
	capacity float64
	used     float64
	copies   map[int32]*replica
	byRank   [schedule.Pinned + 1]list.List // least recently used first
	ranks    map[int32]schedule.Rank
	seen     map[int32]uint64 // parts ever fetched from an origin
	demand   []transfer
	staging  []transfer
	backlog  float64 // bytes of demand
	credit   float64 // that the link has carried toward the next part
	outbound float64 // when the link has sent the outputs given to it
	spare    float64 // bytes that it can send to other regions in this step, beside those

	fetched               float64
	fromOrigins, distinct float64 // of those bytes
	busy                  float64 // seconds' worth of the link that were used
	joined                float64
	work                  float64
}

// A replica is what a region has of a file.
type replica struct {
	file    int32
	parts   uint64
	asked   uint64 // by readers, and not here yet
	rank    schedule.Rank
	elem    *list.Element
	waiting []*attempt
}

type transfer struct {
	file  int32
	parts uint64
	from  *region // nil is the origin
}

func (w *world) loadData() {
	w.origins = make([]origin, len(w.Origins))
	origins := map[string]*origin{}
	for i, o := range w.Origins {
		w.origins[i].rate, origins[o.Name] = o.EgressBytesPerS, &w.origins[i]
	}
	for _, f := range w.Files {
		w.files = append(w.files, file{f.Size, origins[f.Origin]})
	}
	w.byName = map[string]*region{}
	for _, r := range w.Regions {
		reg := &region{
			name: r.Name, online: r.OnlineAtStart, rate: r.LinkBytesPerS, capacity: float64(r.CacheBytes()),
			copies: map[int32]*replica{}, ranks: map[int32]schedule.Rank{}, seen: map[int32]uint64{},
		}
		w.regions, w.byName[r.Name] = append(w.regions, reg), reg
	}
}

func (w *world) warmCaches() {
	for _, r := range w.regions {
		if r.online {
			w.declare(r)
		}
	}
	index := w.FileIndex()
	for _, warm := range w.Warm {
		w.store(w.byName[warm.Region], int32(index[warm.File]), schedule.Whole)
	}
}

// declare tells the scheduler of r's cache and all that it holds.
func (w *world) declare(r *region) {
	w.sched.AddCache(r.name, r.name)
	w.sched.SetTraffic(r.name, schedule.Traffic{Capacity: int64(r.capacity)})
	for rank := range r.byRank {
		for e := r.byRank[rank].Front(); e != nil; e = e.Next() {
			c := e.Value.(*replica)
			w.sched.SetWarmth(r.name, uint64(c.file), c.parts)
		}
	}
}

// touch returns r's replica of a file, which becomes the most recently used of its rank.
func (r *region) touch(id int32) *replica {
	c := r.copies[id]
	if c != nil {
		r.byRank[c.rank].MoveToBack(c.elem)
		return c
	}
	c = &replica{file: id, rank: schedule.Ordinary}
	if rank, ok := r.ranks[id]; ok {
		c.rank = rank
	}
	c.elem, r.copies[id] = r.byRank[c.rank].PushBack(c), c
	return c
}

func (w *world) obey(o schedule.Orders) {
	r := w.byName[o.Region]
	for _, id := range o.Unstage {
		r.staging = slices.DeleteFunc(r.staging, func(t transfer) bool { return t.file == int32(id) })
	}
	for _, st := range o.Stage {
		r.staging = append(r.staging, transfer{int32(st.File), st.Parts, w.byName[st.From]})
	}
	for _, rk := range o.Ranks {
		id := int32(rk.File)
		if r.ranks[id] = rk.Rank; rk.Rank == schedule.Ordinary {
			delete(r.ranks, id)
		}
		if c := r.copies[id]; c != nil && c.rank != rk.Rank {
			r.byRank[c.rank].Remove(c.elem)
			c.rank, c.elem = rk.Rank, r.byRank[rk.Rank].PushBack(c)
		}
	}
}

// store puts parts of a file into r's cache, evicts to make room, and wakes the readers that waited.
func (w *world) store(r *region, id int32, parts uint64) {
	c, f := r.touch(id), &w.files[id]
	r.used += f.bytes(parts &^ c.parts)
	r.backlog -= f.bytes(parts & c.asked)
	c.parts, c.asked = c.parts|parts, c.asked&^parts
	w.sched.SetWarmth(r.name, uint64(id), c.parts)
	waiting := c.waiting
	c.waiting = nil
	for _, a := range waiting {
		w.advance(a)
	}
	for rank := range r.byRank {
		for e := r.byRank[rank].Front(); e != nil && r.used > r.capacity; {
			victim := e.Value.(*replica)
			if e = e.Next(); victim != c && victim.asked == 0 {
				w.evict(r, victim)
			}
		}
	}
}

func (w *world) evict(r *region, c *replica) {
	r.used -= w.files[c.file].bytes(c.parts)
	r.byRank[c.rank].Remove(c.elem)
	delete(r.copies, c.file)
	w.sched.SetWarmth(r.name, uint64(c.file), 0)
}

// ask has the link bring what r lacks of the parts, and returns their size.
func (w *world) ask(r *region, c *replica, parts uint64) float64 {
	if parts &^= c.parts | c.asked; parts == 0 {
		return 0
	}
	bytes := w.files[c.file].bytes(parts)
	c.asked |= parts
	r.backlog += bytes
	r.demand = append(r.demand, transfer{c.file, parts, nil})
	return bytes
}

// flow runs the links for one step. Regions take turns to draw first on the origins.
func (w *world) flow() {
	for i := range w.origins {
		w.origins[i].budget = min(w.origins[i].budget, 0) + w.origins[i].rate*w.step
	}
	for _, r := range w.regions {
		r.spare = r.rate * (w.step - min(max(r.outbound-w.now, 0), w.step))
	}
	w.turn++
	for i := range w.regions {
		r := w.regions[(i+w.turn)%len(w.regions)]
		if !r.online {
			continue
		}
		before := r.fetched
		budget := r.rate * w.step
		budget = w.carry(r, &r.demand, budget)
		if len(r.demand) == 0 {
			budget = w.carry(r, &r.staging, budget)
		}
		r.busy += w.step - budget/r.rate
		w.sched.SetTraffic(r.name, schedule.Traffic{Capacity: int64(r.capacity), Fetched: int64(r.fetched - before), Backlog: int64(max(r.backlog, 0))})
	}
}

// holds reports whether r, which may be nil, can send the parts to another region.
func (r *region) holds(id int32, parts uint64) bool {
	return r != nil && r.online && r.copies[id] != nil && parts&^r.copies[id].parts == 0
}

// carry spends the link's budget on a queue of transfers, and returns what is left of it.
func (w *world) carry(r *region, queue *[]transfer, budget float64) float64 {
	for len(*queue) > 0 {
		t := &(*queue)[0]
		if c := r.copies[t.file]; c != nil {
			t.parts &^= c.parts
		}
		if t.parts == 0 {
			*queue = (*queue)[1:]
			continue
		}
		f := &w.files[t.file]
		egress := &f.origin.budget
		if t.from.holds(t.file, t.parts) {
			egress = &t.from.spare
		}
		sent := max(0, min(budget, *egress, f.bytes(t.parts)-r.credit))
		budget, *egress, r.credit = budget-sent, *egress-sent, r.credit+sent
		var landed uint64
		for part := f.bytes(1); t.parts != 0 && r.credit >= part*(1-1e-9); r.credit -= part {
			landed |= t.parts & -t.parts
			t.parts &= t.parts - 1
		}
		id, done := t.file, t.parts == 0
		if landed != 0 {
			r.fetched += f.bytes(landed)
			if egress == &f.origin.budget {
				r.fromOrigins += f.bytes(landed)
				r.distinct += f.bytes(landed &^ r.seen[id])
				r.seen[id] |= landed
			}
			w.store(r, id, landed)
		}
		if !done {
			break
		}
	}
	return budget
}

// moveCache applies an event to a whole region's cache or link.
func (w *world) moveCache(r *region, m scenario.Move) {
	switch {
	case m.Action == scenario.Throttle:
		r.rate *= m.Factor
	case m.Action == scenario.Join && !r.online:
		r.online, r.joined = true, w.now
		w.declare(r)
	case m.Stops() && m.Action != scenario.Reclaim:
		r.online, r.staging = false, nil
		w.sched.RemoveCache(r.name)
	}
}
