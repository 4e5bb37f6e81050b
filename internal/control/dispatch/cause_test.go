package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
)

func TestACauseIsLogged(t *testing.T) {
	for name, c := range map[string]struct {
		report       *api.Report
		logged, read api.Cause
	}{
		"in any words": {&api.Report{Cause: api.Cause_CAUSE_STARVED, Reason: "no input"}, api.Cause_CAUSE_STARVED, api.Cause_CAUSE_STARVED},
		"from an old pilot": {
			&api.Report{Reason: "it gave up its slot, to wait in the queue for its input a"}, api.Cause_CAUSE_STARVED, api.Cause_CAUSE_STARVED,
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := start(t, nil)
			task, p := g.submit(1), g.pilot("p")
			c.report.Id, c.report.Outcome = p.take().GetId(), api.Outcome_OUTCOME_STOPPED
			p.tell(c.report)
			if a := g.job(task).Earlier[0].GetAttempt(); a.GetCause() != c.logged || retry.CauseOf(a) != c.read {
				t.Errorf("the log has %v", a)
			}
		})
	}
}
