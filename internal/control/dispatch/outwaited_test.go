package dispatch_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// Bug 4467.
func TestTheLeaderFailsAJobThatItsOnlyMachineHasNotStartedForMaxWait(t *testing.T) {
	const maxWait = 100_000
	g := start(t, &api.Settings{LeaseS: 60, MaxWaitS: maxWait})
	task, p := g.submit(1), g.pilot("only")
	for attempt := range 2 {
		report := &api.Report{
			Id: p.take().GetId(), Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, Cause: api.Cause_CAUSE_MACHINE, Reason: "a mount is dead", Usage: &api.Usage{WallS: maxWait},
		}
		p.until("it is settled", &api.SyncRequest{Reports: []*api.Report{report}}, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
		if j := g.job(task); (j.State == queue.Failed && strings.Contains(j.Reason, "a mount is dead")) != (attempt == 1) {
			t.Fatalf("after attempt %d it is %s: %s", attempt+1, j.State, j.Reason)
		}
	}
}
