package state

import (
	"math/bits"
	"slices"
)

// A Spread is where a task has begun, if its early results are to stand for all of it. A nil one is that of any other task.
// Its jobs' steps, laid end to end, are divided into 64 cells.
type Spread struct {
	// Long is set once an attempt has given up steps, so that more pieces cost little.
	Long bool

	cells    uint64    // that have begun
	datasets []dataset // that have been in the window, by their first jobs
	barren   int       // pieces that had no entries, up to one for each dataset
	searched int       // waiting jobs, in all
	begun    int       // of those
}

type dataset struct {
	name  string
	first uint32
	begun bool
}

const (
	cells        = 64
	mostDatasets = 1024
	// newDataset is the novelty of a dataset's first steps.
	newDataset = 8
	// newEighth is that of the first steps in an eighth of the task, which are worth a cut.
	newEighth = 4
)

// Note takes a job's dataset.
func (s *Spread) Note(job uint32, name string) {
	if s == nil || name == "" || len(s.datasets) == mostDatasets {
		return
	}
	if at := s.datasetOf(job); (at < 0 || s.datasets[at].name != name) && !slices.ContainsFunc(s.datasets, func(d dataset) bool { return d.name == name }) {
		s.datasets = slices.Insert(s.datasets, at+1, dataset{name: name, first: job})
	}
}

func (s *Spread) datasetOf(job uint32) int {
	at, _ := slices.BinarySearchFunc(s.datasets, int(job)+1, func(d dataset, next int) int { return int(d.first) - next })
	return at - 1
}

func (j *Job) cell(step uint32) int {
	all := uint64(max(j.All, 1))
	return int(min((uint64(j.ID.Job)*all+uint64(step))*cells/(uint64(j.Task.Jobs)*all), cells-1))
}

// novelty is 0 for a cell that has begun, and one more for each doubling of the untouched block that it lies in.
func (s *Spread) novelty(cell int) (n uint8) {
	for size := 1; size <= cells && s.cells>>(cell/size*size)<<(cells-size) == 0; size *= 2 {
		n++
	}
	return n
}

// Novelty says how much starting j would add to the spread of its task's early steps, and at which step it should start for that.
func (j *Job) Novelty() (novelty uint8, step uint32) {
	s := j.Task.Spread
	if s == nil || j.Merge() {
		return 0, j.ID.Piece
	}
	if at := s.datasetOf(j.ID.Job); at >= 0 && !s.datasets[at].begun {
		return newDataset, j.ID.Piece
	}
	novelty, step = s.novelty(j.cell(j.ID.Piece)), j.ID.Piece
	for eighth := uint64(1); eighth < 8 && s.Long && j.Divisible(); eighth++ {
		all, stride := uint64(j.All), uint64(j.Stride())
		at := (eighth*uint64(j.Task.Jobs)*all + 7) / 8
		at = (at - min(at, uint64(j.ID.Job)*all) + stride - 1) / stride * stride
		if at < uint64(j.CutFrom) || at >= uint64(j.End) {
			continue
		}
		if n := s.novelty(j.cell(uint32(at))); n > novelty && n >= newEighth {
			novelty, step = n, uint32(at)
		}
	}
	return novelty, step
}

// Begin notes that j starts.
func (s *Spread) Begin(j *Job) {
	if s == nil {
		return
	}
	s.cells |= 1 << j.cell(j.ID.Piece)
	if at := s.datasetOf(j.ID.Job); at >= 0 && !s.datasets[at].begun {
		s.datasets[at].begun = true
		s.begun++
	}
}

// Barren notes that j had no entries, so that its dataset has yet to begin.
func (s *Spread) Barren(j *Job) {
	if s == nil {
		return
	}
	if at := s.datasetOf(j.ID.Job); at >= 0 && s.datasets[at].begun && s.barren < len(s.datasets) {
		s.datasets[at].begun = false
		s.begun, s.barren = s.begun-1, s.barren+1
	}
}

// MaySearch reports whether t is still so young that its waiting jobs are searched for the most novel, and counts that work.
func (t *Task) MaySearch() bool {
	const mostSearched = 1_000_000
	s := t.Spread
	if s == nil || t.Begun > len(s.datasets)+cells || s.searched > mostSearched {
		return false
	}
	s.searched += len(t.Waiting)
	return true
}

// GiveWay is api.Binding's, for an attempt that is starting. For another dataset it is the whole job that must be long, and for other files the piece.
func (j *Job) GiveWay() float64 {
	const forDataset, forFiles = 25, 100
	t, s := j.Task, j.Task.Spread
	if s == nil || len(t.Waiting) == 0 && t.Begun >= 4 || t.Begun > len(s.datasets)+s.barren+8 {
		return 0
	}
	if s.begun < len(s.datasets) {
		return forDataset * float64(j.Share)
	} else if bits.OnesCount64(s.cells) < 8 {
		return forFiles
	}
	return 0
}
