package schedule

import "maps"

// Limit says how many jobs some users may run until the next call, those that are running included. It lifts the limits of all others.
// No job that runs is stopped.
func (s *Scheduler) Limit(jobs map[string]int) {
	before := s.state.Limits
	s.state.Limits = maps.Clone(jobs)
	for _, users := range []map[string]int{before, jobs} {
		for name := range users {
			if u := s.state.Users[name]; u != nil {
				s.state.Charge(u, 0, 0)
			}
		}
	}
}
