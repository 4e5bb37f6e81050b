package relay

import (
	"testing"

	"example.org/tess/api"
)

func TestAHangupWaitsForThePushThatCarriesItsRequest(t *testing.T) {
	r := &relay{}
	machine := &api.Machine{Total: &api.Resources{Cores: 1}}
	p := &poll{ask: &api.Ask{Request: &api.SyncRequest{Incarnation: 7, Seq: 3, Machine: machine}}}
	r.enqueue(p)
	if b := r.nextUrgent(); len(b.polls) != 1 {
		t.Fatalf("the first push has %d requests", len(b.polls))
	}
	r.hangups = append(r.hangups, p)
	if b := r.nextUrgent(); len(b.hangups) > 0 {
		t.Fatal("a second push took the hangup while the first was under way")
	}
	p.pushes--
	if b := r.nextUrgent(); len(b.hangups) != 1 || b.hangups[0].Incarnation != 7 || b.hangups[0].Seq != 3 {
		t.Errorf("after the first push, the next has the hangups %v", b.hangups)
	}
}
