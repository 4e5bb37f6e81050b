package logtail

import (
	"testing"

	"example.org/tess/api"
)

// succeed returns the office of the next leader, whose first entry has an index, with one store up.
func (o *office) succeed(index uint64) *office {
	next := following("a", "b")
	next.self.Term = o.self.Term + 1
	next.ledger = o.ledger.after(&Command{Kind: &Command_Begin{&Reign{Term: next.self.Term, Index: index}}})
	next.acked("0", &api.TailAck{Held: index + 1})
	next.lost("1", errBroken)
	return next
}

func TestALeaderThatHasLoggedAPauseTellsNoMoreUntilItHasTakenThatBack(t *testing.T) {
	o := following().succeed(3)
	back := func(held uint64) {
		o.claimed("1", true)
		o.acked("0", &api.TailAck{Held: held})
		o.acked("1", &api.TailAck{Held: held})
	}
	back(7)
	o.advance()
	o.lost("1", errBroken)
	o.ledger = o.ledger.after(o.pause(99))
	heir := o.succeed(20)
	if heir.ledger = heir.ledger.after(heir.pause(99)); heir.lastTold() != 7 || heir.succeed(30).lastTold() != 7 {
		t.Errorf("its successor would read at %d", heir.lastTold())
	}
	back(12)
	resume := o.pause(99)
	if o.advance() != 7 {
		t.Error("it tells more than the log says")
	}
	if o.ledger = o.ledger.after(resume); o.pause(99) != nil || o.advance() != 12 {
		t.Errorf("it tells only up to %d", o.held)
	}
	for first, want := range map[uint64]uint64{13: 12, 14: 0} { // entry 13 may have been told, or be on one store
		heir := o.succeed(first)
		if heir.noteKept(o.committed(12)); heir.lastTold() != want {
			t.Errorf("a successor that begins at %d would read at %d", first, heir.lastTold())
		}
	}
}
