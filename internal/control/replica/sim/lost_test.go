package sim

import (
	"testing"
	"time"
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
