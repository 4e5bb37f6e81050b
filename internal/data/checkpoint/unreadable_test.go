package checkpoint

import (
	"net/http"
	"os"
	"testing"

	"example.org/tess/api"
)

func TestASaveThatCannotBeReadForAMomentIsWaitedFor(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 1), attempt(0, 1)
	r.save(id, 1)
	cache := r.keeper(0, 0)
	path := cache.files()[0]
	r.check(os.Rename(path, path+".aside"))
	r.check(os.Symlink(path, path)) // which cannot be opened, and is not missing
	fetches := 0
	pilot := r.through(func(req *http.Request) {
		if req.URL.Path == jobPath(id) {
			return
		}
		if fetches++; fetches == triesPerCopy+2 {
			r.check(os.Rename(path+".aside", path))
		}
	})
	resume := []*api.Resume{{Attempt: 1, Serial: 1, SavedS: 3600, Caches: r.all()}}
	if _, err := pilot.client.Load(t.Context(), r.capability(attempt(0, 2)), attempt(0, 2), resume, t.TempDir()); err != nil {
		t.Errorf("after %d fetches: %v", fetches, err)
	}
}
