package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// follower waits until a group of three is whole, and returns a member that does not lead.
func (w *world) follower() *member {
	w.awaitWhole()
	w.runFor(time.Second)
	return w.members[(w.leader().number+1)%3]
}

func TestAStartAtAnAddressThatNobodyReachesChangesNothing(t *testing.T) {
	eachStory(t, 3, func(w *world) {
		m := w.follower()
		old, right := m.move(), m.address
		m.address, old.address = old.address, right // the copy is the start with the wrong address
		for _, o := range w.members {
			w.sever(o.number, old.number, time.Hour)
		}
		old.start()
		w.runFor(20 * time.Second)
		if listed := w.leader().life.core.Status().Members[m.number]; listed.Address != m.address || !listed.Voter {
			violate("the group lists %+v", listed)
		}
		old.stop(true)
		restartAll(w.members)
		w.awaitWhole()
	})
}

func TestAMoveCanBeGivenUp(t *testing.T) {
	eachStory(t, 3, func(w *world) {
		m := w.follower()
		old := m.move()
		m.start()
		w.runFor(3 * time.Second)
		w.awaitWhole()
		w.sever(old.number, m.number, time.Hour)
		old.start()
		w.runFor(20 * time.Second)
		m.stop(true)
		w.runFor(5 * time.Second)
		if listed := w.leader().life.core.Status().Members[m.number]; listed.Address != m.address {
			violate("after a short silence the group lists %+v", listed)
		}
		w.members[m.number], w.copies[0] = old, m
		w.awaitWhole()
		w.submitOne()
	})
}

func TestAGroupThatShrinksDoesNotTakeOneWitnessesWord(t *testing.T) {
	eachStory(t, 3, func(w *world) {
		m := w.follower()
		m.stop(true)
		l := w.leader().life
		l.do(func() { l.core.Remove(m.name, must) })
		w.runFor(3 * time.Second)
		if len(l.core.Status().Members) != 2 || l.core.Small() {
			violate("small: %v, with %+v", l.core.Small(), l.core.Status().Members)
		}
		l.stop(true)
		l.start()
		if c := l.life.core; !c.Small() || c.AlwaysSmall() {
			violate("after a restart, small: %v, always: %v", c.Small(), c.AlwaysSmall())
		}
		m.replaceDisk(vfs.NewCrashableMem())
	})
}
