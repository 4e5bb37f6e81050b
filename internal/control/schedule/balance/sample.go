package balance

import (
	"iter"
	"math"
)

// maxGroups is about how many groups stand for all of them in one pass.
const maxGroups = 8192

// A sample chooses those. A few groups have most of the jobs, so one with enough is always in it, and the others by their jobs.
type sample struct {
	enough float64
	phase  float64 // from 0 to 1
}

// of yields some groups, each with how many times it counts.
func (s *sample) of(groups []*Group) iter.Seq2[*Group, float64] {
	return func(yield func(*Group, float64) bool) {
		if s.enough = max(s.enough, float64(len(groups))/maxGroups); len(groups) <= maxGroups {
			s.enough = 1
		}
		_, s.phase = math.Modf(s.phase + math.Phi)
		owed, taken := s.phase, 0.0
		for _, g := range groups {
			chance := min(float64(g.jobs)/s.enough, 1)
			if owed += chance; owed < 1 {
				continue
			}
			if owed, taken = owed-1, taken+1; !yield(g, 1/chance) {
				return
			}
		}
		s.enough *= taken / maxGroups
	}
}
