// Package entries cuts the entries of a tree into ranges that last about as long as wanted.
package entries

import (
	"cmp"
	"sort"
)

// Division shares a file's entries among its steps. It depends on nothing that is measured, so every attempt
// and every piece agrees on it, and runs that tile the steps tile the entries.
type Division struct {
	Entries int64
	Steps   int
	// PerRun, if set, is the size of every range but the last.
	PerRun int64
	// Most, if set without PerRun, is into how many ranges at most the entries can be cut.
	Most int64
	// LeftOut is how many more entries the file has, if these are a sample. First then counts only those of the sample.
	LeftOut int64
	// ByStretch has PerRun or Most cut each stretch of a sample by itself, so that it is the same sample as without.
	ByStretch bool
	partial   bool    // it is a sample of less than all, even if the file has no entries to leave out
	windows   int     // the sample's stretches
	phase     float64 // from 0 up to 1: where they lie
}

// Ranges is into how many the entries can be cut. With PerRun, it must not be more than Steps.
func (d Division) Ranges() int64 { return divideUp(d.Entries, d.unit()) }

func (d Division) unit() int64 {
	if d.PerRun == 0 && d.Most > 0 {
		return max(divideUp(d.Entries, d.Most), 1)
	}
	return min(cmp.Or(d.PerRun, 1), max(d.Entries, 1))
}

// Place counts the ranges that can begin before a step's first entry. For Steps it counts them all.
func (d Division) Place(step int) (ranges int) {
	for i := range step {
		if d.First(i) < d.First(i+1) {
			ranges++
		}
	}
	return ranges
}

// First returns a step's first entry, and for Steps the number of entries. Many steps may have none.
func (d Division) First(step int) int64 {
	if d.ByStretch && d.LeftOut > 0 && step < d.Steps {
		return d.firstInStretch(step)
	}
	return min(divideUp(d.Ranges()*int64(step), int64(d.Steps))*d.unit(), d.Entries)
}

// Runs reports whether the program must run for the steps from first up to end: if they have entries, or
// start a file that has none, so that there are outputs even then. A sample of none of a file's entries
// is not run: ROOT's TTreeReader takes an empty range for the rest of the file, and programs copy a file's sums of weights at entry 0.
func (d Division) Runs(first, end int) bool {
	return d.First(first) < d.First(end) || first == 0 && d.Entries == 0 && !d.partial
}

// Reach returns where a run that starts at a step should end, at most at limit, to cover about want entries.
// It leaves no short run for last: a tenth more is taken on, and more than that is shared by two runs.
func (d Division) Reach(step, limit int, want int64) int {
	limit = min(limit, d.windowEnd(step))
	from := d.First(step)
	left := d.First(limit) - from
	switch {
	case d.PerRun > 0:
		want = d.unit()
	case left <= want+want/10:
		want = left
	case left < 2*want:
		want = divideUp(left, 2)
	}
	beyond := func(entry int64) int {
		return step + sort.Search(limit-step+1, func(i int) bool { return d.First(step+i) > entry })
	}
	// A single step may have more than is wanted.
	least := d.First(min(beyond(from), limit))
	return beyond(max(from+want, least)) - 1
}

func divideUp(a, b int64) int64 { return (a + b - 1) / b }
