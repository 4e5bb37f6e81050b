package placement

import (
	"testing"

	"example.org/tess/api"
)

// Bug 3132.
func TestAStoreThatNamesNoSiteIsAtThatOfItsMachine(t *testing.T) {
	store := func(name, site, address string) *api.Node { return &api.Node{Name: name, Site: site, Address: address} }
	a, b, named, far := store("a", "", "one:1"), store("b", "", "one:2"), store("c", "x", "one:3"), store("d", "", "two:1")
	all := []*api.Node{a, b, named, far}
	for name, c := range map[string]struct {
		holders, stores []*api.Node
		want            bool
	}{
		"two on a machine":          {[]*api.Node{a, b}, all, false},
		"beside one with a site":    {[]*api.Node{a, named}, all, false},
		"on two machines":           {[]*api.Node{a, far}, all, true},
		"a grid of one machine":     {[]*api.Node{a, b}, all[:3], true},
		"two sites that were named": {[]*api.Node{a, named, store("e", "y", "one:4")}, all, true},
	} {
		if Suffice(c.holders, c.stores) != c.want {
			t.Errorf("%s: wanted %v", name, c.want)
		}
	}
}
