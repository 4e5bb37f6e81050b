package store

import (
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

// The only store of the second site is out of reach for a while, and the first site is then lost.
func TestAnUploadWaitsForASecondSite(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(*grid, *testStore) (undo func()){
		"stopped": func(g *grid, s *testStore) func() { s.stop(); return func() { g.start(s) } },
		"frozen":  func(_ *grid, s *testStore) func() { s.frozen.Lock(); return s.frozen.Unlock },
		"crawling": func(_ *grid, s *testStore) func() {
			s.intake.Store(newLink(8000))
			return func() { s.intake.Store(nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGrid(t, Config{}, "s0", "s0", "s1")
			waittest.Until(t, "the first surveys", g.surveyed)
			object, far := g.named(1, g.stores[0], 0), g.stores[2]
			p, undo := parceltest.Files{"f": parceltest.Noise(object, 1<<20)}.Parcel(t), hinder(g, far)
			var stored *api.Stored
			done := make(chan error, 1)
			go func() {
				var err error
				stored, err = g.put(object, p)
				done <- err
			}()
			select {
			case err := <-done:
				undo()
				t.Fatalf("it has not waited: %v, %v", auth.Holders(stored), err)
			case <-time.After(6 * time.Second): // long past the grace of a store that is away
			}
			undo()
			check(t, <-done)
			g.wipe(g.stores[0])
			g.wipe(g.stores[1])
			if !slices.Contains(g.holders(stored), far) {
				t.Errorf("it is lost, with the receipts of %v", auth.Holders(stored))
			}
		})
	}
}

func TestOneSiteIsEnoughOnceTheOthersStoresAreDrained(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s0", "s1")
	g.wipe(g.stores[2])
	_, err := g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: g.stores[2].Name, State: api.SetNodeStateRequest_STATE_DRAINING})
	check(t, err)
	g.mustRead(g.putMany(1, 10))
}

// Bug 7003. The third site is away, so nothing can take the place of the draining store's copies.
func TestCopiesThatStayAtOneSiteAreCountedThoughNoStoreCanMendThem(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s0", "s1", "s2")
	g.stores[3].stop()
	s, all := g.stores[0], make([]string, 10)
	for i := range all { // an object is counted by the store that has had it from the start, which then sends the copy
		all[i] = g.named(i+1, s, 0)
		_, err := g.put(all[i], output(all[i]).Parcel(t))
		check(t, err)
	}
	_, err := g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: g.stores[2].Name, State: api.SetNodeStateRequest_STATE_DRAINING})
	check(t, err)
	atOneSite := func(n int) func() bool {
		return func() bool {
			standing := g.client.Holds(t.Context(), s.Token(auth.Store), []*api.Node{g.Directory().Node(s.Name)}, nil)[s.Name].Standing
			return standing != nil && standing.Surveyed != nil && len(standing.Draining) == 1 && standing.AtOneSite == n
		}
	}
	waittest.Until(t, "the count", atOneSite(len(all)))
	g.start(g.stores[3])
	waittest.Until(t, "the repair", atOneSite(0))
}
