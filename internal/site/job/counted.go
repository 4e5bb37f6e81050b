package job

import (
	"fmt"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/site/entries"
	"example.org/tess/internal/syntax/cmdline"
)

// counted is the input whose entries the attempt is working through.
type counted struct {
	entries.Division
	base int // the job's number for its first step
}

// covers reports whether the step is one of the input's.
func (c counted) covers(step int) bool { return c.base <= step && step < c.base+c.Steps }

// between returns the range of entries of the steps from step up to end. Without --entries it is 0 to 0.
func (c counted) between(step, end int) (first, last int64) {
	if !c.covers(step) {
		return 0, 0
	}
	return c.First(step - c.base), c.First(end - c.base)
}

// idle reports whether the steps from step up to end leave the program nothing to do.
func (c counted) idle(step, end int) bool { return c.covers(step) && !c.Runs(step-c.base, end-c.base) }

func (c counted) placeholders(step, end int) []cmdline.Value {
	if !c.covers(step) {
		return nil
	}
	first, last := c.between(step, end)
	return []cmdline.Value{cmdline.Text("{first}", fmt.Sprint(first)), cmdline.Text("{last}", fmt.Sprint(last))}
}

// sizers keeps what a machine has learned of its latest tasks, so that only their first jobs here start with a trial range.
type sizers struct {
	mu       sync.Mutex
	new, old map[string]*entries.Sizer
}

// use calls f with the sizer of the jobs that do the same as b to each entry.
func (s *sizers) use(b *api.Binding, f func(*entries.Sizer)) {
	const kept = 256
	key := fmt.Sprintf("%d %q %q %q", b.GetId().GetTask(), b.GetDataset(), b.GetLabels(), b.GetArgs())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.new[key] == nil {
		sizer := s.old[key]
		if sizer == nil {
			sizer = &entries.Sizer{}
		}
		if s.new == nil || len(s.new) == kept {
			s.new, s.old = map[string]*entries.Sizer{}, s.new
		}
		s.new[key] = sizer
	}
	f(s.new[key])
}
