package sim

import (
	"strings"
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

// The three cannot tell that the other two are only cut off. The declaration stands for any rule by which they would elect.
func TestTheDemotedCannotGoOnWithOneOtherByThemselves(t *testing.T) {
	for _, goOn := range []bool{false, true} {
		w := newWorld(1, 5, false)
		problem := w.play(func() {
			stay, gone := w.loseSite()
			w.submitOne()
			old := stay[2].image()
			w.regroup(stay[:2]...)
			w.runFor(5 * time.Second)
			if goOn {
				for _, m := range append(stay[2:], gone...) {
					for _, lost := range stay[:2] {
						m.life.do(func() { must(m.life.core.DeclareLost(lost.name)) })
					}
				}
				w.submitOne()
			}
			stay[2].replaceDisk(old)
			w.regroup(gone...)
			stay[2].start()
			w.runFor(5 * time.Second)
			w.submitOne()
		})
		if (problem != "") != goOn || strings.Contains(problem, "not acknowledged") {
			t.Errorf("they went on: %t, and then: %q", goOn, problem)
		}
		t.Log(problem)
	}
}
