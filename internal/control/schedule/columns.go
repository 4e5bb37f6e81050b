package schedule

import "example.org/tess/internal/control/schedule/state"

// unmeasuredShare is the part of a file that a selection is taken to have until a cache has measured it.
const unmeasuredShare = 0.25

// SetColumns says that the jobs of an open task read only some columns, or with the zero value, that it is not known which.
// They are then staged for, and ready, by those. Jobs that already wait follow within a round of the sweep.
func (s *Scheduler) SetColumns(task uint64, c Columns) {
	g, t := s.state, s.tasks[task]
	if t == nil || !g.Planned() {
		return
	}
	old := t.Columns
	if c.ID != 0 && g.Columns[c.ID] == nil {
		g.Columns[c.ID] = &state.Columns{Selection: state.NewSelection(c, unmeasuredShare)}
	}
	if t.Columns = g.Columns[c.ID]; t.Columns != nil {
		t.Columns.Tasks++
	}
	if old != nil {
		if old.Tasks--; old.Tasks == 0 {
			delete(g.Columns, old.Selection.ID)
		}
	}
}

// Measured takes a cache's word that a selection has so many bytes in files of some size.
func (s *Scheduler) Measured(selection uint64, bytes, of int64) {
	if c := s.state.Columns[selection]; c != nil && of > 0 {
		c.Measure(bytes, of)
	}
}
