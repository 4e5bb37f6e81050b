package dispatch_test

import (
	"testing"

	"example.org/tess/api"
)

func TestAJobWhoseSoftwareDidNotComeTriesAnotherPilot(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	task, cutOff, sound := g.submit(1), g.pilot("cut-off"), g.pilot("sound")
	first := cutOff.take()
	g.submit(1)
	busy := sound.take()

	gaveUp := &api.SyncRequest{Reports: []*api.Report{{Id: first.Id, Outcome: api.Outcome_OUTCOME_STOPPED, Cause: api.Cause_CAUSE_NO_SOFTWARE}}}
	bound := cutOff.until("the report is settled", gaveUp, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 }).Bindings
	later := g.submit(1)
	if len(bound) == 0 {
		bound = append(bound, cutOff.take())
	}
	if bound[0].Id.Task != later {
		t.Fatalf("the same pilot got %v", bound[0].Id)
	}
	if bound = sound.until("its job commits", sound.success(busy, "a", "b"), func(r *api.SyncResponse) bool { return len(r.Bindings) > 0 }).Bindings; bound[0].Id.Task != task || bound[0].GetTries() != 0 {
		t.Errorf("the other pilot got %v", bound[0])
	}
}
