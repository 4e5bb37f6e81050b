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
		if err := orphan(failed, ended).reviewStay(); (err == nil) != stays {
			t.Errorf("%v after a job of %v failed: %v", silent, worked, err)
		}
	}
}

func TestOrphanHoldsAResultFor240Leases(t *testing.T) {
	for silent, stays := range map[time.Duration]bool{239 * time.Minute: true, 241 * time.Minute: false} {
		ended := time.Now().Add(-silent)
		done := &slot{began: ended, report: &api.Report{Outcome: api.Outcome_OUTCOME_SUCCEEDED}}
		if err := orphan(done, ended).reviewStay(); (err == nil) != stays {
			t.Errorf("%v after a job succeeded: %v", silent, err)
		}
	}
}

func orphan(s *slot, since time.Time) *loop {
	return &loop{
		Pilot: &Pilot{cfg: Config{IdleExit: time.Minute}, uplink: &uplink{dir: &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60}}}}},
		slots: map[attemptKey]*slot{{}: s}, heard: since, computed: since, failures: 3,
	}
}
