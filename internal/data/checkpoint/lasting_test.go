package checkpoint

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

func (r *region) all() []*api.Node { return r.Directory().Servers(api.Role_ROLE_CACHE, "r0") }

// finishPiece leaves a part on every cache that should have one, and returns a function that demands it back.
func (r *region) finishPiece() (mustLoad func()) {
	id, merge := piece(4, 1), piece(9, 1)
	p := state(id, 7).Parcel(r.t)
	r.check(r.answered(func() error { return r.client.PutPart(r.t.Context(), r.capability(id), id, "r0", r.all(), p) }))
	return func() {
		r.t.Helper()
		dir := r.t.TempDir()
		_, err := r.client.LoadPart(r.t.Context(), r.capability(merge), merge, &api.Part{Piece: 4, Attempt: 1, Hash: p.Hash[:], RanS: 3600}, r.all(), dir, time.Now())
		r.check(err)
		state(id, 7).MustBeIn(r.t, dir)
	}
}

// files lists a server's saves and parts, but not a store's spare copies.
func (c *testCache) files() (names []string) {
	for _, pattern := range []string{"-kept", "-kept-parts", "-parts", ""} {
		found, _ := filepath.Glob(c.Dir + "/checkpoints" + pattern + "/*v1-*")
		if _, err := os.Stat(c.Dir + "/checkpoints-kept"); pattern != "" || err != nil {
			names = append(names, found...)
		}
	}
	return names
}

func (r *region) wipe(c *testCache) {
	c.stop()
	for _, name := range c.files() {
		r.check(os.Remove(name))
	}
}

// age restarts a cache as if it had held everything for so many leases.
func (r *region) age(c *testCache, leases time.Duration) {
	c.stop()
	then := time.Now().Add(-leases * r.Directory().Lease())
	for _, name := range c.files() {
		r.check(os.Chtimes(name, then, then))
	}
	r.start(c)
}

// retire drains a server, and takes its disk away once it says that it has nothing left.
func (r *region) retire(c *testCache) {
	waittest.Until(r.t, "word of what it holds", func() bool { return r.Status(c.Name).GetUnhandedSaves() == 2 })
	_, err := r.Registry.SetNodeState(r.t.Context(), &api.SetNodeStateRequest{Name: c.Name, State: api.SetNodeStateRequest_STATE_DRAINING})
	r.check(err)
	waittest.Until(r.t, "the hand-over", func() bool { return r.Status(c.Name).GetUnhandedSaves() == 0 })
	r.wipe(c)
}

func TestASaveIsFoundHoweverManyCachesAreAdded(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	for job := range uint32(8) {
		r.saveOnACache(attempt(job, 1), 1)
	}
	r.caches["cache-0"].stop()
	for i := range 7 {
		r.start(&testCache{Node: &node.Node{Name: fmt.Sprint("new-", i)}})
	}
	r.start(r.caches["cache-0"])
	for job := range uint32(8) {
		r.mustResume(job, []uint32{1}, 1, 1)
	}
}

func TestProgressOutlivesTheRetirementOfItsCacheAndThenOfItsStore(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	r.saveOnACache(attempt(0, 1), 1)
	loadPart := r.finishPiece()
	r.age(r.caches["cache-0"], 0) // so that it sends no spare copy
	first := r.startStore("first", 1000*limit)
	r.retire(r.caches["cache-0"])
	r.start(r.caches["cache-0"])
	r.mustResume(0, []uint32{1}, 1, 1)
	loadPart()

	r.startStore("second", 1000*limit)
	r.startStore("third", 1000*limit)
	r.retire(first)
	r.mustResume(0, []uint32{1}, 1, 1)
	loadPart()
}

func TestProgressOutlivesCachesThatAreReplacedOneAtATime(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 2)
	r.plant(attempt(0, 1), 1, r.keeper(0, 0), r.keeper(0, 1))
	loadPart := r.finishPiece()
	for _, c := range []*testCache{r.keeper(0, 0), r.keeper(0, 1)} {
		r.wipe(c)
		r.start(c)
		waittest.Until(t, "both copies again", func() bool { return len(c.files()) == 2 })
	}
	r.mustResume(0, []uint32{1}, 1, 1)
	loadPart()
}

func TestProgressOutlastsAHold(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	c := r.keeper(0, 0)
	r.saveOnACache(attempt(1, 1), 1)
	stale := c.files()[0]
	r.saveOnACache(attempt(0, 1), 1)
	loadPart := r.finishPiece()
	r.age(c, time.Duration(r.Directory().GetLayout().GetSettings().GetMaxWaitS()/r.Directory().Lease().Seconds()))
	c.stop()
	r.check(os.Chtimes(stale, time.Unix(1, 0), time.Unix(1, 0)))
	r.end(1)
	r.start(c)
	waittest.Until(t, "the end of a save that no job can want", func() bool { _, err := os.Stat(stale); return err != nil })
	c.stop()
	c.server.began = time.Unix(1, 0) // a server that has run all along goes by age
	c.server.dropOld()
	r.start(c)
	r.mustResume(0, []uint32{1}, 1, 1)
	loadPart()
}

func TestAWaitingJobsSaveGivesWayOnlyOnceAStoreHasIt(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	c := r.keeper(0, 0)
	saves := func(job uint32) bool {
		id := attempt(job, 1)
		p := state(id, 1).Parcel(t)
		return r.answered(func() error { return r.client.Save(t.Context(), r.capability(id), id, 1, p) }) == nil && c.has(id, 1, p)
	}
	var waiting uint32
	for saves(waiting) {
		waiting++
	}
	r.age(c, 2*keptLeases)
	if saves(100) {
		t.Fatal("a save gave way that nobody else has")
	}
	r.startStore("store", 1000*limit)
	waittest.Until(t, "room for a new job", func() bool { return saves(100) })
	for job := range waiting {
		r.mustResume(job, []uint32{1}, 1, 1)
	}
}

func TestASaveThatNoCacheTakesGoesToTheStoresUntilItsJobEnds(t *testing.T) {
	t.Parallel()
	r, id, next := newRegion(t, 1), attempt(0, 1), attempt(0, 2)
	r.saveOnACache(id, 1)
	store := r.startStore("store", 1000*limit)
	large, dir := parceltest.Files{"state": parceltest.Noise("large", limit)}, t.TempDir()
	r.check(r.client.Save(t.Context(), r.capability(id), id, 2, large.Parcel(t)))
	other, _ := r.troubled()
	_, err := other.client.Load(t.Context(), r.capability(next), next, []*api.Resume{{Attempt: 1, Caches: r.all()}}, dir)
	r.check(err)
	large.MustBeIn(t, dir)
	other.client.Discard(t.Context(), r.capability(next), next)
	if left := store.files(); len(left) > 0 {
		t.Errorf("the store still has %v", left)
	}
}

func TestARefusalDoesNotSayThatThereIsNoSave(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	r.saveOnACache(attempt(0, 1), 1)
	link := r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)
	t.Cleanup(link.CloseIdleConnections)
	var asked atomic.Int64
	r.client = r.newClient(roundTripper(func(req *http.Request) (*http.Response, error) {
		if strings.HasPrefix(req.URL.Path, routePrefix) && asked.Add(1) == 1 {
			req = req.Clone(req.Context())
			req.Header.Set("Authorization", "Bearer signed-with-a-key-that-is-news")
		}
		return link.RoundTrip(req)
	}))
	r.mustResume(0, []uint32{1}, 1, 1)
}

func TestCachesThatAreAwayAreWaitedForAsLongAsTheWorkTook(t *testing.T) {
	t.Parallel()
	r, id := newRegion(t, 1), attempt(0, 2)
	r.saveOnACache(attempt(0, 1), 1)
	pilot, network := r.troubled()
	loadPart := pilot.finishPiece()
	network.troubles.Store(r.keeper(0, 0).Address, down)
	defer time.AfterFunc((WaitLeases+2)*r.Directory().Lease(), network.troubles.Clear).Stop()
	resumed := make(chan error, 1)
	go func() {
		_, err := pilot.client.Load(t.Context(), r.capability(id), id, []*api.Resume{{Attempt: 1, Serial: 1, SavedS: 3600, Caches: r.all()}}, t.TempDir())
		resumed <- err
	}()
	loadPart()
	r.check(<-resumed)
}

func TestOnlyTheWorkBeyondTheBestOfferIsWorthWaitingFor(t *testing.T) {
	l := &loader{resume: []*api.Resume{{Attempt: 3}, {Attempt: 2, Serial: 10, SavedS: 1000}, {Attempt: 1, Serial: 8, SavedS: 800}}}
	for best, want := range map[Version]time.Duration{{}: 1000, {Attempt: 1, Serial: 4}: 600, {Attempt: 2, Serial: 1}: 200, {Attempt: 2, Serial: 9}: 100, {Attempt: 3, Serial: 1}: 0} {
		if got := l.atStake([]offer{{Version: best}}); got.Round(time.Second) != want*time.Second {
			t.Errorf("beyond %v: %v, want %d s", best, got, want)
		}
	}
}
