package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

const limit = 1 << 20

type testCache struct {
	*node.Node
	reserved atomic.Int64
	full     atomic.Bool
	stop     func()
	others   []Disk
	server   *Server
}

func (c *testCache) Reserve(bytes int64) error {
	if c.full.Load() {
		return errors.New("the cache is full")
	}
	c.reserved.Add(bytes)
	return nil
}

func (c *testCache) Release(bytes int64) { c.reserved.Add(-bytes) }

func (c *testCache) path(id *api.AttemptID, serial uint64, p *parcel.Parcel) string {
	return (folder{dir: c.Dir + "/checkpoints"}).path(jobOf(id), Version{id.Attempt, serial, p.Hash})
}

func (c *testCache) has(id *api.AttemptID, serial uint64, p *parcel.Parcel) bool {
	_, err := os.Stat(c.path(id, serial, p))
	return err == nil
}

type region struct {
	*nodetest.Grid
	t      testing.TB
	caches map[string]*testCache
	client *Client
}

func newRegion(t testing.TB, caches int) *region { return newRegionWithLease(t, caches, 2) }

func newRegionWithLease(t testing.TB, caches int, seconds float64) *region {
	r := &region{Grid: nodetest.New(t, &api.Settings{LeaseS: seconds}), t: t, caches: map[string]*testCache{}}
	for i := range caches {
		r.start(&testCache{Node: &node.Node{Name: fmt.Sprint("cache-", i)}})
	}
	toCaches := r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)
	t.Cleanup(toCaches.CloseIdleConnections)
	r.client = r.newClient(toCaches)
	return r
}

func (r *region) newClient(toCaches http.RoundTripper) *Client {
	toStores := &http.Client{Transport: r.Matchmaker.Dialer.Bulk(api.Role_ROLE_STORE)}
	r.t.Cleanup(toStores.CloseIdleConnections)
	return NewClient(liveness.NewClient(&http.Client{Transport: toCaches}), liveness.NewClient(toStores), "r0", r.Directory)
}

func (r *region) start(c *testCache) {
	n := r.Join(&api.Node{Name: c.Name, Role: api.Role_ROLE_CACHE, Region: "r0", Address: c.Address, CapacityBytes: 4 * limit}, c.Dir)
	c.reserved.Store(0)
	s, err := NewServer(n, n.Dir+"/checkpoints", limit, c, c.others...)
	r.check(err)
	c.server = s
	c.Node, c.stop, r.caches[n.Name] = n, r.Run(n, func(ctx context.Context) error { return n.Serve(ctx, s.Run) }), c
}

func (r *region) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func attempt(job, n uint32) *api.AttemptID { return &api.AttemptID{Task: 1, Job: job, Attempt: n} }

func (r *region) capability(id *api.AttemptID) string {
	return r.Matchmaker.Keys.Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, Attempt: id})
}

func state(id *api.AttemptID, serial uint64) parceltest.Files {
	seed := fmt.Sprint(id.Job, id.Attempt, serial)
	return parceltest.Files{"state": parceltest.Noise(seed, 50_000), "step-" + fmt.Sprint(serial) + "/out": []byte(seed)}
}

func (r *region) keeper(job uint32, i int) *testCache {
	return r.caches[keepers(jobPath(attempt(job, 1)), r.Directory().Servers(api.Role_ROLE_CACHE, "r0"))[i].Name]
}

// save returns once the given caches have the checkpoint, since Save may leave one to the background.
func (r *region) save(id *api.AttemptID, serial uint64, on ...*testCache) {
	r.t.Helper()
	p := state(id, serial).Parcel(r.t)
	r.check(r.client.Save(r.t.Context(), r.capability(id), id, serial, p))
	for _, c := range on {
		waittest.Until(r.t, "a copy on "+c.Name, func() bool { return c.has(id, serial, p) })
	}
}

// answered repeats a call for as long as it fails by a server's silence, which a second's starvation can cause.
func (r *region) answered(call func() error) (err error) {
	r.t.Helper()
	waittest.Until(r.t, "an answer", func() bool {
		err = call()
		return !errors.Is(err, liveness.ErrSilent)
	})
	return err
}

// saveOnACache is Save by a pilot that knows no store, and so never takes a starved cache's save straight to one.
func (r *region) saveOnACache(id *api.AttemptID, serial uint64) {
	r.t.Helper()
	p, d := state(id, serial).Parcel(r.t), &api.Directory{Layout: r.Directory().GetLayout(), Nodes: r.all()}
	pilot := NewClient(r.client.caches, r.client.stores, "r0", func() *api.Directory { return d })
	r.check(r.answered(func() error { return pilot.Save(r.t.Context(), r.capability(id), id, serial, p) }))
}

// plant puts a checkpoint on just the given caches, for tests of loading. Save is a single try, which a starved cache can fail by a second's silence.
func (r *region) plant(id *api.AttemptID, serial uint64, on ...*testCache) {
	r.t.Helper()
	p := state(id, serial).Parcel(r.t)
	for _, c := range on {
		req := liveness.Request{Address: c.Address, Path: Version{id.Attempt, serial, p.Hash}.path(id) + "?", Token: r.capability(id)}
		r.check(r.answered(func() error { _, err := r.client.send(r.t.Context(), r.client.caches, req, p); return err }))
	}
}

// mustResume loads from the attempts, newest first, and wants the given save; attempt 0 wants none.
func (r *region) mustResume(job uint32, from []uint32, wantAttempt uint32, wantSerial uint64) {
	r.t.Helper()
	var resume []*api.Resume
	for _, n := range from {
		resume = append(resume, &api.Resume{Attempt: n, Caches: r.Directory().Servers(api.Role_ROLE_CACHE, "r0")})
	}
	id, dir := attempt(job, 99), r.t.TempDir()
	loaded, err := r.client.Load(r.t.Context(), r.capability(id), id, resume, dir)
	if wantAttempt == 0 && errors.Is(err, ErrNone) {
		parceltest.Files{}.MustBeIn(r.t, dir)
		return
	}
	if err != nil || loaded.Attempt != wantAttempt || loaded.Serial != wantSerial {
		r.t.Fatalf("loaded %+v (%v), want save %d of attempt %d", loaded, err, wantSerial, wantAttempt)
	}
	state(attempt(job, wantAttempt), wantSerial).MustBeIn(r.t, dir)
}

func TestTheNewestSaveOfTheNamedAttemptsIsResumed(t *testing.T) {
	r := newRegion(t, 3)
	both := []*testCache{r.keeper(0, 0), r.keeper(0, 1)}
	r.mustResume(0, []uint32{1}, 0, 0)
	r.save(attempt(0, 1), 1, both...)
	r.save(attempt(0, 1), 3, both...)
	r.save(attempt(0, 1), 3, both...)
	r.save(attempt(0, 1), 2) // overtaken on the way
	r.save(attempt(0, 2), 1, both...)
	r.mustResume(0, []uint32{1}, 1, 3)
	r.mustResume(0, []uint32{3, 2, 1}, 2, 1)

	r.client.Discard(t.Context(), r.capability(attempt(0, 1)), attempt(0, 1))
	r.mustResume(0, []uint32{2, 1}, 2, 1)
	r.client.Discard(t.Context(), r.capability(attempt(0, 2)), attempt(0, 2))
	r.mustResume(0, []uint32{2}, 0, 0)
}

func TestALostOrDamagedCopyMeansTheOtherOrAnOlderOne(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 3)
	first, second, third := r.keeper(0, 0), r.keeper(0, 1), r.keeper(0, 2)
	r.save(attempt(0, 1), 1, first, second)
	first.stop()
	r.mustResume(0, []uint32{1}, 1, 1)
	r.save(attempt(0, 1), 2, second, third)
	r.start(first)
	r.mustResume(0, []uint32{1}, 1, 2)
	parceltest.Flip(t, second.Dir, state(attempt(0, 1), 2)["state"])
	r.mustResume(0, []uint32{1}, 1, 2)
	parceltest.Flip(t, third.Dir, state(attempt(0, 1), 2)["state"])
	r.mustResume(0, []uint32{1}, 1, 1)
	parceltest.Flip(t, first.Dir, state(attempt(0, 1), 1)["state"])
	r.mustResume(0, []uint32{1}, 0, 0)
}

func TestACacheThatNeverAnswersDelaysOnlyOneSave(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	r.Join(&api.Node{Name: "frozen", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 400 * limit}, "") // listens, and no more
	pilot, network := r.troubled()
	pilot.save(attempt(0, 1), 1)
	frozen := &delivery{suspect: pilot.client.caches.Avoided(r.Directory().Node("frozen").Address)}
	if grace := pilot.client.grace(frozen); grace >= pilot.client.patience()/10 {
		t.Errorf("the next save would wait %v for it", grace)
	}
	network.troubles.Store(r.Directory().Node("frozen").Address, hung(t))
	pilot.save(attempt(0, 1), 2)
	r.mustResume(0, []uint32{1}, 1, 2)
}

func TestARestartedCacheCountsWhatItHolds(t *testing.T) {
	r := newRegion(t, 1)
	c := r.keeper(0, 0)
	for job := range uint32(16) {
		r.save(attempt(job, 1), 1)
	}
	before := c.reserved.Load()
	c.stop()
	r.start(c)
	if c.reserved.Load() != before {
		t.Fatalf("%d bytes are reserved after a restart, and were %d", c.reserved.Load(), before)
	}
	r.mustResume(0, []uint32{1}, 1, 1)
}

func TestACapabilityReachesOnlyItsOwnJobAndAttempt(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	id := attempt(0, 2)
	r.save(id, 1)
	resume := []*api.Resume{{Attempt: 2, Caches: r.Directory().Servers(api.Role_ROLE_CACHE, "r0")}}
	for _, token := range []string{"", r.capability(nil), r.capability(attempt(1, 2))} {
		if _, err := r.client.Load(t.Context(), token, id, resume, t.TempDir()); !errors.Is(err, ErrNone) {
			t.Errorf("a load with a wrong token gave %v", err)
		}
		r.client.Discard(t.Context(), token, id)
	}
	for _, token := range []string{"", r.capability(attempt(1, 2)), r.capability(attempt(0, 1))} {
		if r.client.Save(t.Context(), token, id, 2, state(id, 2).Parcel(t)) == nil {
			t.Error("a save with a wrong token was taken")
		}
	}
	r.mustResume(0, []uint32{2}, 2, 1)
}

type countingBodies struct {
	http.RoundTripper
	bytes atomic.Int64
}

func (c *countingBodies) RoundTrip(r *http.Request) (*http.Response, error) {
	c.bytes.Add(r.ContentLength)
	return c.RoundTripper.RoundTrip(r)
}

func TestFinishedStepsAreSentOnce(t *testing.T) {
	r, id := newRegion(t, 1), attempt(0, 1)
	sent := &countingBodies{RoundTripper: r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)}
	r.client = r.newClient(sent)
	files := parceltest.Files{"first": parceltest.Noise("first", leastDelta)}
	save := func(step uint64) {
		name := fmt.Sprint("steps/", step)
		files[name] = parceltest.Noise(name, 10_000)
		r.check(r.client.Save(t.Context(), r.capability(id), id, step, files.Parcel(t)))
		dir := t.TempDir()
		_, err := r.client.Load(t.Context(), r.capability(id), id, []*api.Resume{{Attempt: 1, Caches: r.Directory().Servers(api.Role_ROLE_CACHE, "r0")}}, dir)
		r.check(err)
		files.MustBeIn(t, dir)
	}
	for step := range uint64(20) {
		save(step)
	}
	if size := files.Parcel(t).Size; sent.bytes.Load() > size*11/10 {
		t.Errorf("20 saves sent %d bytes for %d of progress", sent.bytes.Load(), size)
	}
	parceltest.Flip(t, r.keeper(0, 0).Dir, files["first"])
	save(20) // must not inherit the damage
}

func BenchmarkSave(b *testing.B) {
	for _, size := range []int{256, 400 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			r, id := newRegion(b, 2), attempt(0, 1)
			files, token := parceltest.Files{"state": parceltest.Noise("", size)}, r.capability(id)
			r.client.Warm(b.Context(), id)
			for serial := uint64(1); b.Loop(); serial++ {
				r.check(r.client.Save(b.Context(), token, id, serial, files.Parcel(b)))
			}
		})
	}
}

// lateCaches fails the first call to each of its addresses.
type lateCaches struct {
	http.RoundTripper
	late sync.Map
}

func (l *lateCaches) RoundTrip(r *http.Request) (*http.Response, error) {
	if _, late := l.late.LoadAndDelete(r.URL.Host); late {
		return nil, os.ErrDeadlineExceeded
	}
	return l.RoundTripper.RoundTrip(r)
}

func TestAnEmptyCacheDoesNotSpeakForTwoSlowOnes(t *testing.T) {
	r := newRegion(t, 3)
	r.save(attempt(0, 1), 1, r.keeper(0, 0), r.keeper(0, 1))
	direct := r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)
	defer direct.CloseIdleConnections()
	transport := &lateCaches{RoundTripper: direct}
	transport.late.Store(r.keeper(0, 0).Address, true)
	transport.late.Store(r.keeper(0, 1).Address, true)
	r.client = r.newClient(transport)
	r.mustResume(0, []uint32{1}, 1, 1)
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// through returns the region as seen by a client that calls before ahead of each request.
func (r *region) through(before func(*http.Request)) *region {
	direct := r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)
	r.t.Cleanup(direct.CloseIdleConnections)
	seen := *r
	seen.client = r.newClient(roundTripper(func(req *http.Request) (*http.Response, error) {
		before(req)
		return direct.RoundTrip(req)
	}))
	return &seen
}

func TestAQuickCacheWithAnOldSaveDoesNotSpeakForASlowOne(t *testing.T) {
	r := newRegion(t, 2)
	quick, slow := r.keeper(0, 0), r.keeper(0, 1)
	r.save(attempt(0, 1), 1, quick, slow)
	quick.stop()
	r.save(attempt(0, 1), 2, slow)
	r.start(quick)
	r.through(func(req *http.Request) {
		if req.URL.Host == slow.Address {
			time.Sleep(r.client.patience() / 2)
		}
	}).mustResume(0, []uint32{1}, 1, 2)
}

func TestALoadOutlastsAStaleAttemptThatGoesOnSaving(t *testing.T) {
	r, serial := newRegion(t, 1), uint64(1)
	r.save(attempt(0, 1), serial)
	r.through(func(req *http.Request) {
		if req.URL.Path != jobPath(attempt(0, 1)) && serial < 6 {
			serial++
			r.save(attempt(0, 1), serial)
		}
	}).mustResume(0, []uint32{1}, 1, 6)
}
