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
	for i := range both {
		both[i] |= o[i]
	}
	return &both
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
	own, fresh := s.Share*float64(f.Size), float64(rest)/float64(f.Size)
	if b.sparse != nil && b.sparse.names != nil {
		fresh = min(fresh, max(s.names.beyond(b.sparse.names), 1.0/64))
	}
	return max(int64(own*fresh), int64(own)-(f.Size-rest), 1)
}

// Extent is as many 64ths as b is large: its own, and for the rest the lowest. The ledger goes by those.
func (b Blocks) Extent(f *File) uint64 {
	parts := b.Parts
	if b.sparse != nil {
		for n := (b.Bytes(f) - f.Bytes(parts)) * 64 / max(f.Size, 1); n > 0; n-- {
			parts |= parts + 1
		}
	}
	return parts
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
	for _, s := range w {
		next := &sparse{selections: []uint64{s.ID}, names: s.names, bytes: b.Bytes(f) + b.Lack(f, s)}
		if old := b.sparse; old != nil {
			next.selections, next.names = append(next.selections, old.selections...), old.names.union(s.names)
		}
		b.sparse = next
	}
	if len(w) == 0 || len(b.sparse.selections) > spec.MaxSelections {
		return Blocks{Parts: spec.Whole}
	}
	return b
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
func (j *Job) Selection() *Selection {
	if j.Task.Columns == nil || j.Starved {
		return nil
	}
	return j.Task.Columns.Selection
}
