package entries

import (
	"crypto/sha256"
	"encoding/binary"
)

// Sample returns the division of only a share of d's entries, in so many stretches at even distances. The file's name fixes which, and whether their number is
// rounded up or down, so that a dataset of small files has the right share too.
func (d Division) Sample(share float64, windows int, name string) Division {
	sum := sha256.Sum256([]byte(name))
	d.phase = float64(binary.BigEndian.Uint32(sum[:])) / (1 << 32)
	taken := min(int64(float64(float64(d.Entries)*share)+d.phase), d.Entries) // the conversion keeps processors from fusing the two operations
	if d.partial = share < 1; d.partial {                                     // entry 0 is left out: see Range
		taken = min(taken, max(d.Entries-1, 0))
	}
	d.Entries, d.LeftOut, d.windows = taken, d.Entries-taken, min(max(windows, 1), d.Steps)
	return d
}

// Range returns the entries of the file that a run covers. It must end where Reach says, or sooner.
func (d Division) Range(step, end int) (first, last int64) {
	var gap int64
	if d.LeftOut > 0 { // never 0, since programs copy a file's sums of weights with its first entry
		gap = 1 + int64(float64(d.LeftOut-1)*(float64(step*d.windows/d.Steps)+d.phase)/float64(d.windows))
	}
	return d.First(step) + gap, d.First(end) + gap
}

// windowEnd is the end of the steps from step on whose entries have no gap between them.
func (d Division) windowEnd(step int) int {
	if d.LeftOut == 0 {
		return d.Steps
	}
	return d.windowStart(step*d.windows/d.Steps + 1)
}

func (d Division) windowStart(window int) int {
	return int(divideUp(int64(window)*int64(d.Steps), int64(d.windows)))
}

// firstInStretch is First, with ByStretch.
func (d Division) firstInStretch(step int) int64 {
	start, end, plain := d.windowStart(step*d.windows/d.Steps), d.windowEnd(step), Division{Entries: d.Entries, Steps: d.Steps}
	stretch := Division{Entries: plain.First(end) - plain.First(start), Steps: end - start, PerRun: d.PerRun}
	if d.Most > 0 && d.Most < min(d.Entries, int64(d.Steps)) {
		stretch.Most = max(d.Most/int64(d.windows), 1)
	}
	return plain.First(start) + stretch.First(step-start)
}
