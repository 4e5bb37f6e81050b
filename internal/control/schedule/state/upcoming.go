package state

import "slices"

// Upcoming returns what Next would take from each of so many feeds, those that are first in line. It changes nothing.
func (s *Grid) Upcoming(feeds int, n uint32) (spans []Span) {
	for places := []int{0}; len(spans) < min(feeds, len(s.Feeds)); {
		best := 0
		for i, at := range places {
			if s.Feeds.Less(at, places[best]) {
				best = i
			}
		}
		at := places[best]
		sp := s.Feeds[at].backlogs[0].spans[0]
		sp.To = sp.From + min(n, sp.To-sp.From)
		spans = append(spans, sp)
		children := []int{2*at + 1, 2*at + 2} // of two that are equal, the heap prefers the left
		places = slices.Replace(places, best, best+1, children[:min(max(len(s.Feeds)-children[0], 0), 2)]...)
	}
	return spans
}
