package store

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

// putFrom is putMany from a region.
func (g *grid) putFrom(region string, task, n int) []*api.Stored {
	g.client.Region = region
	defer func() { g.client.Region = "" }()
	return g.putMany(task, n)
}

func (g *grid) mustBeOn(all []*api.Stored, stores ...*testStore) {
	g.t.Helper()
	for _, stored := range all {
		if holders := g.holders(stored); !slices.Equal(holders, stores) {
			g.t.Fatalf("%s is on %d stores, or on others than it should be", stored.Object, len(holders))
		}
	}
}

// total adds up a counter of some stores.
func total(t testing.TB, metric string, stores ...*testStore) (sum float64) {
	for _, s := range stores {
		families, err := s.Metrics.Gather()
		check(t, err)
		for _, family := range families {
			if family.GetName() == "tess_store_"+metric+"_total" {
				sum += family.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return sum
}

func TestARegionRepairsItsOwnOutputs(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{}, "c0", "c1", "r0-a", "r0-b", "r1-a", "r1-b")
	a, b, others := g.stores[2], g.stores[3], slices.Concat(g.stores[:2], g.stores[4:])
	waittest.Until(t, "the first surveys", g.surveyed)
	all := g.putFrom("r0", 1, 40)
	g.mustBeOn(all, a, b)

	g.wipe(b)
	lone := []packs.ID{{Key: all[0].Object, Hash: parcel.HashFrom(all[0].ManifestHash)}}
	g.client.Mend(t.Context(), a.Token(auth.Store), []*api.Node{g.Directory().Node(a.Name)}, lone)
	waittest.Until(t, "a single copy is reported, or sent away", func() bool {
		return g.standingOf(a).GetSingleCopies() > 0 || total(t, "uploads", others...) > 0
	})
	g.start(b)
	g.awaitSites(2, all)
	waittest.Until(t, "the surveys", g.surveyed)
	g.mustBeOn(all, a, b)
	if n := total(t, "uploads", others...); n > 0 {
		t.Errorf("%v copies have left the region", n)
	}
}

func TestOtherRegionsAreNotAskedAboutWhatHasItsCopies(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{}, "c0", "r0-a", "r0-b", "r1-a", "r1-b", "r2-a")
	all := g.putFrom("r0", 1, 40)
	g.stores[1].stop()
	g.start(g.stores[1])
	waittest.Until(t, "the surveys", g.surveyed)
	if asked := total(t, "repair_questions", g.stores[1]); int(asked) != 2*len(all) {
		t.Errorf("a survey of %d objects asked %v questions", len(all), asked)
	}
}

func TestTheCentreStandsInForARegionsSiteUntilItReturns(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "c0", "c1", "r0-a", "r0-b", "r1-a")
	a, b, only := g.stores[2], g.stores[3], g.stores[4]
	g.deciding(allow)
	paired, lone := g.putFrom("r0", 1, 20), g.putFrom("r1", 2, 20)
	for _, away := range []*testStore{b, only} {
		away.stop()
		g.awaitSites(2, slices.Concat(paired, lone))
		g.start(away)
		g.awaitCopies(2, slices.Concat(paired, lone))
	}
	g.mustBeOn(paired, a, b)
	for _, stored := range lone {
		if holders := g.holders(stored); holders[0].Region != "" || holders[1] != only {
			t.Errorf("%s is on %s and %s", stored.Object, holders[0].Name, holders[1].Name)
		}
	}
}

func TestWhatBelongsAtTheCentreLeavesARegionThatStoodIn(t *testing.T) {
	t.Parallel()
	for _, emptied := range []bool{false, true} {
		g := newGrid(t, patient(Config{}), "c0", "c1", "r1-a", "r1-b")
		g.deciding(allow)
		all, central := g.putMany(1, 20), g.stores[:2]
		for _, away := range central {
			if away.stop(); emptied {
				g.wipe(away)
			}
			g.awaitSites(2, all)
			g.start(away)
			for _, stored := range all {
				waittest.Until(t, stored.Object+" is at the centre alone", func() bool { return slices.Equal(g.holders(stored), central) })
			}
		}
	}
}

func TestWhatOverflowedIntoARegionGoesHomeWhenThereIsRoom(t *testing.T) {
	t.Parallel()
	g, _ := withTwoFullStores(t, &node.Node{Name: "a", Region: "r1", Site: "a"}, &node.Node{Name: "b", Region: "r1", Site: "b"})
	g.deciding(allow)
	central, regional := g.stores[:2], g.stores[2:]
	waittest.Until(t, "the surveys", g.surveyed)
	stored, err := g.put("task/2/0/1/", parceltest.Files{"result": parceltest.Noise("large", 600<<10)}.Parcel(t))
	check(t, err)
	reported := func() bool {
		return slices.ContainsFunc(g.standingOf(regional[0]).GetProblems(), func(p string) bool { return strings.Contains(p, "no copy in their own region") })
	}
	waittest.Until(t, "the output is reported", reported)
	g.logTombstone("task/1/")
	waittest.Until(t, "it is at the centre alone", func() bool { return slices.Equal(g.holders(stored), central) && !reported() })
}

func TestAnOutputThatCommitsLateStillGoesHome(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "c0", "c1", "r1-a", "r1-b")
	all := g.putFrom("r1", 1, 2)
	g.homes.Delete(all[1].Object)
	for _, stored := range all {
		g.homes.Store(stored.Object, placement.Centre)
		g.deciding(allow)
		waittest.Until(t, stored.Object+" is at the centre alone", func() bool { return slices.Equal(g.holders(stored), g.stores[:2]) })
	}
}

func TestAnUploadThatComesAgainCrossesTheLinkOnlyIfTheFarCopyIsNotWhole(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"small": 50_000, "large": 600_000} {
		t.Run(name, func(t *testing.T) {
			g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{}, "c0", "r0-a")
			centre, lone := g.stores[0], g.stores[1]
			waittest.Until(t, "the first surveys", g.surveyed)
			g.client.Region = "r0"
			data := parceltest.Noise(name, size)
			p := parceltest.Files{"result": data}.Parcel(t)
			put := func() (stored *api.Stored, crossed int64) {
				before := centre.moved.Load()
				stored, err := g.put("task/1/0/1/", p) // which checks both receipts
				check(t, err)
				return stored, centre.moved.Load() - before
			}
			put()
			if _, crossed := put(); crossed > int64(size/4) {
				t.Errorf("%d bytes crossed for %d that were there", crossed, size)
			}
			if !parceltest.Flip(t, centre.Dir, data[:64]) {
				t.Fatal("the centre has no copy")
			}
			stored, crossed := put()
			if crossed < int64(size) {
				t.Errorf("the centre vouched for a spoiled copy after %d bytes", crossed)
			}
			g.mustBeOn([]*api.Stored{stored}, centre, lone)
		})
	}
}
