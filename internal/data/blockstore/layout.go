package blockstore

import (
	"math/bits"
	"slices"
)

// An extent is adjacent blocks of a segment that lie together on disk, and are all written or all still to come.
// Its bits are the first block's offset in the segment (12), the count less one (12), and the two flags.
type extent uint32

const (
	heldFlag extent = 1 << (24 + iota)
	// voidFlag marks places that belong to no block, and never will.
	voidFlag
)

func newExtent(offset, count int64, flags extent) extent { return extent(offset|(count-1)<<12) | flags }

func (e extent) offset() int64 { return int64(e & 4095) }
func (e extent) count() int64  { return int64(e>>12&4095) + 1 }
func (e extent) end() int64    { return e.offset() + e.count() }
func (e extent) flags() extent { return e & (heldFlag | voidFlag) }
func (e extent) held() bool    { return e.flags() == heldFlag }
func (e extent) void() bool    { return e&voidFlag != 0 }

// A layout lists a segment's blocks in the order of their places in its file. A block keeps its place until the segment
// is evicted. So it takes 4 bytes for each run of blocks, and no more for a segment that was fetched in order.
type layout []extent

// add appends e, or joins it to the last extent.
func (l layout) add(e extent) layout {
	if n := len(l) - 1; n >= 0 && l[n].flags() == e.flags() && l[n].end() == e.offset() {
		l[n] = newExtent(l[n].offset(), l[n].count()+e.count(), e.flags())
		return l
	}
	return append(l, e)
}

// find returns the index of the extent that has a block, and the block's place; or -1 for both.
func (l layout) find(offset int64) (index int, place int64) {
	for i, e := range l {
		if skip := offset - e.offset(); uint64(skip) < uint64(e.count()) && !e.void() {
			return i, place + skip
		}
		place += e.count()
	}
	return -1, -1
}

// mark gives new flags to blocks that all have places.
func (l layout) mark(offset, count int64, flags extent) layout {
	for end := offset + count; offset < end; {
		i, _ := l.find(offset)
		from, to, e, next := max(i-1, 0), min(i+2, len(l)), l[i], min(end, l[i].end())
		around := append(make(layout, 0, 5), l[from:i]...)
		if offset > e.offset() {
			around = around.add(newExtent(e.offset(), offset-e.offset(), e.flags()))
		}
		around = around.add(newExtent(offset, next-offset, flags))
		if next < e.end() {
			around = around.add(newExtent(next, e.end()-next, e.flags()))
		}
		if i+1 < to {
			around = around.add(l[i+1])
		}
		l, offset = slices.Replace(l, from, to, around...), next
	}
	return l
}

// blockSet has a bit for each block of a segment.
type blockSet [maxSegmentBlocks / 64]uint64

// set has the blocks of those extents that overlap [from, end) and pass a test.
func (l layout) set(from, end int64, test func(extent) bool) (set blockSet) {
	for _, e := range l {
		if e.offset() < end && e.end() > from && test(e) {
			set.add(e)
		}
	}
	return set
}

// add reports whether any of e was in the set already.
func (s *blockSet) add(e extent) (overlaps bool) {
	for at := e.offset(); at < e.end(); at = at/64*64 + 64 {
		mask := (uint64(1)<<min(e.end()-at, 64) - 1) << (at % 64)
		overlaps = overlaps || s[at/64]&mask != 0
		s[at/64] |= mask
	}
	return overlaps
}

// next returns the first offset in [from, end) that is in the set, or that is not; or else end.
func (s *blockSet) next(from, end int64, in bool) int64 {
	for ; from < end; from = from/64*64 + 64 {
		word := s[from/64]
		if !in {
			word = ^word
		}
		word >>= from % 64
		if word != 0 {
			return min(from+int64(bits.TrailingZeros64(word)), end)
		}
	}
	return end
}

// fits reports whether l can be the layout of a segment of so many blocks.
func (l layout) fits(blocks int64) bool {
	var placed blockSet
	return !slices.ContainsFunc(l, func(e extent) bool { return !e.void() && (e.end() > blocks || placed.add(e)) })
}
