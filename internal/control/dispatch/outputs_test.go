package dispatch_test

import (
	"strings"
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

func TestAnOutputThatFitsNoStoreIsNamedAndCostsATry(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	task, p := g.submit(1), g.pilot("p")
	for tries, bytes := range []int64{1 << 30, 1<<30 + 1} {
		b := p.take()
		req := &api.SyncRequest{Held: []*api.Held{{Id: b.Id, Phase: api.Held_PHASE_UPLOADING, ResultBytes: bytes}}}
		want := []string{"is storing its output", "no two stores hold"}[tries]
		p.until("why says: "+want, req, func(*api.SyncResponse) bool {
			return strings.Contains(strings.Join(g.WhyWaiting(t.Context(), task, 0), ""), want) && strings.Contains(g.problems(), "fit no two stores") == (tries > 0)
		})
		req = &api.SyncRequest{Reports: []*api.Report{{Id: b.Id, Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT}}}
		p.until("it is settled", req, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
		if got := g.job(task).History.GetTries(); int(got) != tries {
			t.Errorf("after an output of %d bytes it has used %d tries", bytes, got)
		}
	}
}
