package plan

import (
	"fmt"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/entries"
	"example.org/tess/internal/syntax/cmdline"
)

// Counted is the input whose entries the attempt is working through.
type Counted struct {
	entries.Division
	Base int // the job's number for its first step
}

// Covers reports whether the step is one of the input's.
func (c Counted) Covers(step int) bool { return c.Base <= step && step < c.Base+c.Steps }

// Between returns the range of entries of the steps from step up to end. Without --entries it is 0 to 0.
func (c Counted) Between(step, end int) (first, last int64) {
	if !c.Covers(step) {
		return 0, 0
	}
	return c.Range(step-c.Base, end-c.Base)
}

// Idle reports whether the steps from step up to end leave the program nothing to do.
func (c Counted) Idle(step, end int) bool { return c.Covers(step) && !c.Runs(step-c.Base, end-c.Base) }

// Placeholders are the {first} and {last} of those steps.
func (c Counted) Placeholders(step, end int) []cmdline.Value {
	if !c.Covers(step) {
		return nil
	}
	first, last := c.Between(step, end)
	return []cmdline.Value{cmdline.Text("{first}", fmt.Sprint(first)), cmdline.Text("{last}", fmt.Sprint(last))}
}

// Sizers keeps what a machine has learned of its latest tasks, so that only their first jobs here start with a trial range.
type Sizers struct {
	mu       sync.Mutex
	new, old map[string]*entries.Sizer
}

// Use calls f with the sizer of the jobs that do the same as b to each entry.
func (s *Sizers) Use(b *api.Binding, f func(*entries.Sizer)) {
	const kept = 256
	key := fmt.Sprintf("%d %q %q %q", b.GetId().GetTask(), b.GetDataset(), b.GetLabels(), b.GetArgs())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.new[key] == nil {
		sizer := s.old[key]
		if sizer == nil {
			sizer = &entries.Sizer{Since: time.Now()}
		}
		if s.new == nil || len(s.new) == kept {
			s.new, s.old = map[string]*entries.Sizer{}, s.new
		}
		s.new[key] = sizer
	}
	f(s.new[key])
}

// IsTrial reports whether the steps from step up to end are a small part of the input, and a sizer chose them.
func (c Counted) IsTrial(step, end int) bool {
	return c.Covers(step) && c.PerRun == 0 && end-step < c.Steps/10
}
