package blockstore

import (
	"math/bits"
	"slices"
)

// An extent is up to maxExtent adjacent blocks of a segment that lie together on disk, and are all written or all still to come.
// Its bits are the first block's offset in the segment (10), the count less one (5), and whether they are held.
type extent uint16

const maxExtent = 32

func newExtent(offset, count int64, held bool) extent {
	e := extent(offset | (count-1)<<10)
	if held {
		e |= 1 << 15
	}
	return e
}

func (e extent) offset() int64 { return int64(e & 1023) }
func (e extent) count() int64  { return int64(e>>10&31) + 1 }
func (e extent) end() int64    { return e.offset() + e.count() }
func (e extent) held() bool    { return e>>15 != 0 }

// A layout lists a segment's blocks in the order of their places in its file. A block keeps its place until the segment
// is evicted. So it takes at most 2 bytes for each block that has a place, and 64 for a segment that was fetched in order.
type layout []extent

// add appends e, or joins it to the last extent.
func (l layout) add(e extent) layout {
	if n := len(l) - 1; n >= 0 && l[n].held() == e.held() && l[n].end() == e.offset() && l[n].count()+e.count() <= maxExtent {
		l[n] = newExtent(l[n].offset(), l[n].count()+e.count(), e.held())
		return l
	}
	return append(l, e)
}

// find returns the index of the extent that has a block, and the block's place; or -1 for both.
func (l layout) find(offset int64) (index int, place int64) {
	for i, e := range l {
		if skip := offset - e.offset(); uint64(skip) < uint64(e.count()) {
			return i, place + skip
		}
		place += e.count()
	}
	return -1, -1
}

// mark says whether a block that has a place is held.
func (l layout) mark(offset int64, held bool) layout {
	i, _ := l.find(offset)
	from, to, e := max(i-1, 0), min(i+2, len(l)), l[i]
	around := append(make(layout, 0, 5), l[from:i]...)
	if offset > e.offset() {
		around = around.add(newExtent(e.offset(), offset-e.offset(), e.held()))
	}
	around = around.add(newExtent(offset, 1, held))
	if offset+1 < e.end() {
		around = around.add(newExtent(offset+1, e.end()-offset-1, e.held()))
	}
	if i+1 < to {
		around = around.add(l[i+1])
	}
	return slices.Replace(l, from, to, around...)
}

// blockSet has a bit for each block of a segment.
type blockSet [maxSegmentBlocks / 64]uint64

func (l layout) heldSet() (set blockSet) {
	for _, e := range l {
		if e.held() {
			set.add(e)
		}
	}
	return set
}

// add reports whether any of e was in the set already.
func (s *blockSet) add(e extent) (overlaps bool) {
	word, mask := e.offset()/64, uint64(1)<<e.count()-1
	low, high := mask<<(e.offset()%64), mask>>(64-e.offset()%64)
	overlaps = s[word]&low != 0
	s[word] |= low
	if high != 0 {
		overlaps = overlaps || s[word+1]&high != 0
		s[word+1] |= high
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
	return !slices.ContainsFunc(l, func(e extent) bool { return e.end() > blocks || placed.add(e) })
}
