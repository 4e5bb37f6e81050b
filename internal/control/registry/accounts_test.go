package registry_test

import (
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestALinkIsOrderedOnlyOnceEveryMatchmakerKnowsHow(t *testing.T) {
	g := nodetest.New(t, nil)
	g.Join(&api.Node{Name: "new", Role: api.Role_ROLE_MATCHMAKER}, "")
	old := &api.Claims{Role: api.Role_ROLE_MATCHMAKER, Name: "old", Id: "old"}
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) {
		s.Directory.Layout.Login = &api.Provider{Issuer: "https://login.example"}
		must(t, s.Admit(old, &api.JoinRequest{Role: old.Role, Address: "127.0.0.1:1"}))
		s.Vocabularies["old"] = queue.OldUsage
	}))
	link := func(name string) (uint64, error) {
		p, err := g.Registry.Link(t.Context(), &api.Person{Name: name, Subject: "1", LinkOrder: 9})
		return p.GetLinkOrder(), err
	}
	if order, err := link("alice"); order != 0 || err != nil {
		t.Errorf("beside an older matchmaker a first link has order %d: %v", order, err)
	}
	if _, err := link("bob"); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a second gives %v", err)
	}
	_, err := g.Registry.SetNodeState(t.Context(), removal("old"))
	must(t, err)
	for i, name := range []string{"bob", "alice", "bob"} {
		if order, err := link(name); order != uint64(i+1) || err != nil {
			t.Errorf("link %d has order %d: %v", i+1, order, err)
		}
	}
}
