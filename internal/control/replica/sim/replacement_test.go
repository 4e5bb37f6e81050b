package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/platform/bugtest"
)

// restartAmidLoss takes two of five away for good, and restarts a third between the two. That one asks to be replaced after a second.
func restartAmidLoss(seed uint64, gap time.Duration) (problem string) {
	w := newWorld(seed, 5, false).addStores()
	return w.play(func() {
		w.awaitWhole()
		w.submitOne()
		all := slices.Concat(w.members[w.leader().number:], w.members[:w.leader().number])
		all[4].stop(true)
		restartAll(all[2:3])
		w.runFor(gap)
		all[3].stop(true)
		w.runFor(10 * time.Second)
		w.submitOne()
	})
}

func TestAMemberIsNotReplacedOnTheWordOfOneThatHasJustDied(t *testing.T) {
	for seed := range uint64(10) {
		if problem := restartAmidLoss(seed, time.Duration(seed)*100*time.Millisecond); problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}

func TestThreeOfFiveElectALeaderThoughOneWasBeingReplaced(t *testing.T) {
	var problems string
	for seed := range uint64(4) {
		problems += restartAmidLoss(seed, 1025*time.Millisecond)
	}
	bugtest.Shows(t, strings.Contains(problems, "not acknowledged"), "5036: they elect none", problems)
}
