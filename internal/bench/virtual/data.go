package virtual

import (
	"cmp"
	"slices"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/data/content"
)

type origin struct {
	server
	*reader
	rate, budget float64
	holders      []*origin // of its files: itself, and then its mirrors
}

type file struct {
	size    int64
	origin  *origin
	copies  *replica // the first, of any region
	hasTree bool
	// description is the blocks at both ends, which say where its columns are.
	description int32
}

// source is the origin that sends a file now, or nil. Caches choose among mirrors by the file's id.
func (w *world) source(id int32) *origin {
	up := make([]*origin, 0, 4)
	for _, o := range w.files[id].origin.holders {
		if o.reachable() && w.Files[id].AddedS <= w.now {
			up = append(up, o)
		}
	}
	return content.First(uint64(id), up, func(o *origin) (string, int64) { return o.name, 1 })
}

// A site's link carries what its pilots read and upload.
type site struct {
	in, out *pipe
	notices []notice
	leaving int // last saves on their way out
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
	files    []file                  // the world's
	ranks    map[int32]schedule.Rank // of the files of which it has no replica
	seen     map[int32]holding       // ever fetched from an origin
	demand   []transfer
	parked   []transfer // demand for which no origin is up
	staging  []transfer
	out      *pipe                   // for outputs, at what the link has left
	in       *pipe                   // for what is no file, ahead of those
	software map[scenario.Label]bool // by user
	stores   []*store
	cutUntil float64
	island   *island // while it is cut off for long
	stock    []schedule.JobID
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
	file int32
	portion
	selections []uint64 // that it was ordered for
	from       *region  // nil is the origin
	credit     float64  // bytes that have come toward the next part
	pass       *pass    // that it has waited for
}

func (w *world) loadData() {
	w.origins = map[string]*origin{}
	for _, o := range w.Origins {
		w.origins[o.Name] = &origin{server: server{name: o.Name}, rate: o.EgressBytesPerS, reader: newReader(o, w.SpoolBytes())}
		w.limited = w.limited || o.Limited()
	}
	for name, o := range w.origins {
		for _, holder := range w.Holders(name) {
			o.holders = append(o.holders, w.origins[holder])
		}
	}
	w.files = make([]file, len(w.Files))
	for i, f := range w.Files {
		w.files[i] = file{size: f.Size, origin: w.origins[f.Origin]}
		if w.AsReplayed { // whose files are small, though blocks are not
			w.files[i].description = 2 * content.BlockSize
		}
	}
	goodput := cmp.Or(w.Goodput, 1)
	w.byName, w.caches = map[string]*region{}, map[string]*cache{}
	for _, r := range w.Regions {
		reg := &region{
			name: r.Name, rate: goodput * r.LinkBytesPerS, out: &pipe{}, in: &pipe{}, software: map[scenario.Label]bool{},
			files: w.files, ranks: map[int32]schedule.Rank{}, seen: map[int32]holding{},
		}
		for _, n := range r.CacheNodes {
			w.caches[n.Name] = &cache{server: server{name: n.Name, down: !r.OnlineAtStart}, region: reg, size: n.Bytes, serving: w.newPipe(goodput * n.ServeBytesPerS)}
			reg.caches = append(reg.caches, w.caches[n.Name])
		}
		w.regions, w.byName[r.Name] = append(w.regions, reg), reg
	}
	w.sites, w.stores = map[string]*site{}, map[string]*store{}
	for _, s := range w.Sites {
		w.sites[s.Name] = &site{in: w.newPipe(s.LinkBytesPerS), out: w.newPipe(s.LinkBytesPerS)}
	}
	addStore := func(to *[]*store, name, site string) {
		w.stores[name] = w.newStore(name, site)
		*to = append(*to, w.stores[name])
	}
	for i := range scenario.Stores {
		addStore(&w.central, scenario.StoreName(i), "")
	}
	regions := w.SiteRegions()
	for _, s := range w.RegionalStores {
		addStore(&w.byName[regions[s.Site]].stores, s.Name, s.Site)
	}
}

func (w *world) warmCaches() {
	for _, warm := range w.Warm {
		id := w.archive.Index(warm.File)
		w.store(w.byName[warm.Region], id, portion{parts: schedule.Whole})
		w.files[id].hasTree = true // since it was once sent
	}
	w.passTheDay()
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

// ask has the link bring what r lacks of a portion and has not asked for, and returns its size.
func (w *world) ask(r *region, c *replica, p portion) float64 {
	p.parts &^= c.wanted.parts
	bytes := w.blocks.add(&w.files[c.file], &c.wanted, p)
	if bytes > 0 {
		c.owed, r.backlog = c.owed+bytes, r.backlog+bytes
		r.demand = append(r.demand, transfer{file: c.file, portion: p})
	}
	return bytes
}

// unpark has the misses that found no origin try again.
func (w *world) unpark() {
	for _, r := range w.regions {
		r.demand, r.parked = append(r.parked, r.demand...), nil
	}
}

// flow runs the links and pipes for one step. Regions take turns to draw first on the origins.
// A region's way out carries steps' outputs first, then jobs' outputs, and then what it lends.
func (w *world) flow() {
	for _, o := range w.origins {
		o.budget = min(o.budget, 0) + o.rate*w.step
	}
	for _, r := range w.regions {
		if r.spare = 0; !w.cutOff(r) {
			r.spare = r.out.run(r.rate * (w.step - min(max(r.outbound-w.now, 0), w.step)))
		}
	}
	w.turn++
	for i := range w.regions {
		r := w.regions[(i+w.turn)%len(w.regions)]
		if len(r.up) == 0 || w.cutOff(r) {
			continue
		}
		before := r.fetched
		budget := max(r.rate*w.step-r.parts, 0)
		r.parts -= r.rate*w.step - budget
		budget = w.carry(r, &r.demand, r.in.run(budget))
		if len(r.demand) == 0 {
			budget = w.carry(r, &r.staging, budget)
		}
		r.busy += w.step - budget/r.rate
		traffic := r.up[0].traffic() // the first accounts for the whole link
		traffic.Fetched, traffic.Backlog = int64(r.fetched-before), int64(max(r.backlog, 0))
		w.sched.SetTraffic(r.up[0].name, traffic)
	}
	for _, o := range w.Origins {
		w.runPasses(w.origins[o.Name])
	}
	for _, p := range w.pipes {
		p.run(min(p.rate*w.step, p.most(w.step)))
	}
}

// lender returns the cache that can send a transfer from another region, or nil.
func (w *world) lender(t *transfer) *cache {
	if t.from == nil || w.cutOff(t.from) {
		return nil
	} else if c := t.from.copyOf(t.file); c != nil && w.blocks.lacking(&w.files[t.file], &c.held, t.portion) == 0 {
		return c.cache
	}
	return nil
}

// carry spends the link's budget on a queue of transfers, and returns what is left of it.
// Orders go on past one whose source has sent all that it can, since caches stage from each source side by side.
func (w *world) carry(r *region, queue *[]transfer, budget float64) float64 {
	for i := 0; i < len(*queue) && budget > 0; {
		t := &(*queue)[i]
		c := r.copyOf(t.file)
		if c != nil {
			t.parts &^= c.held.parts
		}
		if queue == &r.demand && t.parts != 0 && w.source(t.file) == nil {
			r.parked, t.parts = append(r.parked, *t), 0
			for _, a := range r.touch(t.file).waiting {
				w.watchStall(a, t.file)
			}
		}
		if t.parts == 0 {
			w.selections.filled(c, t)
		} else if p := w.awaitPass(t); p != nil && queue == &r.demand {
			p.misses = append(p.misses, miss{*t, r})
			t.parts = 0
		} else if p != nil {
			i++
			continue
		}
		if t.parts == 0 && i == 0 {
			*queue = (*queue)[1:]
			continue
		} else if t.parts == 0 {
			*queue = slices.Delete(*queue, i, i+1)
			continue
		}
		if queue == &r.staging && !w.mayStage(r, t) {
			break
		}
		sent, done := w.send(r, t, budget)
		if budget -= sent; queue == &r.demand {
			w.meter.Missed += sent
		}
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
	f, held, lender, origin := &w.files[t.file], &holding{}, w.lender(t), w.source(t.file)
	if c := r.copyOf(t.file); c != nil {
		held = &c.held
	}
	var egress *float64
	switch {
	case lender != nil:
		egress, budget = &t.from.spare, min(budget, lender.serving.aside(w.step))
	case origin != nil:
		egress = &origin.budget
	default:
		return 0, false
	}
	sent = max(0, min(budget, *egress, w.blocks.lacking(f, held, t.portion)-t.credit))
	if lender == nil && w.limited {
		sent = w.ranges(origin.reader, t, sent)
	}
	*egress, t.credit = *egress-sent, t.credit+sent
	if lender == nil {
		w.meter.FromOrigins += sent
	} else if w.meter.Lent += sent; lender.serving != nil {
		lender.serving.debt += sent
	}
	landed, bytes := portion{columns: t.columns}, 0.0
	for t.parts != 0 {
		next := t.parts & -t.parts
		part := w.blocks.lacking(f, held, portion{t.columns, next})
		if t.credit < part*(1-1e-9) {
			break
		}
		t.credit, t.parts, landed.parts, bytes = t.credit-part, t.parts&^next, landed.parts|next, bytes+part
	}
	id, done := t.file, t.parts == 0
	if landed.parts != 0 {
		if r.fetched += bytes; lender == nil {
			seen := r.seen[id]
			r.fromOrigins, r.distinct = r.fromOrigins+bytes, r.distinct+w.blocks.add(f, &seen, landed)
			r.seen[id] = seen
			w.noteLanding(r, id, bytes)
		}
		w.store(r, id, landed)
	}
	return sent, done
}
