package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

// MaxSelections is how many selections a cache remembers of one file. A file that needs more is staged whole.
const MaxSelections = 64

// NewSelection returns the selection of some columns, in whatever order they are given.
func NewSelection(tree string, columns []string) *Selection {
	return &Selection{Tree: tree, Columns: slices.Compact(slices.Sorted(slices.Values(columns)))}
}

// ID names s in orders and warmth. It is 0, for the whole file, only if s has no columns.
func (s *Selection) ID() uint64 {
	if len(s.GetColumns()) == 0 {
		return 0
	}
	var text []byte
	for _, name := range append([]string{s.GetTree()}, s.GetColumns()...) {
		text = append(binary.AppendUvarint(text, uint64(len(name))), name...)
	}
	sum := sha256.Sum256(text)
	return max(binary.LittleEndian.Uint64(sum[:]), 1)
}

// MaxColumnBytes bounds the names of a selection, together.
const MaxColumnBytes = 64 << 10

// Selection returns the columns that the program is said to read, or nil.
func (p *Program) Selection() *Selection {
	if len(p.GetColumns()) == 0 {
		return nil
	}
	return NewSelection(cmp.Or(p.GetEntries(), "Events"), p.GetColumns())
}

// NameBytes is the length of the names, and of a comma for each.
func (s *Selection) NameBytes() (n int) {
	for _, name := range s.GetColumns() {
		n += len(name) + 1
	}
	return n
}

// Union returns the columns of both, either of which may be nil. If they are too many to name, it has every column of its tree.
func (s *Selection) Union(other *Selection) *Selection {
	tree, columns := cmp.Or(s.GetTree(), other.GetTree()), slices.Clone(s.GetColumns())
	for _, name := range other.GetColumns() {
		if other.GetTree() != tree && !strings.HasPrefix(name, "/") {
			name = "/" + other.GetTree() + "/" + name
		}
		columns = append(columns, name)
	}
	if both := NewSelection(tree, columns); both.NameBytes() <= MaxColumnBytes {
		return both
	}
	return NewSelection(tree, []string{"*"})
}
