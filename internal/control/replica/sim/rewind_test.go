package sim

import (
	"slices"
	"testing"
	"time"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica/core"
)

func TestTimeGoesBackOnlyWhenMostClocksAgree(t *testing.T) {
	const day = 24 * time.Hour
	data, err := queue.Encode(&queue.Command{Kind: &queue.Command_Sweep{Sweep: &queue.Sweep{}}})
	must(err)
	w := newWorld(1, 3, false)
	problem := w.play(func() {
		w.awaitWhole()
		rewind := func(want time.Duration, skews ...time.Duration) {
			for i, m := range w.members {
				m.skew = skews[i]
			}
			w.runFor(5 * time.Second)
			for _, m := range w.members {
				m.life.lastNow = 0
			}
			l := w.leader().life
			l.do(func() {
				l.core.Propose(core.Proposal{Command: &core.Command{Tag: queue.Tag, Data: data}, Rewind: true, Done: func(_ any, err error) { must(err) }})
			})
			w.runFor(time.Second)
			for _, m := range w.members {
				if off := time.Unix(0, m.life.lastNow).Sub(m.clock().Add(-m.skew)); (off - want).Abs() > time.Minute {
					violate("with clocks off by %v, the time of %s is off by %v", skews, m.name, off)
				}
			}
		}
		rewind(20*day, 20*day, 20*day, 20*day)
		rewind(20*day, 0, 10*day, 20*day)
		rewind(0, 0, 0, 20*day)
		rewind(0, -day, 0, 0)
	})
	if problem != "" {
		t.Error(problem)
	}
}

func TestOneWrongClockOfTwoDoesNotMoveTheGroupsTime(t *testing.T) {
	for _, skew := range []time.Duration{-9 * 24 * time.Hour, 9 * 24 * time.Hour} {
		for _, leads := range []bool{false, true} {
			w := newWorld(1, 3, false)
			problem := w.play(func() {
				w.awaitWhole()
				w.tasks = []uint64{0}
				w.ask(request{kind: submit}) // so that there is an applied time
				leader := w.leader()
				others := slices.DeleteFunc(slices.Clone(w.members), func(m *member) bool { return m == leader })
				others[0].stop(false)
				w.runFor(time.Minute)
				wrong := others[1]
				if leads {
					wrong = leader
				}
				wrong.skew = skew
				w.runFor(time.Minute)
				w.ask(request{kind: submit})
				now := wrong.clock().Add(-skew)
				if entry, session := now.Sub(time.Unix(0, leader.life.lastNow)), now.Sub(leader.life.core.Now()); max(entry.Abs(), session.Abs()) > time.Second {
					violate("a command is dated %v before the true time, and a session %v", entry, session)
				}
			})
			if problem != "" {
				t.Errorf("a clock off by %v; the leader's: %v: %s", skew, leads, problem)
			}
		}
	}
}
