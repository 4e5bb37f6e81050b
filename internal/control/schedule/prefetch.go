package schedule

import (
	"example.org/tess/internal/control/schedule/state"
	"example.org/tess/internal/platform/prefetch"
)

// Hints let a caller get ready for what comes next. None changes a decision.
type Hints struct{ s *Scheduler }

// Hints is the part that takes and gives them.
func (s *Scheduler) Hints() Hints { return Hints{s} }

// WillObserve takes up to prefetch.Size attempts.
func (h Hints) WillObserve(ids []AttemptID) { h.runs(ids) }

func (h Hints) runs(ids []AttemptID) (prefetch.Batch[state.Run], prefetch.Batch[state.Job], prefetch.Batch[state.Task]) {
	runs := prefetch.Each(ids, func(id AttemptID) *state.Run { return h.s.runs[id] })
	jobs := prefetch.Then(runs, func(v *state.Run) *state.Job { return v.Job })
	return runs, jobs, prefetch.Then(jobs, func(j *state.Job) *state.Task { return j.Task })
}

// WillEnd takes up to prefetch.Size attempts.
func (h Hints) WillEnd(ids []AttemptID) {
	runs, jobs, tasks := h.runs(ids)
	pilots := prefetch.Then(runs, func(v *state.Run) *state.Pilot { return v.Pilot })
	inputs := prefetch.First(jobs, func(j *state.Job) []state.Input { return j.Inputs })
	prefetch.Then(tasks, func(t *state.Task) *state.User { return t.Owner })
	prefetch.First(pilots, func(p *state.Pilot) []*state.Run { return p.Runs })
	prefetch.First(pilots, func(p *state.Pilot) []*state.User { return p.Vacated })
	files := prefetch.Then(inputs, func(in *state.Input) *state.File { return in.File })
	prefetch.First(files, func(f *state.File) []state.Stake { return f.Stakes })
}

// WillEnter takes the units that Source.Waiting is about to return.
func (h Hints) WillEnter(units []Job) {
	ids := make([]uint64, 0, 2*prefetch.Size)
	for i := range min(len(units), prefetch.Size) {
		for _, in := range units[i].Inputs[:min(len(units[i].Inputs), 2)] {
			ids = append(ids, in.File)
		}
	}
	for ; len(ids) > 0; ids = ids[min(len(ids), prefetch.Size):] {
		files := prefetch.Each(ids, func(id uint64) *state.File { return h.s.state.Files[id] })
		fetchHolders(files)
		prefetch.First(files, func(f *state.File) []state.Reader { return f.Readers[len(f.Readers):cap(f.Readers)] })
	}
}

// WillAdopt takes up to prefetch.Size attempts, and some of their inputs.
func (h Hints) WillAdopt(ids []AttemptID, inputs prefetch.Batch[Input]) {
	tasks := prefetch.Each(ids, func(id AttemptID) *state.Task { return h.s.tasks[id.Task] })
	prefetch.Then(tasks, func(t *state.Task) *state.User { return t.Owner })
	fetchHolders(prefetch.Then(inputs, func(in *Input) *state.File { return h.s.state.Files[in.File] }))
}

func fetchHolders(files prefetch.Batch[state.File]) {
	prefetch.First(files, func(f *state.File) []state.Holding { return f.Held })
	prefetch.First(files, func(f *state.File) []state.Stake { return f.Stakes })
}

// A Span is a task's jobs from From up to To.
type Span struct {
	Task     uint64
	From, To uint32
}

// Upcoming returns up to so many of the spans that Source.Waiting is likely to be asked for next.
func (h Hints) Upcoming(most int) (spans []Span) {
	for _, sp := range h.s.state.Upcoming(most, chunk) {
		spans = append(spans, Span{sp.Task.ID, sp.From, sp.To})
	}
	return spans
}
