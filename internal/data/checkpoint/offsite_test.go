package checkpoint

import (
	"context"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/waittest"
)

// startStore brings a store that has free bytes of a thousand times limit left.
func (r *region) startStore(name string, free int64) *testCache {
	n := r.Join(&api.Node{Name: name, Role: api.Role_ROLE_STORE}, "")
	s := NewOffsiteServer(n, n.Dir+"/checkpoints", func() (int64, int64) { return 1000*limit - free, free })
	store := &testCache{Node: n, stop: r.Run(n, func(ctx context.Context) error { return n.Serve(ctx, s.Run) })}
	for _, c := range r.caches {
		r.Settle(c.Node)
	}
	return store
}

func (r *region) awaitCopy(store *testCache, id *api.AttemptID, serial uint64) {
	r.t.Helper()
	p := state(id, serial).Parcel(r.t)
	waittest.Until(r.t, "a copy outside the region", func() bool { return store.has(id, serial, p) })
}

func TestAJobOutlivesItsRegionsDisks(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 2)
	// It makes no difference which of them a cache tries first.
	full := r.startStore("full", 50*limit)
	r.startStore("dead", 1000*limit).stop()
	store := r.startStore("sound", 1000*limit)
	for job := range uint32(3) {
		r.saveOnACache(attempt(job, 1), 1)
		r.saveOnACache(attempt(job, 1), 2)
	}
	for job := range uint32(3) {
		r.awaitCopy(store, attempt(job, 1), 2)
	}
	if left, _ := os.ReadDir(full.Dir + "/checkpoints"); len(left) > 0 {
		t.Error("a store that is nearly full took copies")
	}
	for _, c := range r.caches {
		c.stop()
	}
	for _, c := range r.caches {
		r.check(os.RemoveAll(c.Dir + "/checkpoints"))
		r.start(c)
	}
	r.mustResume(0, []uint32{1}, 1, 2)
	r.mustResume(1, []uint32{2, 1}, 1, 2)
	parceltest.Flip(t, store.Dir, state(attempt(2, 1), 2)["state"])
	r.mustResume(2, []uint32{1}, 0, 0)
}

func TestAJobOutlivesItsRegion(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	store := r.startStore("store", 1000*limit)
	r.saveOnACache(attempt(0, 1), 1)
	r.awaitCopy(store, attempt(0, 1), 1)
	r.keeper(0, 0).stop()
	r.mustResume(0, []uint32{1}, 1, 1)
}

func TestASaveLeavesTheRegionThoughItsBestCacheRefusesIt(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 2)
	store, id := r.startStore("store", 1000*limit), attempt(0, 1)
	r.keeper(0, 0).full.Store(true)
	r.saveOnACache(id, 1)
	r.awaitCopy(store, id, 1)
}

func TestADamagedSaveSpoilsNoOtherOfItsBatch(t *testing.T) {
	r := newRegion(t, 0)
	store, cache := r.startStore("store", 1000*limit), r.Join(&api.Node{Name: "cache", Role: api.Role_ROLE_CACHE, Region: "r0"}, "")
	c := &uploader{node: cache, saveDir: newSaveDir(t.TempDir(), limit, &testCache{})}
	var batch []saved
	for n := range uint32(4) {
		r.check(keep(t, c.saveDir, n, 1, state(attempt(n, 1), 1)))
		s, _ := c.saveDir.best(job{task: 1, job: n})
		batch = append(batch, s)
	}
	parceltest.Flip(t, c.saveDir.home.dir, state(attempt(0, 1), 1)["state"])
	parceltest.Flip(t, c.saveDir.home.dir, state(attempt(1, 1), 1).Parcel(t).Head())
	r.check(os.Truncate(c.saveDir.home.path(batch[2].job, batch[2].Version), 1000))
	r.check(c.send(t.Context(), r.client.stores, store.Address, batchPath, batch, time.Minute))
	for n := range uint32(4) {
		if id := attempt(n, 1); store.has(id, 1, state(id, 1).Parcel(t)) != (n == 3) {
			t.Errorf("job %d's copy: kept is %v", n, n != 3)
		}
	}
}

// keep puts a save of task 1's job n straight into a saveDir, where any other may give way.
func keep(t *testing.T, v *saveDir, n uint32, serial uint64, files parceltest.Files) error {
	t.Helper()
	p := files.Parcel(t)
	body := p.Open()
	defer body.Close()
	if _, err := io.CopyN(io.Discard, body, int64(len(p.Head()))); err != nil {
		return err
	}
	return v.put(job{task: 1, job: n}, Version{1, serial, p.Hash}, p.Manifest, body, time.Now())
}

func TestSmallSavesGoOftenAndLargeOnesSeldomWithinTheAllowance(t *testing.T) {
	const allowance, turns, small, large = 20_000, 300, 100, 100_000
	c := &uploader{saveDir: newSaveDir(t.TempDir(), 100*limit, &testCache{}), earned: map[job]float64{}}
	for n := range uint32(20) {
		size := []int{small, large}[n%2]
		if err := keep(t, c.saveDir, n, 1, parceltest.Files{"state": parceltest.Noise(fmt.Sprint(n), size)}); err != nil {
			t.Fatal(err)
		}
	}
	copied, sent := make([]int, 20), int64(0)
	for turn := range int64(turns) {
		for n := range uint32(20) {
			c.note(job{task: 1, job: n})
		}
		var batch int64
		for _, s := range c.due(allowance) {
			copied[s.job.job]++
			batch += s.size
		}
		sent += batch
		if sent > (turn+1)*allowance || batch > allowance+large*11/10 {
			t.Fatalf("%d bytes were sent in %d turns, %d of them in the last", sent, turn+1, batch)
		}
	}
	for n, times := range copied {
		if n%2 == 0 && times < turns/2 || n%2 == 1 && (times < 1 || times > 3) {
			t.Errorf("job %d was copied %d times", n, times)
		}
	}
}

func TestStoresWatchOnlyThoseAtWhichJobsLook(t *testing.T) {
	r := newRegion(t, 0)
	var stores []*service
	for i, region := range []string{"", "", "r0"} {
		n := r.Join(&api.Node{Name: fmt.Sprint("store-", i), Role: api.Role_ROLE_STORE, Region: region, Site: fmt.Sprint("site-", i)}, "")
		stores = append(stores, newService(n, api.Role_ROLE_STORE, t.TempDir()+"/saves", limit, &testCache{}))
		r.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
		r.check(stores[i].open())
	}
	central, regional := stores[0], stores[2]
	r.Settle(central.node)
	if peers := central.peers(); len(peers) != 1 || peers[0].GetName() != "store-1" || len(regional.peers()) > 0 {
		t.Errorf("a central store has the peers %v, and a region's %v", peers, regional.peers())
	}
	r.check(keep(t, regional.saveDir, 0, 1, state(attempt(0, 1), 1)))
	if peers := regional.peers(); len(peers) != 2 {
		t.Errorf("a region's store that holds a save has the peers %v", peers)
	}
}
