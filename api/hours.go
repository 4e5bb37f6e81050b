package api

import (
	"fmt"
	"slices"
	"strings"
)

// Where names the few places that most of s is put down to.
func (s *Spent) Where() string {
	const few = 4
	var words []string
	for i, p := range s.GetPlaces() {
		share := p.GetSeconds() / s.GetSeconds()
		if share >= 0.995 {
			return p.GetPlace()
		} else if i == few {
			words = append(words, fmt.Sprintf("and %d more", len(s.GetPlaces())-few))
			break
		} else if share >= 0.005 {
			words = append(words, fmt.Sprintf("%s %.0f%%", p.GetPlace(), 100*share))
		}
	}
	return strings.Join(words, ", ")
}

// Notable returns the causes that took half a percent of the time or more.
func Notable(causes []*Spent, takenS float64) []*Spent {
	return slices.DeleteFunc(slices.Clone(causes), func(c *Spent) bool { return c.GetSeconds() < 0.005*takenS })
}

// Verdict sums up a period that had work.
func (h *Hours) Verdict(human func(seconds float64) string) string {
	text := "It took " + human(h.GetTakenS())
	if h.GetOverBound() > 0 {
		text += fmt.Sprintf(", which is %.2f times its lower bound of %s", h.GetOverBound(), human(h.GetBounds()[0].GetSeconds()))
	}
	return text + ". The limit was " + h.GetLimit().GetText() + "."
}
