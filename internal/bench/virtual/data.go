package virtual

import (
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

// A region is some caches behind one link. Readers' misses cross the link in order, before any staging.
type region struct {
	name     string
	rate     float64
	caches   []*cache
	up       []*cache
	copies   map[int32]*replica
	ranks    map[int32]schedule.Rank
	seen     map[int32]uint64 // parts ever fetched from an origin
	demand   []transfer
	staging  []transfer
	backlog  float64 // bytes of demand
	parts    float64 // bytes of steps' outputs that are coming in, ahead of all else
	outbound float64 // when the link has sent the outputs given to it
	spare    float64 // bytes that it can send to other regions in this step, beside those

	fetched               float64
	fromOrigins, distinct float64 // of those bytes
	busy                  float64 // seconds' worth of the link that were used
	joined                float64
	work                  float64
}

type transfer struct {
	file   int32
	parts  uint64
	from   *region // nil is the origin
	credit float64 // bytes that have come toward the next part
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
	w.byName, w.caches = map[string]*region{}, map[string]*cache{}
	for _, r := range w.Regions {
		reg := &region{
			name: r.Name, rate: r.LinkBytesPerS,
			copies: map[int32]*replica{}, ranks: map[int32]schedule.Rank{}, seen: map[int32]uint64{},
		}
		for _, n := range r.CacheNodes {
			w.caches[n.Name] = &cache{name: n.Name, region: reg, size: n.Bytes}
			reg.caches = append(reg.caches, w.caches[n.Name])
		}
		w.regions, w.byName[r.Name] = append(w.regions, reg), reg
	}
}

func (w *world) warmCaches() {
	index := w.FileIndex()
	for _, warm := range w.Warm {
		w.store(w.byName[warm.Region], int32(index[warm.File]), schedule.Whole)
	}
	for i, r := range w.regions {
		for _, c := range r.caches {
			w.vacate(c)
		}
		for _, c := range r.caches {
			if w.Regions[i].OnlineAtStart {
				w.startCache(c)
			}
		}
	}
}

// ask has the link bring what r lacks of the parts, and returns their size.
func (w *world) ask(r *region, c *replica, parts uint64) float64 {
	if parts &^= c.parts | c.asked; parts == 0 {
		return 0
	}
	bytes := w.files[c.file].bytes(parts)
	c.asked |= parts
	r.backlog += bytes
	r.demand = append(r.demand, transfer{file: c.file, parts: parts})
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
		if len(r.up) == 0 {
			continue
		}
		before := r.fetched
		budget := max(r.rate*w.step-r.parts, 0)
		r.parts -= r.rate*w.step - budget
		budget = w.carry(r, &r.demand, budget)
		if len(r.demand) == 0 {
			budget = w.carry(r, &r.staging, budget)
		}
		r.busy += w.step - budget/r.rate
		traffic := r.up[0].traffic() // the first accounts for the whole link
		traffic.Fetched, traffic.Backlog = int64(r.fetched-before), int64(max(r.backlog, 0))
		w.sched.SetTraffic(r.up[0].name, traffic)
	}
}

// holds reports whether r, which may be nil, can send the parts to another region.
func (r *region) holds(id int32, parts uint64) bool {
	return r != nil && r.copies[id] != nil && parts&^r.copies[id].parts == 0
}

// carry spends the link's budget on a queue of transfers, and returns what is left of it.
// Orders go on past one whose source has sent all that it can, since caches stage from each source side by side.
func (w *world) carry(r *region, queue *[]transfer, budget float64) float64 {
	for i := 0; i < len(*queue) && budget > 0; {
		t := &(*queue)[i]
		if c := r.copies[t.file]; c != nil {
			t.parts &^= c.parts
		}
		if t.parts == 0 && i == 0 {
			*queue = (*queue)[1:]
			continue
		} else if t.parts == 0 {
			*queue = slices.Delete(*queue, i, i+1)
			continue
		}
		if queue == &r.staging && !w.mayStage(r, t.file) {
			break
		}
		sent, done := w.send(r, t, budget)
		budget -= sent
		if !done && queue == &r.demand {
			break
		} else if !done {
			i++
		}
	}
	return budget
}

// send moves as much of a transfer as the budget and its source allow.
func (w *world) send(r *region, t *transfer, budget float64) (sent float64, done bool) {
	f := &w.files[t.file]
	egress := &f.origin.budget
	if t.from.holds(t.file, t.parts) {
		egress = &t.from.spare
	}
	sent = max(0, min(budget, *egress, f.bytes(t.parts)-t.credit))
	*egress, t.credit = *egress-sent, t.credit+sent
	var landed uint64
	for part := f.bytes(1); t.parts != 0 && t.credit >= part*(1-1e-9); t.credit -= part {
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
	return sent, done
}
