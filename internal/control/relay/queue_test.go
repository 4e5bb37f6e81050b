package relay

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestEachPilotGetsItsTurnWhenRequestsComeFasterThanTheyGo(t *testing.T) {
	const pilots = 100
	var q queue
	var pushed []uint64
	for seq := range uint64(20) {
		for i := range uint64(pilots) {
			q.add(&poll{ask: &api.Ask{Request: &api.SyncRequest{Incarnation: i, Seq: seq}}}, renewing)
		}
		for range pilots / 10 {
			p := q.next(renewing)
			if pushed = append(pushed, p.incarnation()); p.ask.Request.Seq != seq {
				t.Fatalf("request %d is pushed after %d has come", p.ask.Request.Seq, seq)
			}
		}
	}
	if slices.Sort(pushed[:pilots]); len(slices.Compact(pushed[:pilots])) != pilots || len(q.lanes[renewing]) > pilots {
		t.Errorf("%v were pushed, and %d wait", pushed, len(q.lanes[renewing]))
	}
}
