package sim

import (
	"testing"
	"time"

	"example.org/tess/internal/platform/bugtest"
)

func TestThreeOfFiveElectALeaderThoughTwoWereDemoted(t *testing.T) {
	elected := 0
	eachStory(t, 5, func(w *world) {
		stay, _ := w.loseSite()
		w.submitOne()
		if w.demotions() != 2 {
			violate("%d are demoted", w.demotions())
		}
		stay[0].stop(false)
		stay[1].stop(false)
		w.regroup()
		if w.runUntil(time.Minute, func() bool { return w.leader() != nil }) {
			elected++
		}
	})
	bugtest.Shows(t, elected == 0, "2501: they elect none", elected)
}
