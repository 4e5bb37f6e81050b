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

// Add adds times as much as o has to w.
func (w *FetchWaits) Add(o *FetchWaits, times float64) {
	w.CappedS += times * o.GetCappedS()
	w.OfOrigins, w.OriginsQueuedS = w.OfOrigins+times*o.GetOfOrigins(), w.OriginsQueuedS+times*o.GetOriginsQueuedS()
	w.OfOthers, w.OthersQueuedS = w.OfOthers+times*o.GetOfOthers(), w.OthersQueuedS+times*o.GetOthersQueuedS()
}

// Split divides the wait of a fetch from an origin. All fetches share the link, so a queue that the others stood in too is the link's.
func (w *FetchWaits) Split() (linkS, originS float64) {
	shared := w.GetOthersQueuedS() / max(w.GetOfOthers(), 1)
	return w.GetCappedS()/max(w.GetOfOrigins()+w.GetOfOthers(), 1) + shared, max(w.GetOriginsQueuedS()/max(w.GetOfOrigins(), 1)-shared, 0)
}
