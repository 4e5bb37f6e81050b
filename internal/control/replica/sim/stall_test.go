package sim

import (
	"testing"
	"time"
)

// The network holds every message for longer than an election timeout, as on a starved host, and then delivers them.
func TestAStallOfTheWholeNetworkCostsNoElection(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 3+2*int(seed%2), false)
		problem := w.play(func() {
			w.awaitWhole()
			terms := len(w.leaders)
			for _, stall := range []time.Duration{1100, 1400, 1800} {
				w.runFor(5 * time.Second)
				w.stalledUntil = w.now + stall*time.Millisecond
			}
			w.runFor(5 * time.Second)
			if len(w.leaders) != terms || w.leader() == nil {
				violate("there was an election")
			}
		})
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}

func TestALeaderThatCannotHearIsReplacedBeforeItStepsDown(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, 3+2*int(seed%2), false)
		problem := w.play(func() {
			w.awaitWhole()
			w.runFor(3 * time.Second)
			old := w.leader()
			for other := range w.members {
				w.sever(other, old.number, time.Hour)
			}
			if !w.runUntil(1600*time.Millisecond, func() bool { return w.leader() != nil && w.leader() != old }) {
				violate("no new leader")
			}
			w.runFor(time.Second)
			if old.life.core.Status().Leading {
				violate("the old leader still holds its callers")
			}
		})
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}

// No connection breaks, or the leader's last messages arrive after they have.
func TestALeaderThatHasStartedAgainIsNotWaitedFor(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(seed, 3+2*int(seed%2), false)
		problem := w.play(func() {
			w.awaitWhole()
			w.runFor(time.Second)
			old := w.leader()
			_, term := old.life.core.Leader()
			old.stop(false)
			old.start()
			followed := func() bool {
				for _, m := range w.members {
					if address, _ := m.life.core.Leader(); address == old.name && m.life.core.Status().Term == term { // it may win the next term at once
						return true
					}
				}
				return false
			}
			if !w.runUntil(4*tick, func() bool { return !followed() }) {
				violate("its followers are waiting for it")
			}
		})
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}
