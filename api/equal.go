package api

import (
	"fmt"
	"slices"
)

// Describe names two of them, unless the reader may not see their task.
func (e *EqualInputs) Describe() string {
	which := fmt.Sprintf("%q and %q of the dataset %s are equal", e.GetSameAs(), e.GetPath(), e.GetDataset())
	if e.GetPath() == "" {
		which = "two inputs are equal"
	}
	if e.GetMore() > 0 {
		which += fmt.Sprintf(" (and %d more files repeat another)", e.GetMore())
	}
	return fmt.Sprintf("in task %d, %s", e.GetTask(), which)
}

// Has reports whether the task ran over a file.
func (r *Reads) Has(file uint64) bool {
	for run := range slices.Chunk(r.GetFiles(), 2) {
		if run[0] <= file && file < run[0]+run[1] {
			return true
		}
	}
	return false
}
