package plan

import (
	"sync"

	"example.org/tess/api"
)

// Span is the steps that an attempt is to run. Its end can be brought forward, but never
// past a step that has been claimed, so a step that is given up has not been started here. It is safe for concurrent use.
type Span struct {
	first int

	mu      sync.Mutex
	next    int // the first that is not finished
	claimed int // the first that may be given up
	end     int
	trimmed bool
	wanted  bool // steps have been asked for, whether or not it could give them up
	failed  int  // the end of the steps that another machine is to try, if any
}

// NewSpan is all that b binds, of a job of so many steps.
func NewSpan(b *api.Binding, steps int) *Span {
	first := int(b.GetId().GetPiece())
	s := &Span{first: first, next: first, claimed: first + 1, end: steps}
	if b.GetPiece() != nil {
		s.end = int(b.GetPiece().GetEndStep())
	}
	if len(b.GetResume()) > 0 {
		s.claimed = s.end // until it knows how far the earlier attempts got
	}
	return s
}

// ResumeAt says where the work starts.
func (s *Span) ResumeAt(step int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next, s.claimed = step, step+1
}

// Claim keeps the steps before end from being given up, as far as they have not been, and returns the end of those that it has.
func (s *Span) Claim(end int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	end = min(end, s.end)
	s.claimed = max(s.claimed, end)
	return end
}

// Finish records that the steps before next are done.
func (s *Span) Finish(next int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = next
}

// Fail records that the steps from the next up to end have failed.
func (s *Span) Fail(end int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = end
}

// Trim gives up the steps from end on that are not claimed.
func (s *Span) Trim(end int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted, end = true, max(end, s.claimed)
	if end < s.end {
		s.end, s.trimmed = end, true
	}
}

// Unclaim takes back its claim on the steps from end on. If steps have been asked for it gives them all up, since it is not asked twice.
func (s *Span) Unclaim(end int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claimed = end; s.wanted && end < s.end {
		s.end, s.trimmed = end, true
	}
}

// Retract gives up all the steps that are not finished, even one that has run, of which the caller keeps nothing.
func (s *Span) Retract() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end, s.claimed, s.trimmed = s.next, s.next, true
}

// Limit returns the end as it is now, and whether a trim has set it.
func (s *Span) Limit() (end int, trimmed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end, s.trimmed
}

// Describe says how far the attempt has got, and is to go.
func (s *Span) Describe(u *api.Usage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u.NextStep, u.FailedEnd = uint32(s.next), uint32(s.failed)
	if s.trimmed {
		u.EndStep = uint32(s.end)
	}
}
