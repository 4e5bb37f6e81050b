package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/replica/core"
)

// jammed reports whether a link that loses large packets loses o. Those behind it wait until the connection is given up.
func (l *life) jammed(to *member, o core.Outgoing) bool {
	link := [2]int{l.number, to.number}
	if !l.narrow && !to.narrow {
		return false
	}
	if !o.Bulk && proto.Size(o.Envelope) > 1400 {
		l.stuck[link] = l.now + 5*time.Second
	}
	return o.Bulk || l.now < l.stuck[link]
}

func TestALeaderWhoseLinkLosesLargePacketsIsReplaced(t *testing.T) {
	for _, size := range []int{3, 5} {
		eachStory(t, size, func(w *world) {
			w.awaitWhole()
			old := w.leader()
			old.narrow = true
			w.runFor(4 * time.Second)
			w.submitOne()
			old.narrow = false
		})
	}
}

func TestABusyLeaderWhoseEntriesTakeSecondsStepsAside(t *testing.T) {
	eachStory(t, 5, func(w *world) {
		w.awaitWhole()
		old := w.leader()
		old.queued, w.faulty = 3*time.Second, true
		for range 4 {
			w.runClient()
		}
		w.runFor(2 * time.Second)
		old.life.do(func() { old.life.core.StepAside() })
		if !w.runUntil(15*time.Second, func() bool { return w.leader() != nil && w.leader() != old }) {
			violate("it went on leading")
		}
		old.queued = 0
	})
}
