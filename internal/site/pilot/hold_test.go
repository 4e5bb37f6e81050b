package pilot

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
)

// No store ever comes, and a job that held its outputs for good would never end.
func TestOutputsAreHeldForMaxWaitAndTheirLossCostsNoTry(t *testing.T) {
	result := parceltest.Files{"out": []byte("result")}.Parcel(t)
	synctest.Test(t, func(t *testing.T) {
		settings := &api.Settings{LeaseS: 60, MaxWaitS: time.Hour.Seconds()}
		p := &Pilot{notice: newNotice(), uplink: &uplink{dir: &api.Directory{Layout: &api.Layout{Settings: settings}}}}
		p.stores = storeclient.New(&http.Client{}, p.uplink.directory)
		hold := func(outcome api.Outcome) (*api.Report, time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
			defer cancel()
			report, began := &api.Report{Outcome: outcome}, time.Now()
			p.store(ctx, &api.Binding{Id: &api.AttemptID{Task: 1, Attempt: 1}}, report, storeclient.NewOutbox(p.stores, "site", p.notice.came).Letter(result))
			return report, time.Since(began)
		}

		r, held := hold(api.Outcome_OUTCOME_SUCCEEDED)
		if held != time.Hour || r.GetOutcome() != api.Outcome_OUTCOME_SYSTEM_FAULT || !strings.Contains(r.GetReason(), "max_wait") {
			t.Errorf("outputs were held for %v, and then reported as %v", held, r)
		}
		r, held = hold(api.Outcome_OUTCOME_FAILED)
		if held != time.Minute || r.GetOutcome() != api.Outcome_OUTCOME_FAILED {
			t.Errorf("a failure's logs were held for %v, and then reported as %v", held, r)
		}
	})
}
