package userapi

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

func TestUsageAndSavesGoByTheGroupsTime(t *testing.T) {
	svc := newService(t)
	page, now := &api.JobsResponse{Capabilities: map[uint64]string{1: ""}}, time.Now()
	synctest.Test(t, func(t *testing.T) { // its clock is years behind the log's
		svc.grantSaves(auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_USER, Name: "ada"}), page)
		if svc.endOf(0) < now.UnixMilli() {
			t.Error("a period with no end leaves out the present")
		}
	})
	if _, err := svc.Node.Keys.Verify(auth.Data, page.GetSaveCapabilities()[1]); err != nil {
		t.Error(err)
	}
}
