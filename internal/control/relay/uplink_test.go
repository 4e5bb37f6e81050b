package relay

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/relayconn"
)

func TestAHangupWaitsForThePushThatCarriesItsRequest(t *testing.T) {
	r := &relay{}
	machine := &api.Machine{Total: &api.Resources{Cores: 1}}
	p := &poll{ask: &api.Ask{Request: &api.SyncRequest{Incarnation: 7, Seq: 3, Machine: machine}}}
	r.enqueue(p)
	if b := r.nextUrgent(dial.MostBatch); len(b.polls) != 1 {
		t.Fatalf("the first push has %d requests", len(b.polls))
	}
	r.hangups = append(r.hangups, p)
	if b := r.nextUrgent(dial.MostBatch); len(b.hangups) > 0 {
		t.Fatal("a second push took the hangup while the first was under way")
	}
	p.pushes--
	if b := r.nextUrgent(dial.MostBatch); len(b.hangups) != 1 || b.hangups[0].Incarnation != 7 || b.hangups[0].Seq != 3 {
		t.Errorf("after the first push, the next has the hangups %v", b.hangups)
	}
}

func TestAPushIsCutByBytes(t *testing.T) {
	r := &relay{}
	for i := range uint64(40) {
		r.enqueue(&poll{ask: &api.Ask{Request: &api.SyncRequest{Incarnation: i + 1, Reports: []*api.Report{{Reason: strings.Repeat("x", relayconn.MaxRequest)}}}}})
	}
	for left := 40; left > 0; {
		b := r.nextUrgent(dial.MostBatch)
		if len(b.polls) == 0 || len(b.polls)*relayconn.MaxRequest > 32<<20 {
			t.Fatalf("a push has %d of %d full requests", len(b.polls), left)
		}
		left -= len(b.polls)
	}
}
