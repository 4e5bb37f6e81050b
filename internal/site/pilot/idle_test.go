package pilot

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestOrphanHoldsAFailedJobForAsLongAsItsWorkTook(t *testing.T) {
	const worked = 20 * time.Minute
	for silent, stays := range map[time.Duration]bool{worked / 2: true, 2 * worked: false} {
		ended := time.Now().Add(-silent)
		failed := &slot{began: ended.Add(-worked), report: &api.Report{Outcome: api.Outcome_OUTCOME_FAILED}}
		l := &loop{
			Pilot: &Pilot{cfg: Config{IdleExit: time.Minute}, uplink: &uplink{dir: &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60}}}}},
			slots: map[attemptKey]*slot{{}: failed}, heard: ended, computed: ended, failures: 3,
		}
		if err := l.reviewStay(); (err == nil) != stays {
			t.Errorf("%v after a job of %v failed: %v", silent, worked, err)
		}
	}
}
