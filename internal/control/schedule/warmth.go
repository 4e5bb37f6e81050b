package schedule

import (
	"maps"
	"math"
	"math/bits"
	"slices"
)

// Whole is the mask of a file whose 64ths are all held.
const Whole = math.MaxUint64

type region struct {
	roomSearch
	name     string
	index    int
	caches   []*cache
	cores    int // of pilots that take work
	busy     int // of those
	lendable int // cores that factories could add
	link
	outlook
	crowding
	ledger ledger

	shapes     []*shape
	shapeByKey map[shapeKey]*shape
	boards     [tiers]board
	offers     []*offer
	offerByKey map[offerKey]*offer
	stirred    [tiers]bool // the board has changed, so pilots that found nothing should look again
	fresh      []*pilot    // that have not looked since their free part grew
}

func (r *region) stir() {
	for t := range r.stirred {
		r.stirred[t] = true
	}
}

type cache struct {
	name   string
	region *region
	files  map[uint64]*file

	room
	backlog int64
}

// A file is known while a cache holds part of it or a job in the window reads it.
type file struct {
	id      uint64
	size    int64 // 0 until a job has named it
	held    []holding
	readers []reader

	// The planner's.
	stakes                    []stake
	origin                    *outlet
	density                   float32 // waiting core-seconds per byte
	stamp                     uint32
	reads                     uint8 // jobs that have started on it, up to two
	staged                    bool
	active, hurried, unranked bool
}

type holding struct {
	cache *cache
	parts uint64
	rank  Rank // as the cache was last told
}

// reader and input point at each other, so that a job leaves a popular file's list in constant time.
type reader struct {
	job   *job
	input int32
}

type input struct {
	file   *file
	reader int32
}

func (s *Scheduler) region(name string) *region {
	for _, r := range s.regions {
		if r.name == name {
			return r
		}
	}
	r := &region{name: name, index: len(s.regions), shapeByKey: map[shapeKey]*shape{}, offerByKey: map[offerKey]*offer{}}
	for t := range r.boards {
		r.boards[t].index = r.index*int(tiers) + t
		if s.policy.ranked(tier(t)) {
			r.boards[t].anyone = s.anyone
		}
	}
	r.limit, r.metered = s.cfg.Links[name], s.now
	s.regions = append(s.regions, r)
	for _, j := range s.window {
		j.spots = append(j.spots, spot{missing: j.bytes, lack: j.bytes})
		s.placeIn(j, r)
	}
	return r
}

func (s *Scheduler) file(id uint64) *file {
	f := s.files[id]
	if f == nil {
		f = &file{id: id}
		s.files[id] = f
	}
	return f
}

func (s *Scheduler) forget(f *file) {
	if len(f.held) == 0 && len(f.readers) == 0 && !f.active {
		delete(s.files, f.id)
	}
}

// parts returns the 64ths of f that r holds.
func (f *file) parts(r *region) (parts uint64) {
	for _, h := range f.held {
		if h.cache.region == r {
			parts |= h.parts
		}
	}
	return parts
}

// bytes returns the size of the given 64ths of f, rounded up so that no part counts as nothing.
func (f *file) bytes(parts uint64) int64 {
	n := int64(bits.OnesCount64(parts))
	return f.size/64*n + (f.size%64*n+63)/64
}

// AddCache declares a cache, which holds nothing until it says so. Declaring it again empties it.
func (s *Scheduler) AddCache(name, region string) {
	s.RemoveCache(name)
	c := &cache{name: name, region: s.region(region), files: map[uint64]*file{}}
	c.region.caches = append(c.region.caches, c)
	c.region.resize()
	s.caches[name] = c
	s.policy.reset(c.region)
}

// RemoveCache forgets a cache and all that it held.
func (s *Scheduler) RemoveCache(name string) {
	c := s.caches[name]
	if c == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(c.files)) {
		c.region.ledger.pardon(id)
		s.SetWarmth(name, id, 0)
	}
	c.region.caches = without(c.region.caches, c)
	c.region.resize()
	delete(s.caches, name)
	c.region.orders.Ranks = slices.DeleteFunc(c.region.orders.Ranks, func(rk Ranked) bool { return rk.Cache == name })
	s.policy.reset(c.region)
}

// SetWarmth records which 64ths of a file a declared cache now holds.
func (s *Scheduler) SetWarmth(cacheName string, id, parts uint64) {
	c := s.caches[cacheName]
	if c == nil {
		return
	}
	f, r := s.file(id), c.region
	before := f.parts(r)
	switch at := slices.IndexFunc(f.held, func(h holding) bool { return h.cache == c }); {
	case at >= 0 && parts != 0:
		f.held[at].count(f, -1)
		f.held[at].parts = parts
		f.held[at].count(f, 1)
	case at >= 0:
		if f.held[at].rank != Ordinary {
			r.orders.Ranks = append(r.orders.Ranks, Ranked{c.name, id, Ordinary})
		}
		f.held[at].count(f, -1)
		f.held = slices.Delete(f.held, at, at+1)
		delete(c.files, id)
	case parts != 0:
		f.held = append(f.held, holding{c, parts, Ordinary})
		c.files[id] = f
	}
	change := f.bytes(^f.parts(r)) - f.bytes(^before)
	s.policy.warmed(f, r, change, before)
	if change != 0 {
		for _, rd := range f.readers {
			rd.job.spots[r.index].missing += change
			s.placeIn(rd.job, r)
		}
	}
	s.forget(f)
}

// Warmth returns, for each region that holds any of the inputs, how many of their bytes it holds.
func (s *Scheduler) Warmth(inputs []Input) map[string]int64 {
	warm := map[string]int64{}
	for _, in := range inputs {
		if known := s.files[in.File]; known != nil {
			f := file{size: in.Size, held: known.held}
			f.eachRegion(func(r *region, parts uint64) { warm[r.name] += f.size - f.bytes(^parts) })
		}
	}
	return warm
}

// eachRegion calls fn once for each region that holds some of f.
func (f *file) eachRegion(fn func(r *region, parts uint64)) {
	for i, h := range f.held {
		r := h.cache.region
		if !slices.ContainsFunc(f.held[:i], func(o holding) bool { return o.cache.region == r }) {
			fn(r, f.parts(r))
		}
	}
}

// index lists j under its inputs, and works out what each region lacks of them.
func (s *Scheduler) index(j *job) {
	j.spots = make([]spot, len(s.regions))
	for i := range j.spots {
		j.spots[i].missing = j.bytes
	}
	for i := range j.inputs {
		f := j.inputs[i].file
		j.inputs[i].reader = int32(len(f.readers))
		f.readers = append(f.readers, reader{j, int32(i)})
		f.eachRegion(func(r *region, parts uint64) { j.spots[r.index].missing -= f.size - f.bytes(^parts) })
	}
	for i := range j.spots {
		j.spots[i].lack = j.spots[i].missing
	}
}

func (s *Scheduler) unindex(j *job) {
	for i := range j.inputs {
		f, at := j.inputs[i].file, j.inputs[i].reader
		n := len(f.readers) - 1
		last := f.readers[n]
		f.readers[at], last.job.inputs[last.input].reader = last, at
		f.readers = slices.Delete(f.readers, n, n+1)
		s.forget(f)
	}
}
