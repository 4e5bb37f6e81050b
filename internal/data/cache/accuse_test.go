package cache

import (
	"net/http"
	"strings"
	"sync/atomic"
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

// A process cannot starve one of its caches, so the test adds to the waits that they have timed.
func TestACacheThatWaitsForACoreFarLongerThanItsBusyPeersStepsAside(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 1<<30)
	c, peer := r.caches["c0"], r.caches["c1"]
	var longer atomic.Int64
	longer.Store(1)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(nap) {
			for cache, wait := range map[*testCache]time.Duration{peer: 2 * slowNap, c: 2 * slowNap * time.Duration(longer.Load())} {
				cache.standing.wakes.Note(cache.node.Name, 0, outlier.Pace{Busy: wait, Waited: wait})
			}
		}
	}()
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(nap) {
		if c.unfit() || peer.unfit() {
			t.Fatal("one stepped aside while both were as busy")
		}
	}
	longer.Store(20)
	if r.awaitProblem(c, "longer for a core"); peer.unfit() {
		t.Error("its peer stepped aside too")
	}
}
