package virtual

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
)

// This file is the part of product.go that stages by column, and is under the same rule. The scheduler
// is told the names of a task's columns, which its user knows. Their sizes it hears only from the caches that fetch them.

// selections turns the scheduler's names for columns into the scenario's.
type selections struct {
	*world
	readers map[uint64]*scenario.Job      // one for each
	taught  map[*task]*schedule.Scheduler // the last leader that has learned its columns
}

// name tells the scheduler what an open task's jobs read, if that is known and the same for all.
func (s selections) name(t *task) {
	first := &s.Jobs[t.Jobs[0]]
	if first.Columns == "" || s.UnnamedColumns && s.taught[t] != s.sched ||
		slices.ContainsFunc(t.Jobs, func(at int) bool { return s.Jobs[at].Columns != first.Columns }) {
		return
	}
	set := s.ColumnSets[slices.IndexFunc(s.ColumnSets, func(c scenario.ColumnSet) bool { return c.Name == first.Columns })]
	id := api.NewSelection("", set.Columns).ID()
	s.readers[id] = first
	s.sched.SetColumns(t.spec.ID, schedule.Columns{ID: id, Names: set.Columns})
}

// teach has the leader learn a task's columns from an attempt that has read them.
func (s selections) teach(t *task) {
	if s.UnnamedColumns && s.taught[t] != s.sched {
		s.taught[t] = s.sched
		s.name(t)
	}
}

// ordered returns what a cache fetches for an order, and has it measure the selections.
func (s selections) ordered(st schedule.Stage) transfer {
	t, f := transfer{file: int32(st.File), portion: portion{parts: st.Parts}, from: s.byName[st.From]}, &s.files[st.File]
	for _, c := range st.Selections {
		columns := s.archive.Selection(s.readers[c.ID], &s.Files[st.File])
		t.columns, t.selections = t.columns.Union(columns), append(t.selections, c.ID)
		s.sched.Measured(c.ID, int64(64*s.blocks.part(f, columns)), f.size)
	}
	return t
}

// filled has a cache note the selections of an order that has ended, unless it has evicted some of their blocks meanwhile.
func (s selections) filled(c *replica, t *transfer) {
	if c == nil || len(t.selections) == 0 || s.blocks.lacking(&s.files[t.file], &c.held, portion{t.columns, schedule.Whole}) > 0 {
		return
	}
	c.selections = append(slices.DeleteFunc(c.selections, func(id uint64) bool { return slices.Contains(t.selections, id) }), t.selections...)
	c.selections = c.selections[max(len(c.selections)-api.MaxSelections, 0):]
	c.sparse = true
	s.tell(c)
}

// tell reports a replica. Blocks that only readers have asked for count in whole 64ths alone, until an order is for columns of the file.
func (s selections) tell(c *replica) {
	held := schedule.Held{Parts: c.held.parts, Selections: c.selections}
	if c.sparse {
		held.Bytes = int64(c.bytes)
	}
	s.sched.SetHeld(c.cache.name, uint64(c.file), held)
}
