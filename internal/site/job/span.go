package job

import (
	"sync"

	"example.org/tess/api"
)

// span is the steps that an attempt is to run. Its end can be brought forward, but never
// past a step that has been claimed, so a step that is given up has not been started here. It is safe for concurrent use.
type span struct {
	first int

	mu      sync.Mutex
	next    int // the first that is not finished
	claimed int // the first that may be given up
	end     int
	trimmed bool
	failed  int  // the end of the steps that another machine is to try, if any
	success bool // the program has finished a step here
}

func newSpan(b *api.Binding, steps int) *span {
	first := int(b.GetId().GetPiece())
	s := &span{first: first, next: first, claimed: first + 1, end: steps}
	if b.GetPiece() != nil {
		s.end = int(b.GetPiece().GetEndStep())
	}
	if len(b.GetResume()) > 0 {
		s.claimed = s.end // until it knows how far the earlier attempts got
	}
	return s
}

// resumeAt says where the work starts.
func (s *span) resumeAt(step int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next, s.claimed = step, step+1
}

// claim keeps the steps before end from being given up, as far as they have not been, and returns the end of those that it has.
func (s *span) claim(end int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	end = min(end, s.end)
	s.claimed = max(s.claimed, end)
	return end
}

// finish records that the steps before next are done.
func (s *span) finish(next int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = next
}

// ranProgram records whether a run of the program succeeded.
func (s *span) ranProgram(success bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.success = s.success || success
}

// worked reports whether any has.
func (s *span) worked() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.success
}

// fail records that the steps from the next up to end have failed.
func (s *span) fail(end int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = end
}

// trim gives up the steps from end on that are not claimed.
func (s *span) trim(end int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	end = max(end, s.claimed)
	if end < s.end {
		s.end, s.trimmed = end, true
	}
}

// retract gives up all the steps that are not finished, even one that has run, of which the caller keeps nothing.
func (s *span) retract() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end, s.claimed, s.trimmed = s.next, s.next, true
}

// limit returns the end as it is now, and whether a trim has set it.
func (s *span) limit() (end int, trimmed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end, s.trimmed
}

func (s *span) describe(u *api.Usage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u.NextStep, u.FailedEnd = uint32(s.next), uint32(s.failed)
	if s.trimmed {
		u.EndStep = uint32(s.end)
	}
}
