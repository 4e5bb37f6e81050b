package cache

import (
	"net/http"
	"strings"
	"testing"
	"time"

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
