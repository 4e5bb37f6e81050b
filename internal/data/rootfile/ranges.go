package rootfile

import (
	"cmp"
	"slices"
	"sort"
)

// A Range is the bytes of a file from Offset up to End.
type Range struct{ Offset, End int64 }

// Ranges are in order and apart, once Merge has returned them.
type Ranges []Range

// Merge sorts the ranges in place, and joins those that touch.
func (rs Ranges) Merge() Ranges {
	slices.SortFunc(rs, func(a, b Range) int { return cmp.Compare(a.Offset, b.Offset) })
	merged := rs[:0]
	for _, r := range rs {
		if last := len(merged) - 1; last >= 0 && r.Offset <= merged[last].End {
			merged[last].End = max(merged[last].End, r.End)
		} else if r.Offset < r.End {
			merged = append(merged, r)
		}
	}
	return merged
}

// Bytes adds up their lengths.
func (rs Ranges) Bytes() (n int64) {
	for _, r := range rs {
		n += r.End - r.Offset
	}
	return n
}

// Cover reports whether merged ranges have every byte of r.
func (rs Ranges) Cover(r Range) bool {
	i := sort.Search(len(rs), func(i int) bool { return rs[i].End >= r.End })
	return i < len(rs) && rs[i].Offset <= r.Offset
}
