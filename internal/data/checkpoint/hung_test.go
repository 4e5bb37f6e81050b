package checkpoint

import (
	"net/http"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
)

func TestASaveWhoseReadsHangForAWhileIsWaitedFor(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 1), attempt(0, 1)
	cache := r.keeper(0, 0)
	r.plant(id, 1, cache)
	pilot, network := r.troubled()
	silences := 0
	network.troubles.Store(cache.Address, func(req *http.Request) error {
		if req.Method != http.MethodGet || req.URL.Path == jobPath(id) || silences == triesPerCopy+1 {
			return nil
		}
		silences++
		return liveness.ErrSilent
	})
	resume := []*api.Resume{{Attempt: 1, Serial: 1, SavedS: 3600, Caches: r.all()}}
	if _, err := pilot.client.Load(t.Context(), r.capability(attempt(0, 2)), attempt(0, 2), resume, t.TempDir()); err != nil {
		t.Errorf("after %d silences: %v", silences, err)
	}
}
