package registry_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestEachLinkIsTheNewestOfItsAccount(t *testing.T) {
	g := nodetest.New(t, nil)
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) { s.Directory.Layout.Login = &api.Provider{Issuer: "https://login.example"} }))
	link := func(name string) (uint64, error) {
		p, err := g.Registry.Link(t.Context(), &api.Person{Name: name, Subject: "1", LinkOrder: 9})
		return p.GetLinkOrder(), err
	}
	for i, name := range []string{"bob", "alice", "bob"} {
		if order, err := link(name); order != uint64(i+1) || err != nil {
			t.Errorf("link %d has order %d: %v", i+1, order, err)
		}
	}
}
