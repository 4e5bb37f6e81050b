package cache

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/outlier"
)

func TestAPeerIsNotAccusedOnReadsAlone(t *testing.T) {
	c := newRegion(t, shortLease, 1, 2, 1<<30).caches["c1"]
	c.origins.paces.Condemn("c0", 0, outlier.Of(10*time.Hour, 1<<20), outlier.Of(time.Hour, 1<<20))
	h := http.Header{}
	if c.writeNote(h); strings.Contains(h.Get(noteHeader), "FindsSlow") {
		t.Errorf("no sample has lagged, yet its note is %s", h.Get(noteHeader))
	}
}

// One has a tenth of the other's rate, and the cache that samples them waits a second for a core itself.
func TestAStarvedPeerIsFoundByACacheThatIsBusyItself(t *testing.T) {
	_, _, vain := compare(1<<20, true, func(size int64) (own, rival outlier.Pace) {
		return outlier.Of(2*time.Second, size), outlier.Of(time.Second+time.Second/10, size)
	})
	bugtest.Shows(t, vain > 0, "2563: the sampler's own delay hides a starved cache", vain)
}
