package dispatch

import (
	"iter"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

// setColumns has the jobs of an open task that streams staged for by a selection, or with nil, by none.
func (b *backlog) setColumns(task uint64, s *api.Selection) {
	if t := b.tasks[task]; t == nil || !t.Stream {
		return
	}
	if b.columns == nil {
		b.columns = map[uint64]*api.Selection{}
	}
	b.columns[task] = s
	b.sched.SetColumns(task, schedule.Columns{ID: s.ID(), Tree: s.GetTree(), Names: s.GetColumns()})
}

// holdings yields what a cache says that it has of each file.
func holdings(req *api.TellRequest) iter.Seq2[uint64, schedule.Held] {
	return func(yield func(uint64, schedule.Held) bool) {
		sparse := make(map[uint64]*api.Sparse, len(req.GetSparse()))
		for _, s := range req.GetSparse() {
			sparse[s.GetFile()] = s
		}
		for i, file := range req.GetFiles() {
			s := sparse[file]
			selections := s.GetSelections()[:min(len(s.GetSelections()), api.MaxSelections)]
			if !yield(file, schedule.Held{Parts: req.GetParts()[i], Selections: selections, Bytes: s.GetBytes()}) {
				return
			}
		}
	}
}

// maxDefined is about how many selections a cache is asked to remember.
const maxDefined = 4096

// stage adds an order to c's next, with the selections that c has yet to hear of.
func (c *cache) stage(file *api.File, st schedule.Stage) {
	to, order := c.pending(), &api.Stage{File: file, Parts: st.Parts, FromRegion: st.From}
	if len(c.defined) >= maxDefined && len(to.GetStage()) == 0 {
		to.ForgetSelections = true
		clear(c.defined)
	}
	for _, s := range st.Selections {
		if order.Selections = append(order.Selections, s.ID); !c.defined[s.ID] {
			c.defined[s.ID] = true
			to.Selections = append(to.Selections, &api.Selection{Tree: s.Tree, Columns: s.Names})
		}
	}
	to.Stage = append(to.Stage, order)
}
