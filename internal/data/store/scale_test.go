package store

import (
	"net/http"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

// questions is how often the stores have asked each other about an object since they started.
func (g *grid) questions() float64 { return g.count("tess_store_repair_questions_total") }

func (g *grid) count(counter string) (total float64) {
	for _, s := range g.stores {
		families, err := s.Metrics.Gather()
		check(g.t, err)
		for _, f := range families {
			if f.GetName() == counter {
				total += f.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return total
}

// surveyed reports whether each store has counted its copies on the others as they are.
func (g *grid) surveyed() bool {
	stores := g.Directory().Servers(api.Role_ROLE_STORE, "")
	answers := g.client.Holds(g.t.Context(), g.stores[0].Token(auth.Store), stores, nil)
	for name, answer := range answers {
		for other, theirs := range answers {
			if other != name && answer.Standing.Surveyed[other] != theirs.Generation {
				return false
			}
		}
	}
	return len(answers) == len(stores)
}

func TestRepairAsksOnlyAboutWhatHasChanged(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 60}, anyAddress, Config{ScrubRate: 1}, "s0", "s1", "s2")
	waittest.Until(t, "the first surveys", g.surveyed)
	all := g.putMany(1, 200)
	before := g.questions()
	victim := all[7]
	parceltest.Flip(t, g.holders(victim)[0].Dir, output(victim.Object)["result"])
	for _, s := range g.stores {
		_, _ = g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPost, Address: s.Address, Token: g.reader(),
			Path: storeclient.SuspectPath + storeclient.Query(victim.Object, [32]byte(victim.ManifestHash))}, time.Minute) // two refuse
	}
	g.awaitSites(2, all[7:8])
	waittest.Until(t, "the stores to settle", g.surveyed)
	if asked := g.questions() - before; asked == 0 || asked >= float64(len(all)) {
		t.Errorf("one bad copy among %d objects took %v questions", len(all), asked)
	}
}
