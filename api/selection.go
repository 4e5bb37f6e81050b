package api

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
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
