package schedule

import (
	"math/bits"
	"slices"
)

// A cache is one of a region's cache servers.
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

	stakes                    []stake
	origin                    *source
	density                   float32 // waiting core-seconds per byte
	stamp                     uint32
	reads                     uint8 // jobs that have started on it, up to two
	staged                    bool
	active, hurried, unranked bool
}

// A holding is what one cache has of a file.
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

// An input is a file that a job reads.
type input struct {
	file       *file
	reader     int32
	first, end uint32 // the steps that read it
}

// file returns the file with that id, and makes it if it is new.
func (s *grid) file(id uint64) *file {
	f := s.files[id]
	if f == nil {
		f = &file{id: id}
		s.files[id] = f
	}
	return f
}

// forget drops f if nothing refers to it.
func (s *grid) forget(f *file) {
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

// eachRegion calls fn once for each region that holds some of f.
func (f *file) eachRegion(fn func(r *region, parts uint64)) {
	for i, h := range f.held {
		r := h.cache.region
		if !slices.ContainsFunc(f.held[:i], func(o holding) bool { return o.cache.region == r }) {
			fn(r, f.parts(r))
		}
	}
}

// unindex undoes index.
func (s *grid) unindex(j *job) {
	j.weigh(-1)
	for i := range j.inputs {
		f, at := j.inputs[i].file, j.inputs[i].reader
		n := len(f.readers) - 1
		last := f.readers[n]
		f.readers[at], last.job.inputs[last.input].reader = last, at
		f.readers = slices.Delete(f.readers, n, n+1)
		s.forget(f)
	}
}

// A stake is a region's interest in a file, beyond holding it.
type stake struct {
	region   *region
	runs     int32 // attempts there that read it
	pins     int32 // of those, the ones whose inputs the caches can keep
	transfer *transfer
	// fed is the bytes of it that those are expected to fetch yet, which are set aside in cache.
	fed   int64
	cache *cache
}

// feed changes what is set aside.
func (st *stake) feed(bytes int64) {
	if bytes != 0 {
		st.fed += bytes
		st.cache.fed += bytes
	}
}

// count adds an attempt of j, or with a sign of -1 takes it off.
func (st *stake) count(j *job, sign int32) {
	st.runs += sign
	if !j.passes {
		st.pins += sign
	}
}

// least is the lowest rank that the file may have in the region.
func (st *stake) least() Rank {
	switch {
	case st == nil:
	case st.pins > 0:
		return Pinned
	case st.transfer != nil:
		return NeededSoon
	}
	return 0
}

// find returns r's stake in f, or nil.
func (f *file) find(r *region) *stake {
	for i := range f.stakes {
		if f.stakes[i].region == r {
			return &f.stakes[i]
		}
	}
	return nil
}

// stake is like find, but makes one.
func (f *file) stake(r *region) *stake {
	if st := f.find(r); st != nil {
		return st
	}
	f.stakes = append(f.stakes, stake{region: r})
	return &f.stakes[len(f.stakes)-1]
}

// lacks reports whether r neither holds all of f nor has ordered it.
func (f *file) lacks(r *region) bool {
	st := f.find(r)
	return f.size > 0 && f.parts(r) != Whole && (st == nil || st.transfer == nil)
}

// maxSample is how many of a file's readers stand for all of them.
const maxSample = 32

// sample returns the step at which to go through f's readers.
func (f *file) sample() int { return len(f.readers)/maxSample + 1 }

// copied reports whether some cache holds all of f.
func (f *file) copied() bool {
	return slices.ContainsFunc(f.held, func(h holding) bool { return h.parts == Whole })
}

// index lists j under its inputs, and works out what each region lacks of them.
func (s *grid) index(j *job) {
	j.spots = make([]spot, len(s.regions))
	fresh := spot{lack: j.bytes, absent: j.sized()}
	for i := range j.spots {
		j.spots[i] = fresh
	}
	for i := range j.inputs {
		f := j.inputs[i].file
		j.inputs[i].reader = int32(len(f.readers))
		f.readers = append(f.readers, reader{j, int32(i)})
		f.eachRegion(func(r *region, parts uint64) {
			j.spots[r.index].lack -= f.size - f.bytes(^parts)
			if parts == Whole && f.size > 0 {
				j.spots[r.index].absent--
			}
		})
		for _, st := range f.stakes {
			if st.transfer != nil {
				j.spots[st.region.index].lack -= f.bytes(^f.parts(st.region))
			}
		}
	}
	j.weigh(1)
}

// weigh adds j's work to the density of its inputs, or with a sign of -1 takes it off.
func (j *job) weigh(sign float64) {
	density := float32(sign * j.work() / float64(j.bytes+1))
	for _, in := range j.inputs {
		in.file.density += density
	}
}

// heldIn reports whether r holds all of f.
func (f *file) heldIn(r *region) bool { return f.size == 0 || f.parts(r) == Whole }
