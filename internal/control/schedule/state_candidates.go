package schedule

import (
	"cmp"
	"container/heap"
	"slices"
)

// candidates are the files of one source that a link might take next. Its values may be out of date,
// and a file may be in it more than once, so the head is valued again before it is ordered.
type candidates struct {
	files []candidate
	floor float64 // what a file must be worth to get in
	taken int     // files ordered from it in this round of the sweep
	room  int     // to last through a round, going by the last one
}

// A candidate is a file and its value for each byte.
type candidate struct {
	value float64
	file  *file
}

// leastCandidates is how many files a list keeps, at least, when it has grown to twice as many.
const leastCandidates = 48

// add offers a file to the list.
func (l *candidates) add(w candidate) {
	if w.value <= l.floor {
		return
	}
	l.files = append(l.files, w)
	keep := max(leastCandidates, l.room)
	heap.Fix(l, len(l.files)-1)
	if len(l.files) < 2*keep {
		return
	}
	slices.SortFunc(l.files, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.file.id, b.file.id), cmp.Compare(b.value, a.value))
	})
	l.files = slices.CompactFunc(l.files, func(a, b candidate) bool { return a.file == b.file })
	slices.SortStableFunc(l.files, func(a, b candidate) int { return cmp.Compare(b.value, a.value) })
	if len(l.files) > keep {
		l.floor = l.files[keep].value
		l.files = slices.Delete(l.files, keep, len(l.files))
	}
}

func (l *candidates) Len() int { return len(l.files) }

func (l *candidates) Less(a, b int) bool {
	x, y := l.files[a], l.files[b]
	return x.value > y.value || x.value == y.value && x.file.id < y.file.id
}

func (l *candidates) Swap(a, b int) { l.files[a], l.files[b] = l.files[b], l.files[a] }
func (l *candidates) Push(x any)    { l.files = append(l.files, x.(candidate)) }

func (l *candidates) Pop() any {
	l.files = slices.Delete(l.files, len(l.files)-1, len(l.files))
	return nil
}

// age prepares the list for the next round of the sweep.
func (l *candidates) age() { l.floor, l.room, l.taken = 0.8*l.floor, 3*l.taken, 0 }
