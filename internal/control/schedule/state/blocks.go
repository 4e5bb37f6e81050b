package state

import (
	"hash/crc32"
	"math/bits"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
)

// A Selection is the columns that some jobs read; nil is the whole file. It never changes, so that what a job was counted as
// lacking can be taken off again. A better estimate of its size is a new one with the same ID.
type Selection struct {
	spec.Columns
	Share float64 // of a file, in the blocks that it touches
	names *sketch
}

// NewSelection returns the selection of some columns.
func NewSelection(c spec.Columns, share float64) *Selection {
	s := &Selection{Columns: c, Share: share, names: &sketch{}}
	for _, name := range c.Names {
		bit := crc32.ChecksumIEEE([]byte(name)) % sketchBits
		s.names[bit/64] |= 1 << (bit % 64)
	}
	return s
}

// A sketch has a bit for each of some names. It serves only to estimate sizes: what is held, caches say.
type sketch [sketchBits / 64]uint64

const sketchBits = 1024

// union returns the names of both. Either may be nil.
func (s *sketch) union(o *sketch) *sketch {
	if s == nil {
		return o
	}
	both := *s
	both.add(o)
	return &both
}

func (s *sketch) add(o *sketch) {
	for i := range s {
		s[i] |= o[i]
	}
}

// beyond estimates the part of s's names that o lacks.
func (s *sketch) beyond(o *sketch) float64 {
	var own, alone, free int
	for i := range s {
		own, alone, free = own+bits.OnesCount64(s[i]), alone+bits.OnesCount64(s[i]&^o[i]), free+bits.OnesCount64(^o[i])
	}
	return float64(alone*sketchBits) / float64(max(own*free, 1)) // a new name may hit a bit that is set
}

// Blocks is a set of a file's blocks. Its size does not grow with their number.
type Blocks struct {
	Parts  uint64  // whole 64ths
	sparse *sparse // the rest, if any; it never changes
}

type sparse struct {
	selections []uint64 // that are there in full
	names      *sketch  // of those that the leader knows
	bytes      int64    // of the whole set
}

// Reported returns the blocks that a cache says it has of a file, of which it had some before.
func (s *Grid) Reported(h spec.Held, before Blocks) Blocks {
	if h.Parts == spec.Whole || h.Bytes == 0 && len(h.Selections) == 0 {
		return Blocks{Parts: h.Parts}
	}
	if old := before.sparse; old != nil && slices.Equal(old.selections, h.Selections) {
		return Blocks{h.Parts, &sparse{old.selections, old.names, h.Bytes}}
	}
	now := &sparse{selections: slices.Clone(h.Selections), bytes: h.Bytes}
	for _, id := range h.Selections {
		if c := s.Columns[id]; c != nil {
			now.names = now.names.union(c.Selection.names)
		}
	}
	return Blocks{h.Parts, now}
}

// Empty reports whether b has no blocks.
func (b Blocks) Empty() bool { return b == Blocks{} }

// Covers reports whether b has all of a selection.
func (b Blocks) Covers(s *Selection) bool {
	return b.Parts == spec.Whole || s != nil && slices.Contains(b.selections(), s.ID)
}

// CoversSame reports whether b and o are sure to cover the same selections.
func (b Blocks) CoversSame(o Blocks) bool {
	return b.Covers(nil) == o.Covers(nil) && slices.Equal(b.selections(), o.selections())
}

func (b Blocks) selections() []uint64 {
	if b.sparse == nil {
		return nil
	}
	return b.sparse.selections
}

// Keeps reports whether b has all the 64ths and selections that o has.
func (b Blocks) Keeps(o Blocks) bool {
	lost := func(id uint64) bool { return b.Parts != spec.Whole && !slices.Contains(b.selections(), id) }
	return o.Parts&^b.Parts == 0 && !slices.ContainsFunc(o.selections(), lost)
}

func (b Blocks) union(o Blocks) Blocks {
	b.Parts |= o.Parts
	switch {
	case b.sparse == nil:
		b.sparse = o.sparse
	case o.sparse != nil:
		b.sparse = &sparse{slices.Concat(b.sparse.selections, o.sparse.selections), b.sparse.names, max(b.sparse.bytes, o.sparse.bytes)}
	}
	return b
}

// Bytes is the size of b, if the blocks are f's.
func (b Blocks) Bytes(f *File) int64 {
	if b.sparse == nil {
		return f.Bytes(b.Parts)
	}
	return max(f.Bytes(b.Parts), min(b.sparse.bytes, f.Size))
}

// Lack is the bytes of f that a selection has beyond b. For columns that is an estimate, but it is 0 only if b covers them.
func (b Blocks) Lack(f *File, s *Selection) int64 {
	if b.Covers(s) || f.Size == 0 {
		return 0
	}
	rest := f.Bytes(^b.Parts)
	if b.sparse != nil {
		rest = min(rest, max(f.Size-b.sparse.bytes, 1))
	}
	if s == nil {
		return rest
	}
	return s.beyond(b.names(), f.Size, rest)
}

// beyond estimates the bytes that s adds to a set of blocks, which has some columns and lacks the rest of a file of some size.
func (s *Selection) beyond(names *sketch, size, rest int64) int64 {
	own, fresh := s.Share*float64(size), float64(rest)/float64(size)
	if names != nil && rest < size {
		fresh = min(fresh, max(s.names.beyond(names), 1.0/64))
	}
	return max(int64(own*fresh), int64(own)-(size-rest), 1)
}

func (b Blocks) names() *sketch {
	if b.sparse == nil {
		return nil
	}
	return b.sparse.names
}

// Extent is the 64ths that the ledger takes b for. Columns count as the lowest, so that an extent only grows as they come.
func (b Blocks) Extent(f *File) uint64 {
	if b.sparse == nil {
		return b.Parts
	}
	return 1<<(b.Bytes(f)*64/max(f.Size, 1)) - 1
}

// A Want is what an order is for: some selections, or if there are none, the whole file.
type Want []*Selection

// Want returns the want of s alone.
func (s *Selection) Want() Want {
	if s == nil {
		return nil
	}
	return Want{s}
}

// Meets reports whether b has all that is wanted.
func (b Blocks) Meets(w Want) bool {
	return b.Parts == spec.Whole || len(w) > 0 && !slices.ContainsFunc(w, func(s *Selection) bool { return !b.Covers(s) })
}

// With returns b as it would be with what is wanted of f. Past the selections that a cache remembers, that is the whole file.
func (b Blocks) With(f *File, w Want) Blocks {
	if len(w) == 0 || len(w)+len(b.selections()) > spec.MaxSelections {
		return Blocks{Parts: spec.Whole}
	}
	g, ids := b.Grow(f), slices.Clip(b.selections())
	for _, s := range w {
		g.Add(s)
		ids = append(ids, s.ID)
	}
	return Blocks{b.Parts, &sparse{ids, &g.names, f.Size - g.rest}}
}

// A Growth is a set of a file's blocks while selections are added to it.
type Growth struct {
	size, rest int64
	names      sketch
}

// Grow begins to add to b, whose blocks are f's.
func (b Blocks) Grow(f *File) Growth {
	g := Growth{size: f.Size, rest: b.Lack(f, nil)}
	if names := b.names(); names != nil {
		g.names = *names
	}
	return g
}

// Add puts in a selection that was not there, and returns the bytes that are new.
func (g *Growth) Add(s *Selection) int64 {
	added := s.beyond(&g.names, g.size, g.rest)
	g.names.add(s.names)
	g.rest = max(g.rest-added, 1)
	return added
}

// Columns is what is known of one selection, while tasks have it.
type Columns struct {
	Selection *Selection
	Tasks     int
	bytes, of float64 // as caches have measured it, lately
}

// Measure takes word that the selection has so many bytes in files of some size.
func (c *Columns) Measure(bytes, of int64) {
	const memory, tolerance = 0.9, 0.05 // a change has each of its jobs counted again
	c.bytes, c.of = memory*c.bytes+float64(bytes), memory*c.of+float64(of)
	share := min(max(c.bytes/(c.of+1), 1e-4), 1)
	if old := c.Selection; share > old.Share*(1+tolerance) || share < old.Share*(1-tolerance) {
		c.Selection = &Selection{old.Columns, share, old.names}
	}
}

// Selection is what j should be staged for now. One that gave up waiting for a read has shown that it reads more than its task's columns.
func (s *Grid) Selection(j *Job) *Selection {
	t := j.Task
	if t.Columns == nil || j.Starved || !s.Streams(j) {
		return nil
	}
	return t.Columns.Selection
}

// streamers is an answer of Streams, which stands until the pilots change.
type streamers struct {
	class   *Class
	version int
	most    bool
}

// Streams reports whether j is planned for as fetching only what it reads. If that needs a tag, three quarters of the cores
// that fit it must have the tag. On the others it fetches the rest of its files while it holds the slot.
func (s *Grid) Streams(j *Job) bool {
	t := j.Task
	if t.StreamsOn == "" {
		return t.Streams
	}
	if t.streamers.class != j.Class || t.streamers.version != s.Version {
		var tagged, all int
		for _, sh := range j.Class.Shapes {
			if all += sh.Slot.Cores * sh.Pilots; slices.Contains(sh.tags, t.StreamsOn) {
				tagged += sh.Slot.Cores * sh.Pilots
			}
		}
		t.streamers = streamers{j.Class, s.Version, 4*tagged >= 3*all}
	}
	return t.streamers.most
}
