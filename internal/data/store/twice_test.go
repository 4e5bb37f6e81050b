package store

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

// Copies that went to the second process are gone with it, so no survey or audit from before may count.
func TestAStoreThatTakesItsAddressBackHasANewGeneration(t *testing.T) {
	g := newGrid(t, Config{}, "s0", "s1")
	first := g.stores[0]
	generation := func() (now string) {
		token := g.Matchmaker.Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_STORE, Name: "matchmaker"})
		waittest.Until(t, "the first is listed and answers", func() bool {
			listed := g.Directory().Node(first.Name)
			now = g.client.Holds(t.Context(), token, []*api.Node{listed}, nil)[first.Name].Generation
			return listed.GetAddress() == first.Address && now != ""
		})
		return now
	}
	before := generation()
	g.Join(&api.Node{Name: first.Name, Role: api.Role_ROLE_STORE, Site: first.Site}, "").Close()
	if after := generation(); after == before {
		t.Errorf("its generation is still %s", after)
	}
}
