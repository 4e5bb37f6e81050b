package state

import (
	"math/bits"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
)

// A cache is one of a region's cache servers.
type Cache struct {
	Name   string
	Region *Region
	Files  map[uint64]*File

	Room
	Backlog int64
}

// A file is known while a cache holds part of it or a job in the window reads it.
type File struct {
	ID      uint64
	Size    int64 // 0 until a job has named it
	Held    []Holding
	Readers []Reader
	Stored  *Region // whose stores have it. It counts as held there, since caches read those with no link.

	Stakes                    []Stake
	Origin                    *Source
	Density                   float32 // waiting core-seconds per byte
	Stamp                     uint32
	Reads                     uint8 // jobs that have started on it, up to two
	Expected                  bool  // it is likely to be read, whether or not a job waits for it
	Staged                    bool
	Scan                      Scan
	Active, Hurried, Unranked bool
}

// A Scan follows a file that no cache had until a task needed it, for as long as no other task reads it. The zero value is that of any other file.
type Scan struct {
	On   bool
	task uint32 // 1 more than its id, once a job has started
}

// Read takes a task that starts a job on the file.
func (s *Scan) Read(t *Task) {
	id := uint32(t.ID + 1)
	s.On, s.task = s.On && (s.task == 0 || s.task == id), id
}

// Done reports whether the file was fetched for the only task that has read it.
func (s Scan) Done() bool { return s.On && s.task != 0 }

// A holding is what one cache has of a file.
type Holding struct {
	Cache *Cache
	Blocks
	Rank    spec.Rank // as the cache was last told
	Surplus bool      // other copies are likely to be of more use
}

// Reader and input point at each other, so that a job leaves a popular file's list in constant time.
type Reader struct {
	Job   *Job
	Input int32
}

// An input is a file that a job reads.
type Input struct {
	File       *File
	Reader     int32
	First, End uint32 // the steps that read it
}

// File returns the file with that id, and makes it if it is new.
func (s *Grid) File(id uint64) *File {
	f := s.Files[id]
	if f == nil {
		f = &File{ID: id}
		s.Files[id] = f
	}
	return f
}

// Forget drops f if nothing refers to it.
func (s *Grid) Forget(f *File) {
	if len(f.Held) == 0 && len(f.Readers) == 0 && !f.Active {
		delete(s.Files, f.ID)
	}
}

// In returns the blocks of f that r holds.
func (f *File) In(r *Region) Blocks {
	if f.Stored == r {
		return Blocks{Parts: spec.Whole}
	}
	return f.Cached(r)
}

// NoteStored takes word that a region's stores have f, or are away. It comes too late once jobs or orders count on the opposite.
func (s *Grid) NoteStored(f *File, in spec.Input) {
	if in.Stored != "" && len(f.Readers)+len(f.Stakes) == 0 {
		f.Stored = s.Region(in.Stored)
	} else if in.StoresAway && len(f.Readers) == 0 {
		f.Stored = nil
	}
}

// Cached returns the blocks of f that r's caches hold.
func (f *File) Cached(r *Region) (held Blocks) {
	for i := range f.Held {
		if h := &f.Held[i]; h.Cache.Region == r {
			held = held.union(h.Blocks)
		}
	}
	return held
}

// Promised returns the blocks of f that r holds or has ordered.
func (f *File) Promised(r *Region) Blocks {
	if t := f.Transfer(r); t != nil {
		return t.Goal
	}
	return f.In(r)
}

// Transfer returns r's order for f, or nil. It has one at a time.
func (f *File) Transfer(r *Region) *Transfer {
	if st := f.Find(r); st != nil {
		return st.Transfer
	}
	return nil
}

// Bytes returns the size of the given 64ths of f, rounded up so that no part counts as nothing.
func (f *File) Bytes(parts uint64) int64 {
	n := int64(bits.OnesCount64(parts))
	return f.Size/64*n + (f.Size%64*n+63)/64
}

// EachRegion calls fn once for each region that holds some of f.
func (f *File) EachRegion(fn func(r *Region, held Blocks)) {
	if f.Stored != nil {
		fn(f.Stored, f.In(f.Stored))
	}
	for i, h := range f.Held {
		r := h.Cache.Region
		if r != f.Stored && !slices.ContainsFunc(f.Held[:i], func(o Holding) bool { return o.Cache.Region == r }) {
			fn(r, f.In(r))
		}
	}
}

// Unindex undoes index.
func (s *Grid) Unindex(j *Job) {
	j.Weigh(-1)
	for i := range j.Inputs {
		f, at := j.Inputs[i].File, j.Inputs[i].Reader
		n := len(f.Readers) - 1
		last := f.Readers[n]
		f.Readers[at], last.Job.Inputs[last.Input].Reader = last, at
		f.Readers = slices.Delete(f.Readers, n, n+1)
		s.Forget(f)
	}
}

// A stake is a region's interest in a file, beyond holding it.
type Stake struct {
	Region   *Region
	Runs     int32 // attempts there that read it
	Pins     int32 // of those, the ones whose inputs the caches can keep
	Transfer *Transfer
	// Fed is the bytes of it that those are expected to fetch yet, which are set aside in cache.
	Fed   int64
	Cache *Cache
}

// Feed changes what is set aside.
func (st *Stake) Feed(bytes int64) {
	if bytes != 0 {
		st.Fed += bytes
		st.Cache.Fed += bytes
	}
}

// Count adds an attempt of j, or with a sign of -1 takes it off.
func (st *Stake) Count(j *Job, sign int32) {
	st.Runs += sign
	if !j.Passes {
		st.Pins += sign
	}
}

// Pinned reports whether running jobs keep the file in the region.
func (st *Stake) Pinned() bool { return st != nil && st.Pins > 0 }

// Least is the lowest rank that the file may have in the region.
func (st *Stake) Least() spec.Rank {
	switch {
	case st == nil:
	case st.Pins > 0:
		return spec.Pinned
	case st.Transfer != nil:
		return spec.NeededSoon
	}
	return 0
}

// Find returns r's stake in f, or nil.
func (f *File) Find(r *Region) *Stake {
	for i := range f.Stakes {
		if f.Stakes[i].Region == r {
			return &f.Stakes[i]
		}
	}
	return nil
}

// Stake is like find, but makes one.
func (f *File) Stake(r *Region) *Stake {
	if st := f.Find(r); st != nil {
		return st
	}
	f.Stakes = append(f.Stakes, Stake{Region: r})
	return &f.Stakes[len(f.Stakes)-1]
}

// Lacks reports whether r could order a selection of f: it does not hold that, and has no order for the file.
func (f *File) Lacks(r *Region, s *Selection) bool {
	return !f.HeldIn(r, s) && f.Transfer(r) == nil
}

// maxSample is how many of a file's readers stand for all of them.
const maxSample = 32

// Sample returns the step at which to go through f's readers.
func (f *File) Sample() int { return len(f.Readers)/maxSample + 1 }

// Copied reports whether some cache holds all that is wanted of f.
func (f *File) Copied(w Want) bool {
	return slices.ContainsFunc(f.Held, func(h Holding) bool { return h.Meets(w) })
}

// Index lists j under its inputs, and works out what each region lacks of them.
func (s *Grid) Index(j *Job) {
	j.Spots = make([]Spot, len(s.Regions))
	for i := range j.Inputs {
		f := j.Inputs[i].File
		j.Inputs[i].Reader = int32(len(f.Readers))
		f.Readers = append(f.Readers, Reader{j, int32(i)})
	}
	j.Survey(s.Selection(j))
	j.Weigh(1)
}

// Survey gives a waiting job a selection, and works out what each region lacks of that.
func (j *Job) Survey(columns *Selection) {
	j.Columns, j.Wants = columns, 0
	for _, in := range j.Inputs {
		j.Wants += Blocks{}.Lack(in.File, j.Columns)
	}
	sized := j.sized()
	for i := range j.Spots {
		j.Spots[i].Lack, j.Spots[i].Absent = j.Wants, sized
	}
	for _, in := range j.Inputs {
		f := in.File
		f.EachRegion(func(r *Region, held Blocks) {
			j.Spots[r.Index].Lack += held.Lack(f, j.Columns) - Blocks{}.Lack(f, j.Columns)
			if held.Covers(j.Columns) && f.Size > 0 {
				j.Spots[r.Index].Absent--
			}
		})
		for _, st := range f.Stakes {
			if st.Transfer != nil {
				j.Spots[st.Region.Index].Lack += st.Transfer.Goal.Lack(f, j.Columns) - f.In(st.Region).Lack(f, j.Columns)
			}
		}
	}
}

// Weigh adds j's work to the density of its inputs, or with a sign of -1 takes it off.
func (j *Job) Weigh(sign float64) {
	density := float32(sign * j.Work() / float64(j.Bytes+1))
	for _, in := range j.Inputs {
		in.File.Density += density
	}
}

// HeldIn reports whether r holds all of a selection of f.
func (f *File) HeldIn(r *Region, s *Selection) bool { return f.Size == 0 || f.In(r).Covers(s) }
