package pilot

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
)

func TestAJobIsNotBlamedForTimeThatItsDiskHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h health
		for _, hang := range []time.Duration{25 * time.Second, 5 * time.Second, 0} {
			excuse, report := h.excuseFromNow(time.Minute), &api.Report{Outcome: api.Outcome_OUTCOME_OUT_OF_TIME}
			h.timeTry(stallTick, func() { time.Sleep(hang) })
			if excuse(report); (report.GetOutcome() == api.Outcome_OUTCOME_OUT_OF_TIME) != (hang < 6*time.Second) {
				t.Errorf("after a hang of %v it reports %v", hang, report)
			}
		}
	})
}
