package sim

import (
	"slices"
	"testing"
	"time"
)

// Disks that sync more slowly than the election timeout cost speed, and no more.
func TestSlowDisksElectALeaderAndKeepIt(t *testing.T) {
	for _, sync := range []time.Duration{time.Second, 3 * time.Second, 8 * time.Second} {
		for seed := range uint64(8) {
			w := newWorld(seed, 3+2*int(seed%2), false)
			problem := w.play(func() {
				w.awaitWhole()
				old := w.leader()
				for _, m := range w.members {
					m.sync = sync
				}
				if seed%4 > 1 { // its quorum needs slow disks all the same
					w.members[(old.number+1)%len(w.members)].sync = 0
				}
				old.stop(seed < 4)
				// An election takes three writes in a row, of up to twice sync each. There is time for three.
				if !w.runUntil(5*time.Second+3*6*sync, func() bool { return w.leader() != nil }) {
					violate("no new leader")
				}
				w.tasks = make([]uint64, 10)
				terms := len(w.leaders)
				for key := range w.tasks {
					w.ask(request{kind: submit, key: key})
				}
				if changes := len(w.leaders) - terms; changes > 1 || w.leader() == nil {
					violate("the leader changed %d times in ten commands, and is now %v", changes, w.leader() != nil)
				}
				for _, m := range w.members {
					m.sync = 0
				}
				w.runFor(2 * sync)
			})
			if problem != "" {
				t.Errorf("syncs of %v, seed %d: %s", sync, seed, problem)
			}
		}
	}
}

func TestLeaderWithTheOnlySlowDiskHandsOver(t *testing.T) {
	w := newWorld(1, 3, false)
	problem := w.play(func() {
		w.awaitWhole()
		old := w.leader()
		old.sync, w.tasks = 8*time.Second, []uint64{0}
		old.life.call(request{kind: submit}, func() {})
		if !w.runUntil(3*time.Second, func() bool { return w.leader() != nil && w.leader() != old }) {
			violate("it went on leading")
		}
		old.sync = 0
	})
	if problem != "" {
		t.Error(problem)
	}
}

func TestALeaderThatIsTooBusyToListenKeepsOffice(t *testing.T) {
	w := newWorld(1, 3, false)
	problem := w.play(func() {
		w.awaitWhole()
		terms := len(w.leaders)
		w.leader().life.busyUntil = w.now + 3*time.Second
		w.runFor(6 * time.Second)
		if len(w.leaders) != terms || w.leader() == nil {
			violate("there was an election")
		}
	})
	if problem != "" {
		t.Error(problem)
	}
}

// Members that all see the leader die campaign together. If messages are slow they could split the vote, again and again.
func TestElectionsOverASlowNetworkSeldomSplit(t *testing.T) {
	const seeds = 20
	for _, latency := range []time.Duration{20 * time.Millisecond, 75 * time.Millisecond, 200 * time.Millisecond} {
		for _, killed := range []bool{true, false} {
			var took []time.Duration
			split := 0
			for seed := range uint64(seeds) {
				w := newWorld(seed, 5, false)
				problem := w.play(func() {
					w.awaitWhole()
					w.latency = latency
					w.runFor(time.Second)
					_, before := w.leader().life.core.Leader()
					began, old := w.now, w.leader()
					old.stop(killed)
					for _, m := range w.members {
						if killed && m != old { // its connections close
							w.carry(old, m, func(l *life) { l.core.Unreachable(old.name) })
						}
					}
					if !w.runUntil(time.Minute, func() bool { return w.leader() != nil }) {
						violate("no new leader")
					}
					if _, term := w.leader().life.core.Leader(); term > before+1 {
						split++
					}
					took, w.latency = append(took, w.now-began), 0
				})
				if problem != "" {
					t.Fatalf("seed %d: %s", seed, problem)
				}
			}
			slices.Sort(took)
			t.Logf("messages of up to %v, killed %v: %d of %d split; median %v, worst %v", latency, killed, split, seeds,
				took[seeds/2].Round(time.Millisecond), took[seeds-1].Round(time.Millisecond))
			if split > seeds/10 {
				t.Error("too many votes were split")
			}
		}
	}
}

func TestALeaderThatAnswersOtherCallsIsGivenLongerButNotForEver(t *testing.T) {
	w := newWorld(1, 3, false)
	problem := w.play(func() {
		w.awaitWhole()
		old := w.leader()
		old.life.pausedUntil = w.now + 8*time.Second
		replaced := func() bool {
			for _, m := range w.members {
				if m != old {
					m.life.do(m.life.core.NoteLeaderAlive)
				}
			}
			return w.leader() != old
		}
		if w.runUntil(3*time.Second, replaced) || !w.runUntil(3*time.Second, replaced) {
			violate("it was replaced too soon, or not at all")
		}
	})
	if problem != "" {
		t.Error(problem)
	}
}

func TestARemovalThatWouldRestOnAHungDiskIsRefused(t *testing.T) {
	w := newWorld(1, 3, false)
	problem := w.play(func() {
		w.awaitWhole()
		l, hung, leaver := w.leader().life, w.members[(w.leader().number+1)%3], w.members[(w.leader().number+2)%3]
		w.runFor(3 * time.Second)
		hung.sync = time.Minute
		var refusal error
		l.do(func() { l.core.Remove(leaver.name, func(err error) { refusal = err }) })
		if w.runFor(17 * time.Second); refusal == nil {
			violate("it was not refused")
		}
		w.submitOne()
		hung.sync = 0
		w.runFor(2 * time.Minute)
	})
	if problem != "" {
		t.Error(problem)
	}
}
