package store

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestASurveyBeginsWhereTheLastWasBrokenOffAndMissesNothing(t *testing.T) {
	keys := strings.Split("abcde", "")
	for from, want := range map[string]string{"": "abcde", "b": "cdeabc", "e": "abcde"} {
		seen := ""
		for at := (lap{after: packs.ID{Key: from}, end: from}); ; {
			var next []packs.Object
			if i := slices.IndexFunc(keys, func(key string) bool { return key > at.after.Key }); i >= 0 {
				next, seen = []packs.Object{{ID: packs.ID{Key: keys[i]}}}, seen+keys[i]
			}
			if at.pass(next) {
				break
			}
		}
		if seen != want {
			t.Errorf("after %q it saw %s", from, seen)
		}
	}
}

func TestAStorePlacesCopiesByItsListedSite(t *testing.T) {
	n := nodetest.New(t, nil).Join(&api.Node{Name: "store", Role: api.Role_ROLE_STORE, Site: "new"}, "")
	n.Site = "as it started"
	if site := (&server{Node: n}).self().GetSite(); site != "new" {
		t.Error(site)
	}
}
