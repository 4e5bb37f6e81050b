package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

// DropCopies decides nothing unless the test has set g.decide.
func (g *grid) DropCopies(ctx context.Context, req *api.DropCopiesRequest) (*api.DropCopiesResponse, error) {
	decide := g.decide.Load()
	if decide == nil {
		return nil, errors.New("no leader decides")
	}
	if len(req.GetCopies()) == 0 {
		homes := map[string]string{"": placement.Centre}
		for _, object := range req.GetObjects() {
			if home, known := g.homes.Load(object); known {
				homes[object] = fmt.Sprint(home)
			}
		}
		return &api.DropCopiesResponse{Homes: homes}, nil
	}
	return &api.DropCopiesResponse{}, (*decide)(auth.Caller(ctx).GetName())
}

func (g *grid) deciding(decide func(store string) error) { g.decide.Store(&decide) }

func allow(string) error { return nil }

func (g *grid) awaitCopies(copies int, all []*api.Stored) {
	g.t.Helper()
	for _, stored := range all {
		waittest.Until(g.t, "the copies of "+stored.Object, func() bool { return len(g.holders(stored)) == copies })
	}
}

func (g *grid) standingOf(s *testStore) *api.NodeStatus {
	return g.client.Holds(g.t.Context(), s.Token(auth.Store), []*api.Node{g.Directory().Node(s.Name)}, nil)[s.Name].Status()
}

// withSurplus returns a grid with one object on all three stores, the two that are to keep it, and the third.
func withSurplus(t *testing.T) (g *grid, stored *api.Stored, keepers []*testStore, third *testStore) {
	g = newGrid(t, patient(Config{}), "s0", "s1", "s2")
	stored = g.putMany(1, 1)[0]
	keepers = g.holders(stored)
	third = g.stores[slices.IndexFunc(g.stores, func(s *testStore) bool { return !slices.Contains(keepers, s) })]
	keepers[0].stop()
	waittest.Until(t, "the repair", func() bool { return slices.Contains(g.holders(stored), third) })
	g.start(keepers[0])
	g.awaitCopies(3, []*api.Stored{stored})
	return g, stored, keepers, third
}

func TestSurplusCopiesGoOnlyByTheLeadersDecision(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s0", "s1", "s2")
	all := g.putMany(1, 60)
	before := map[string][]*testStore{}
	for _, stored := range all {
		before[stored.Object] = g.holders(stored)
	}
	g.stores[2].stop()
	g.awaitSites(2, all)
	var refused atomic.Int32
	g.deciding(func(string) error { refused.Add(1); return errors.New("not now") })
	g.start(g.stores[2])
	waittest.Until(t, "some refusals", func() bool { return refused.Load() > 6 })
	for _, stored := range all {
		if n := len(g.holders(stored)); slices.Contains(before[stored.Object], g.stores[2]) && n != 3 {
			t.Fatalf("%s has %d copies, though no drop was decided", stored.Object, n)
		}
	}
	g.deciding(allow)
	g.awaitCopies(2, all)
	for _, stored := range all {
		if !slices.Equal(g.holders(stored), before[stored.Object]) {
			t.Errorf("%s is not where it was uploaded", stored.Object)
		}
	}
	g.mustRead(all)
}

func TestNoCopyIsDroppedBesideABadOne(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{ScrubRate: 1}), "s0", "s1", "s2")
	const object = "task/1/0/1/"
	files := parceltest.Files{"result": parceltest.Noise(object, 2*scrubBurst)} // more than the scrub will ever get through
	stored, err := g.put(object, files.Parcel(t))
	check(t, err)
	keepers := g.holders(stored)
	keepers[0].stop()
	g.awaitSites(2, []*api.Stored{stored})
	parceltest.Flip(t, keepers[0].Dir, files["result"])
	g.deciding(func(store string) error {
		if len(g.holders(stored)) < 3 { // the bad copy may be replaced while the third does not answer for its own
			t.Errorf("%s asks to drop one of two good copies", store)
		}
		return nil
	})
	g.start(keepers[0])
	ids := []packs.ID{{Key: object, Hash: parcel.HashFrom(stored.ManifestHash)}}
	waittest.Until(t, "just two good copies to be counted", func() bool {
		answers := g.client.Holds(t.Context(), keepers[0].Token(auth.Store), g.Directory().Servers(api.Role_ROLE_STORE, ""), ids)
		good := g.holders(stored)
		if len(good) < 2 {
			t.Fatalf("%d good copies are left", len(good))
		}
		return len(answers) == 3 && len(good) == 2 && !slices.ContainsFunc(g.stores, func(s *testStore) bool { return answers[s.Name].Has[0] != slices.Contains(good, s) })
	})
	g.decide.Store(nil) // for while the stores stop
}

// The decision is held up while a keeper loses its disk and is repaired around.
func TestADecisionThatComesLateTakesNoCopyThatIsCounted(t *testing.T) {
	t.Parallel()
	g, stored, keepers, third := withSurplus(t)
	asked, late := make(chan struct{}), make(chan struct{})
	var decided atomic.Bool
	g.deciding(func(string) error {
		if decided.Swap(true) {
			return errors.New("only the late decision counts")
		}
		close(asked)
		<-late
		return nil
	})
	<-asked
	ids := []packs.ID{{Key: stored.Object, Hash: parcel.HashFrom(stored.ManifestHash)}}
	counted := func() (holders []string) {
		for name, answer := range g.client.Holds(t.Context(), third.Token(auth.Store), g.Directory().Servers(api.Role_ROLE_STORE, ""), ids) {
			if answer.Has[0] {
				holders = append(holders, name)
			}
		}
		return holders
	}
	if slices.Contains(counted(), third.Name) || len(g.client.Verify(t.Context(), third.Token(auth.Store), g.Directory().Node(third.Name), ids)) > 0 {
		t.Error("a store answers for a copy that it has asked to drop")
	}
	g.wipe(keepers[0]) // so the repair must send the object to the third store again
	waittest.Until(t, "the repair", func() bool { return len(counted()) == 2 })
	keepers[1].stop()
	holdings := g.standingOf(third).GetHoldings()
	close(late)
	waittest.Until(t, "the decision to be acted on", func() bool { return g.standingOf(third).GetHoldings() != holdings })
	third.stop() // which waits for that to end
	g.start(third)
	if !slices.Contains(g.holders(stored), third) {
		t.Error("the copy that the repair counted has been dropped")
	}
}

func TestAStoreThatReturnsWithAnOldDiskObeysNoOldDecision(t *testing.T) {
	t.Parallel()
	g, stored, keepers, third := withSurplus(t)
	all, old := []*api.Stored{stored}, waittest.QuietDir(t)+"/old"
	third.stop()
	check(t, os.CopyFS(old, os.DirFS(third.Dir)))
	g.deciding(allow)
	g.start(third)
	g.awaitCopies(2, all)
	for _, s := range g.stores {
		g.wipe(s)
	}
	check(t, os.Rename(old, third.Dir))
	for _, s := range append(keepers, third) {
		g.start(s)
	}
	g.awaitSites(2, all)
	g.mustRead(all)
}

func TestRepairLeavesAReserveWhileAStoreIsAway(t *testing.T) {
	t.Parallel()
	const capacity = 2 << 20
	g := newGrid(t, patient(Config{Capacity: capacity}), "s0", "s1", "s2")
	g.deciding(allow)
	put := func(task, n int) (all []*api.Stored) {
		for job := range n {
			object := fmt.Sprintf("task/%d/%d/1/", task, job)
			stored, err := g.put(object, parceltest.Files{"result": parceltest.Noise(object, capacity/100)}.Parcel(t))
			check(t, err)
			all = append(all, stored)
		}
		return all
	}
	all := put(1, 105) // 70% of each store
	g.stores[0].stop()
	for _, s := range g.stores[1:] {
		waittest.Until(t, "the repair to stop", func() bool {
			status := g.standingOf(s)
			if placement.SpaceOf(status).BelowReserve() < 0 {
				t.Fatalf("the repair has left %d bytes of %d", status.GetFreeBytes(), capacity)
			}
			return strings.Contains(strings.Join(status.GetProblems(), ""), "keep the rest of their room")
		})
	}
	all = append(all, put(2, 5)...)
	g.start(g.stores[0])
	g.awaitCopies(2, all)
}

func TestAStoreWithANewDiskIsRefilledIntoItsReserve(t *testing.T) {
	t.Parallel()
	const object = "task/1/0/1/"
	g := newGrid(t, patient(Config{Capacity: 100_000}), "s0", "s1")
	stored, err := g.put(object, parceltest.Files{"result": parceltest.Noise(object, 95_000)}.Parcel(t))
	check(t, err)
	g.wipe(g.stores[0])
	g.start(g.stores[0])
	g.awaitCopies(2, []*api.Stored{stored})
}

func TestThreeCopiesAreMadeAtOnceAndKept(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 2, Copies: 3}, anyAddress, patient(Config{}), "s0", "s0", "s1", "s1")
	g.deciding(allow)
	waittest.Until(t, "the first surveys", g.surveyed)
	all := g.putMany(1, 20)
	for _, stored := range all {
		if holders := g.holders(stored); len(holders) != 3 {
			t.Fatalf("%s has %d copies when its upload returns", stored.Object, len(holders))
		}
	}
	g.stores[3].stop()
	g.awaitCopies(3, all)
	g.start(g.stores[3])
	g.awaitCopies(3, all)
	g.wipe(g.stores[0])
	g.wipe(g.stores[2])
	g.mustRead(all)
}

// Each round leaves surplus copies, and then a store is restarted or loses its disk while the decisions on them are under way.
func TestDroppingAmongFaultsEndsWithJustTheWantedCopies(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(7, 4))
	g := newGrid(t, Config{}, "s0", "s0", "s1", "s2")
	var all []*api.Stored
	for round := range 6 {
		all = append(all, g.putMany(round+1, 15)...)
		away, victim, wiped := g.stores[random.IntN(4)], g.stores[random.IntN(4)], random.IntN(2) == 0
		away.stop()
		g.awaitSites(2, all)
		asked, struck := make(chan struct{}), make(chan struct{})
		first := sync.OnceFunc(func() { close(asked) })
		g.deciding(func(string) error {
			first()
			<-struck
			return nil
		})
		g.start(away)
		<-asked
		if victim.stop(); wiped {
			g.wipe(victim)
		}
		close(struck)
		g.mustRead(all)
		g.start(victim)
		g.awaitSites(2, all)
		g.awaitCopies(2, all)
	}
}

func TestAStoreIsToldOfASurplusCopyThatItsOwnSurveyMissed(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1", "s2")
	g.deciding(allow)
	all := g.putMany(1, 1)
	waittest.Until(t, "the first surveys", g.surveyed)
	keepers, p := g.holders(all[0]), output(all[0].Object).Parcel(t)
	third := g.stores[slices.IndexFunc(g.stores, func(s *testStore) bool { return !slices.Contains(keepers, s) })]
	token := third.Token(auth.Store)
	_, err := g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPut, Address: third.Address, Body: p.Open(), Size: p.Size,
		Path: copyPath + storeclient.Query(all[0].Object, p.Hash), Token: token}, time.Minute)
	check(t, err)
	g.client.Mend(t.Context(), token, []*api.Node{g.Directory().Node(keepers[0].Name)}, []packs.ID{{Key: all[0].Object, Hash: p.Hash}})
	g.awaitCopies(2, all)
}

func TestACopyMadeWhileAStoreRestartsIsCountedAgainOnceItIsBack(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 2}, anyAddress, patient(Config{}), "s0", "s1", "s2")
	g.deciding(allow)
	all := g.putMany(1, 1)
	waittest.Until(t, "the first surveys", g.surveyed)
	keepers, p := g.holders(all[0]), output(all[0].Object).Parcel(t)
	keepers[1].stop()
	g.client.Mend(t.Context(), keepers[0].Token(auth.Store), []*api.Node{g.Directory().Node(keepers[0].Name)}, []packs.ID{{Key: all[0].Object, Hash: p.Hash}})
	g.awaitCopies(2, all)
	g.start(keepers[1])
	g.awaitCopies(2, all)
}

// Bug 6207. Only a leader can tell that it has not started from an old folder under its mount.
func TestAStoreVouchesForNothingUntilALeaderHasAdmittedIt(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1")
	stored, s := g.putMany(1, 1)[0], g.stores[0]
	s.stop()
	n, cut := g.Join(g.Directory().Node(s.Name), s.Dir), &cutOff{}
	cut.RoundTripper, n.Control.Transport = n.Control.Transport, cut
	g.Run(n, func(ctx context.Context) error { return Run(ctx, n, g.cfg) })
	token, store := g.stores[1].Token(auth.Store), g.Directory().Node(s.Name)
	ids := []packs.ID{{Key: stored.Object, Hash: parcel.HashFrom(stored.ManifestHash)}}
	waittest.Until(t, "its answer", func() bool { return len(g.client.Holds(t.Context(), token, []*api.Node{store}, ids)) == 1 })
	if len(g.client.Verify(t.Context(), token, store, ids)) > 0 {
		t.Error("it vouches for its copy")
	}
	cut.healed.Store(true)
	waittest.Until(t, "its word", func() bool { return len(g.client.Verify(t.Context(), token, store, ids)) > 0 })
}

type cutOff struct {
	http.RoundTripper
	healed atomic.Bool
}

func (c *cutOff) RoundTrip(r *http.Request) (*http.Response, error) {
	if !c.healed.Load() {
		return nil, errors.New("it cannot call out")
	}
	return c.RoundTripper.RoundTrip(r)
}
