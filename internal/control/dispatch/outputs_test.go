package dispatch_test

import (
	"testing"

	"example.org/tess/api"
)

func TestAJobThatSavesAfterItsSaveWasLostIsNotCountedAsUnsaved(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	task, p := g.submit(1), g.pilot("p")
	for _, c := range []struct {
		savedS float64
		losses uint32
	}{{100, 0}, {1, 1}, {2, 0}, {2, 1}, {3, 0}} {
		report := &api.Report{Id: p.take().GetId(), Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{Saves: 1, SavedS: c.savedS}}
		p.until("it is settled", &api.SyncRequest{Reports: []*api.Report{report}}, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
		if got := g.job(task).History.GetLosses(); got != c.losses {
			t.Fatalf("with %v s saved it has %d losses in a row, want %d", c.savedS, got, c.losses)
		}
	}
}
