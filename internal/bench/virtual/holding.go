package virtual

import (
	"math"
	"math/bits"

	"example.org/tess/internal/bench/scenario"
)

// A portion is some columns, or with nil all the bytes, of some 64ths of a file.
type portion struct {
	columns *scenario.Selection
	parts   uint64
}

// A holding is the blocks that a region has of a file. It does not grow with their number: for each 64th it
// knows which columns were fetched, and counts the blocks that those touch on average.
type holding struct {
	parts   uint64    // held whole
	patches []portion // of other 64ths, each in one at most
}

// blocks sizes portions, for one size of block.
type blocks int64

// part is the size of the columns' blocks in one 64th. It is a multiple of 1/64, so that sums of such are exact.
func (b blocks) part(f *file, columns *scenario.Selection) float64 {
	whole := float64(f.size) / 64
	if columns == nil {
		return whole
	}
	cover := columns.Cover(int64(b))
	return min(whole, math.Ceil(whole*cover+(1-cover)*float64(f.description)/64))
}

func widen(held, wanted *scenario.Selection) *scenario.Selection {
	if wanted == nil {
		return nil
	}
	return held.Union(wanted)
}

// lacking is the size of the portion's blocks that are not in h.
func (b blocks) lacking(f *file, h *holding, p portion) (bytes float64) {
	left := p.parts &^ h.parts
	for _, patch := range h.patches {
		if both := left & patch.parts; both != 0 {
			bytes += float64(bits.OnesCount64(both)) * (b.part(f, widen(patch.columns, p.columns)) - b.part(f, patch.columns))
			left &^= both
		}
	}
	return bytes + float64(bits.OnesCount64(left))*b.part(f, p.columns)
}

// add puts a portion into h, and returns the bytes that are new.
func (b blocks) add(f *file, h *holding, p portion) (added float64) {
	added = b.lacking(f, h, p)
	old, left := h.patches, p.parts&^h.parts
	if left == 0 {
		return added
	}
	h.patches = nil
	for _, patch := range old {
		b.put(f, h, portion{patch.columns, patch.parts &^ left})
		if both := patch.parts & left; both != 0 {
			b.put(f, h, portion{widen(patch.columns, p.columns), both})
			left &^= both
		}
	}
	b.put(f, h, portion{p.columns, left})
	return added
}

// put enters a portion for 64ths of which h has nothing.
func (b blocks) put(f *file, h *holding, p portion) {
	if p.parts == 0 || b.part(f, p.columns) == b.part(f, nil) {
		h.parts |= p.parts
		return
	}
	for i := range h.patches {
		if h.patches[i].columns == p.columns {
			h.patches[i].parts |= p.parts
			return
		}
	}
	h.patches = append(h.patches, p)
}

// slice returns the 64ths that a stretch of a file touches, given as shares of it.
func slice(from, to float64) uint64 {
	first, end := min(int(from*64), 63), int(math.Ceil(min(to, 1)*64))
	return math.MaxUint64 >> (64 - max(end-first, 1)) << first
}
