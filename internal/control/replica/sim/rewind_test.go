package sim

import (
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
