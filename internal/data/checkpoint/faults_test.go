package checkpoint

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/waittest"
)

// troubled is a network on which each cache may have some trouble, which decides the fate of each request to it.
type troubled struct {
	http.RoundTripper
	troubles sync.Map // address to func(*http.Request) error
}

func (n *troubled) RoundTrip(r *http.Request) (*http.Response, error) {
	if trouble, ok := n.troubles.Load(r.URL.Host); ok {
		if err := trouble.(func(*http.Request) error)(r); err != nil {
			return nil, err
		}
	}
	return n.RoundTripper.RoundTrip(r)
}

func down(*http.Request) error { return syscall.ECONNREFUSED }

func slow(*http.Request) error {
	time.Sleep(60 * time.Millisecond)
	return nil
}

// hung holds requests as a cache does that goes on beating, so that no patience ends them.
func hung(t *testing.T) func(*http.Request) error {
	return func(*http.Request) error {
		<-t.Context().Done()
		return os.ErrDeadlineExceeded
	}
}

// restarted fails one request, as a connection from before a restart does.
func restarted() func(*http.Request) error {
	var once sync.Once
	return func(*http.Request) (err error) {
		once.Do(func() { err = syscall.ECONNRESET })
		return err
	}
}

// troubled returns the region as a new pilot sees it, and that pilot's network.
func (r *region) troubled() (*region, *troubled) {
	direct := r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE)
	r.t.Cleanup(direct.CloseIdleConnections)
	seen, network := *r, &troubled{RoundTripper: direct}
	seen.client = r.newClient(network)
	return &seen, network
}

// One cache at a time is slow, restarts or is down while a job saves. Then the pilot
// is lost together with any one cache, at the very moment at which a save has returned.
func TestASaveSurvivesTheLossOfAnyOneCache(t *testing.T) {
	for caches := 2; caches <= 4; caches++ {
		t.Run(fmt.Sprint(caches), func(t *testing.T) {
			t.Parallel()
			r := newRegion(t, caches)
			for seed := range uint32(12) {
				rng, id := rand.New(rand.NewPCG(uint64(seed), uint64(caches))), attempt(seed, 1)
				pilot, network := r.troubled()
				last, wasDown := 1+rng.Uint64N(4), false
				for serial := uint64(1); serial <= last; serial++ {
					network.troubles.Clear()
					switch victim := r.keeper(seed, rng.IntN(2)).Address; {
					case rng.IntN(3) == 0:
						network.troubles.Store(victim, restarted())
					case rng.IntN(3) == 0 && caches > 2 && !wasDown:
						network.troubles.Store(victim, down)
						wasDown = true
					default:
						network.troubles.Store(victim, slow)
					}
					pilot.save(id, serial)
				}
				holders := 0
				for _, c := range r.caches {
					if c.has(id, last, state(id, last).Parcel(t)) {
						holders++
					}
				}
				if holders < copies {
					t.Fatalf("seed %d: save %d counts as stored, and %d caches have it", seed, last, holders)
				}
				r.check(os.RemoveAll(r.keeper(seed, rng.IntN(2)).path(id, last, state(id, last).Parcel(t))))
				r.mustResume(seed, []uint32{1}, 1, last)
			}
		})
	}
}

func TestACacheThatIsBackIsWaitedForAgain(t *testing.T) {
	r := newRegion(t, 2)
	pilot, network := r.troubled()
	id, away := attempt(0, 1), r.keeper(0, 1)
	network.troubles.Store(away.Address, down)
	pilot.save(id, 1)
	network.troubles.Store(away.Address, slow)
	pilot.save(id, 2, away)
	waittest.Until(t, "the cache to be readmitted", func() bool { return !pilot.client.caches.Avoided(away.Address) })
	pilot.save(id, 3)
	if !away.has(id, 3, state(id, 3).Parcel(t)) {
		t.Error("Save returned before its second copy was stored")
	}
}

func TestACacheWithAHungDiskIsPassedOver(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 3)
	pilot, network := r.troubled()
	network.troubles.Store(r.keeper(0, 0).Address, hung(t))
	id := attempt(0, 1)
	pilot.save(id, 1)
	if !r.keeper(0, 2).has(id, 1, state(id, 1).Parcel(t)) {
		t.Error("the third cache did not take its place")
	}
}

func TestALoadWaitsFiveLeasesForTheOnlyCache(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	r.save(attempt(0, 1), 1)
	pilot, network := r.troubled()
	network.troubles.Store(r.keeper(0, 0).Address, down)
	defer time.AfterFunc(4*r.Directory().Lease(), network.troubles.Clear).Stop()
	pilot.mustResume(0, []uint32{1}, 1, 1)
}

// One cache missed the last save, and then the other is away for longer than one of two is waited for.
func TestALoadWaitsFiveLeasesForASaveThatItKnowsOf(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 2)
	r.plant(attempt(0, 1), 1, r.keeper(0, 0), r.keeper(0, 1))
	r.plant(attempt(0, 1), 2, r.keeper(0, 1))
	pilot, network := r.troubled()
	network.troubles.Store(r.keeper(0, 1).Address, down)
	defer time.AfterFunc(3*r.Directory().Lease(), network.troubles.Clear).Stop()
	id, resume := attempt(0, 2), []*api.Resume{{Attempt: 1, Serial: 2, Caches: r.Directory().Servers(api.Role_ROLE_CACHE, "r0")}}
	if loaded, err := pilot.client.Load(t.Context(), r.capability(id), id, resume, t.TempDir()); err != nil || loaded.Serial != 2 {
		t.Errorf("loaded %+v (%v)", loaded, err)
	}
}

// No pilot has reported the save, but the damaged copy shows that it was stored.
func TestALoadWaitsFiveLeasesForTheOtherCopyOfADamagedSave(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 2)
	r.plant(attempt(0, 1), 1, r.keeper(0, 0), r.keeper(0, 1))
	parceltest.Flip(t, r.keeper(0, 0).Dir, state(attempt(0, 1), 1)["state"])
	pilot, network := r.troubled()
	network.troubles.Store(r.keeper(0, 1).Address, down)
	defer time.AfterFunc(3*r.Directory().Lease(), network.troubles.Clear).Stop()
	pilot.mustResume(0, []uint32{1}, 1, 1)
}

func TestALoadOutlastsAStaleAttemptBesideADeadCache(t *testing.T) {
	t.Parallel()
	r, serial := newRegion(t, 2), uint64(1)
	alive := r.keeper(0, 0)
	r.plant(attempt(0, 1), serial, alive)
	pilot, network := r.troubled()
	var saving sync.Mutex
	network.troubles.Store(r.keeper(0, 1).Address, func(req *http.Request) error {
		saving.Lock()
		defer saving.Unlock()
		time.Sleep(50 * time.Millisecond) // the other cache's listing is out of date when this one has failed
		serial++
		r.plant(attempt(0, 1), serial, alive)
		return down(req)
	})
	id := attempt(0, 2)
	resume := []*api.Resume{{Attempt: 1, Caches: r.Directory().Servers(api.Role_ROLE_CACHE, "r0")}}
	if _, err := pilot.client.Load(t.Context(), r.capability(id), id, resume, t.TempDir()); err != nil {
		t.Error(err)
	}
}

// Attempt 1 has not heard that it was replaced. Attempt 2 loads its save, stores it again and is lost.
func TestASaveThatIsStoredAgainHidesNoLaterOneAndOutlivesItsName(t *testing.T) {
	r, first := newRegion(t, 2), attempt(0, 1)
	again := func(by uint32, serial uint64) {
		r.check(r.client.Save(t.Context(), r.capability(attempt(0, by)), first, serial, state(first, serial).Parcel(t)))
	}
	r.save(first, 1)
	r.save(first, 2)
	again(2, 1)
	r.mustResume(0, []uint32{2, 1}, 1, 2)
	r.client.Discard(t.Context(), r.capability(first), first)
	again(30, 2)
	r.mustResume(0, []uint32{30, 29}, 1, 2)
}

func TestAFullCacheKeepsRunningJobsSavesAndLetsThemSaveAgain(t *testing.T) {
	r := newRegion(t, 1)
	r.save(attempt(0, 1), 1)
	r.save(attempt(0, 2), 1)
	taken := uint32(1)
	for ; taken < 50; taken++ {
		if id := attempt(taken, 1); r.client.Save(t.Context(), r.capability(id), id, 1, state(id, 1).Parcel(t)) != nil {
			break
		}
	}
	if reserved := r.keeper(0, 0).reserved.Load(); reserved > limit || reserved < limit*3/4 {
		t.Fatalf("%d jobs' saves were taken, in %d bytes", taken, reserved)
	}
	r.mustResume(0, []uint32{1}, 0, 0) // it was outdone, and gave way
	r.mustResume(0, []uint32{2}, 2, 1)
	for job := uint32(1); job < taken; job++ {
		r.mustResume(job, []uint32{1}, 1, 1)
		r.save(attempt(job, 1), 2)
	}
}

func TestSavesThatNobodyRenewsGiveWayOldestFirst(t *testing.T) {
	v := newSaveDir(t.TempDir(), limit, &testCache{})
	for n := range uint32(50) {
		if err := keep(t, v, n, 1, state(attempt(n, 1), 1)); err != nil || v.usedBytes() > limit {
			t.Fatalf("job %d: %v, with %d bytes used", n, err, v.usedBytes())
		}
	}
	if len(v.versions(job{task: 1, job: 0})) > 0 || len(v.versions(job{task: 1, job: 40})) == 0 {
		t.Error("the wrong saves went")
	}
	v.expire(time.Now())
	if v.usedBytes() > 0 {
		t.Errorf("%d bytes outlived their time", v.usedBytes())
	}
}

func TestASaveThatCanNeverFitSaysSo(t *testing.T) {
	r, id := newRegion(t, 2), attempt(0, 1)
	r.save(id, 1)
	err := r.client.Save(t.Context(), r.capability(id), id, 2, parceltest.Files{"f": make([]byte, limit/2)}.Parcel(t))
	if !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
	r.mustResume(0, []uint32{1}, 1, 1)
}
