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
