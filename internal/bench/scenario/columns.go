package scenario

import (
	"math/big"
	"slices"
)

// A Layout is a line of layouts.jsonl. A file that has it is a row of equal clusters, as many as
// come nearest to the columns' bytes together. Each cluster has one basket of each column, in this order and proportion.
type Layout struct {
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
}

// A Column is a branch of a tree, with the bytes of one basket.
type Column struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
}

// A ColumnSet is a line of columns.jsonl: what some jobs read. A name that a file's layout lacks selects nothing.
type ColumnSet struct {
	Name    string   `json:"name"`
	Columns []string `json:"columns"`
}

// mostClusterBytes keeps the product of two offsets in a cluster within 63 bits.
const mostClusterBytes = 1 << 30

// A geometry is a layout, ready for use.
type geometry struct {
	starts  []int64 // of each column, and last the cluster's bytes
	names   []string
	numbers map[string]int
	known   map[string]*Selection // by their bits
}

func measure(l Layout) *geometry {
	g := &geometry{starts: []int64{0}, numbers: map[string]int{}, known: map[string]*Selection{}}
	for i, c := range l.Columns {
		g.starts, g.names, g.numbers[c.Name] = append(g.starts, g.starts[i]+c.Bytes), append(g.names, c.Name), i
	}
	return g
}

func (g *geometry) total() int64 { return g.starts[len(g.starts)-1] }

// clusters returns how many a file has, and their length. The few bytes after the last belong to no column.
func (g *geometry) clusters(size int64) (n, length int64) {
	n = max(1, (size+g.total()/2)/g.total())
	return n, size / n
}

func (g *geometry) pick(names []string) *Selection {
	var bits big.Int
	for _, name := range names {
		if i, ok := g.numbers[name]; ok {
			bits.SetBit(&bits, i, 1)
		}
	}
	return g.selection(&bits)
}

func (g *geometry) selection(bits *big.Int) *Selection {
	key := string(bits.Bytes())
	if s := g.known[key]; s != nil {
		return s
	}
	s := &Selection{geometry: g, bits: bits}
	for i := range bits.BitLen() {
		from, to := int32(g.starts[i]), int32(g.starts[i+1])
		switch last := len(s.runs) - 1; {
		case bits.Bit(i) == 0:
		case last >= 0 && s.runs[last].to == from:
			s.runs[last].to = to
		default:
			s.runs = append(s.runs, run{from, to})
		}
	}
	s.runs, g.known[key] = slices.Clone(s.runs), s
	return s
}

// A Selection is some columns of one layout. Equal selections from one Archive are the same pointer.
// Union and Cover remember their answers, and so are not for concurrent use.
type Selection struct {
	*geometry
	bits *big.Int
	runs []run // of neighbouring columns

	unions map[*Selection]*Selection
	block  int64 // for which cover holds
	cover  float64
}

type run struct{ from, to int32 }

// Union returns the columns of both. Either may be nil, for none.
func (s *Selection) Union(o *Selection) *Selection {
	switch {
	case s == nil:
		return o
	case o == nil || o == s:
		return s
	case o.unions[s] != nil:
		return o.unions[s]
	case o.unions == nil: // callers add a task's columns to what has gathered, so this keeps the maps few
		o.unions = map[*Selection]*Selection{}
	}
	o.unions[s] = s.selection(new(big.Int).Or(s.bits, o.bits))
	return o.unions[s]
}

// Cover is the share of a file that lies in the blocks which the columns touch, on average over where
// the blocks' edges may fall. With blocks of one byte it is the columns' own share.
func (s *Selection) Cover(block int64) float64 {
	if s == nil || len(s.runs) == 0 {
		return 0
	}
	if s.block != block {
		// A block is touched if it starts in a run, or less than its length before one.
		covered, before := int64(0), int64(s.runs[len(s.runs)-1].to)-s.total()
		for _, r := range s.runs {
			covered, before = covered+int64(r.to-r.from)+min(int64(r.from)-before, block-1), int64(r.to)
		}
		s.block, s.cover = block, float64(covered)/float64(s.total())
	}
	return s.cover
}

// in returns where a run lies in a cluster of that length.
func (s *Selection) in(r run, cluster int64) (from, to int64) {
	return cluster * int64(r.from) / s.total(), cluster * int64(r.to) / s.total()
}

// bytes is the size of the columns in a file.
func (s *Selection) bytes(size int64) (each int64) {
	n, cluster := s.clusters(size)
	for _, r := range s.runs {
		from, to := s.in(r, cluster)
		each += to - from
	}
	return n * each
}

// LeastBytes is the size of the columns in a file, or a little less so as to be at most what Cover makes of it too.
func (s *Selection) LeastBytes(size int64) int64 {
	if s == nil {
		return 0
	}
	return min(s.bytes(size), int64(s.Cover(1)*float64(size)))
}

// ranges returns where some bytes of the baskets, counted end to end, lie in a file.
func (s *Selection) ranges(size, skip, length int64) (ranges []Range) {
	n, cluster := s.clusters(size)
	for i := int64(0); i < n && length > 0; i++ {
		for _, r := range s.runs {
			from, to := s.in(r, cluster)
			if take := min(to-from-skip, length); take > 0 {
				ranges, length = append(ranges, Range{i*cluster + from + skip, take}), length-take
			}
			skip = max(0, skip-(to-from))
		}
	}
	return ranges
}
