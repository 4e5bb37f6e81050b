package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func restartAll(members []*member) {
	for _, m := range members {
		m.stop(false)
	}
	for _, m := range members {
		m.start()
	}
}

// loseLast stops every member, starts all but the last, and tells them not to wait for it.
func (w *world) loseLast() (rest []*member, gone *member) {
	w.awaitWhole()
	rest, gone = w.members[:len(w.members)-1], w.members[len(w.members)-1]
	gone.stop(false)
	restartAll(rest)
	for _, m := range rest {
		m.life.do(func() { must(m.life.core.DeclareLost(gone.name)) })
	}
	w.submitOne()
	w.runFor(time.Second)
	return rest, gone
}

func TestADeclarationOfLossOutlastsRestarts(t *testing.T) {
	for _, size := range []int{3, 5} {
		eachStory(t, size, func(w *world) {
			rest, _ := w.loseLast()
			restartAll(rest)
			w.submitOne()
		})
	}
}

// The member returns, and holds an entry with the leader alone. The leader's disk is then put back to when it was lost.
func TestAnOldDiskDoesNotReviveADeclarationOfLoss(t *testing.T) {
	eachStory(t, 3, func(w *world) {
		rest, gone := w.loseLast()
		leader := w.leader()
		image, third := leader.image(), rest[1-leader.number]
		gone.start()
		w.awaitWhole()
		w.runFor(time.Second)
		third.stop(false)
		w.submitOne()
		gone.stop(false)
		leader.replaceDisk(image)
		restartAll(rest)
		if w.runUntil(10*time.Second, func() bool { return w.leader() != nil }) {
			violate("they went on without the member that has the entry")
		}
	})
}

// An entry is on three of five, and two of those disks are put back. The four that run then
// hold exactly what they would if the entry had never been written, so they must wait for the fifth.
func TestFourOfFiveCannotKnowWhatTheFifthHolds(t *testing.T) {
	for _, goOn := range []bool{false, true} {
		w := newWorld(1, 5, false)
		problem := w.play(func() {
			w.awaitWhole()
			w.runFor(time.Second)
			fifth := w.leader()
			four := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m == fifth })
			images := []*vfs.MemFS{four[0].image(), four[1].image()}
			four[2].stop(false)
			four[3].stop(false)
			w.submitOne()
			fifth.stop(false)
			four[0].replaceDisk(images[0])
			four[1].replaceDisk(images[1])
			restartAll(four)
			for _, m := range four {
				if goOn {
					m.life.do(func() { must(m.life.core.DeclareLost(fifth.name)) })
				}
			}
			w.ask(request{kind: read})
		})
		if lost := strings.Contains(problem, "another entry") || strings.Contains(problem, notLinearizable); lost != goOn || !goOn && problem != "" {
			t.Errorf("going on without the fifth: %v; the simulation found %q", goOn, problem)
		}
	}
}
