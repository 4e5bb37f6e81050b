package state

import (
	"cmp"
	"container/heap"
	"slices"
)

// Candidates are the files of one source that a link might take next. Its values may be out of date,
// and a file may be in it more than once, so the head is valued again before it is ordered.
type Candidates struct {
	Files []Candidate
	Floor float64 // what a file must be worth to get in
	Taken int     // files ordered from it in this round of the sweep
	room  int     // to last through a round, going by the last one
}

// A candidate is a file and its value for each byte.
type Candidate struct {
	Value float64
	File  *File
	id    uint64 // the file's, once it is in a list
}

// leastCandidates is how many files a list keeps, at least, when it has grown to twice as many.
const leastCandidates = 48

// Add offers a file to the list.
func (l *Candidates) Add(w Candidate) {
	if w.Value <= l.Floor {
		return
	}
	l.append(w)
	keep := max(leastCandidates, l.room)
	heap.Fix(l, len(l.Files)-1)
	if len(l.Files) < 2*keep {
		return
	}
	slices.SortFunc(l.Files, func(a, b Candidate) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(b.Value, a.Value))
	})
	l.Files = slices.CompactFunc(l.Files, func(a, b Candidate) bool { return a.File == b.File })
	slices.SortFunc(l.Files, func(a, b Candidate) int { return cmp.Or(cmp.Compare(b.Value, a.Value), cmp.Compare(a.id, b.id)) })
	if len(l.Files) > keep {
		l.Floor = l.Files[keep].Value
		l.Files = slices.Delete(l.Files, keep, len(l.Files))
	}
}

func (l *Candidates) Len() int { return len(l.Files) }

func (l *Candidates) Less(a, b int) bool {
	x, y := l.Files[a], l.Files[b]
	return x.Value > y.Value || x.Value == y.Value && x.id < y.id
}

func (l *Candidates) Swap(a, b int) { l.Files[a], l.Files[b] = l.Files[b], l.Files[a] }
func (l *Candidates) Push(x any)    { l.append(x.(Candidate)) }

func (l *Candidates) append(w Candidate) {
	l.Files = append(l.Files, Candidate{w.Value, w.File, w.File.ID})
}

func (l *Candidates) Pop() any {
	l.Files = slices.Delete(l.Files, len(l.Files)-1, len(l.Files))
	return nil
}

// Age prepares the list for the next round of the sweep.
func (l *Candidates) Age() { l.Floor, l.room, l.Taken = 0.8*l.Floor, 3*l.Taken, 0 }
