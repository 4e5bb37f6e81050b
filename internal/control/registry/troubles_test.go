package registry_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func TestPilotsWithNoRelayAreATrouble(t *testing.T) {
	g := nodetest.New(t, nil)
	troubles := func() []string {
		_, err := g.Registry.Enter(auth.WithCaller(t.Context(), &api.Claims{Site: "s0"}), &api.EnterRequest{Pilot: "p", AllCaches: true})
		must(t, err)
		return g.Registry.Troubles()
	}
	if got := g.Registry.Troubles(); len(got) > 0 {
		t.Errorf("with no pilots: %q", got)
	}
	waittest.Until(t, "the site is named", func() bool { return len(troubles()) == 1 })
	g.Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	if got := troubles(); len(got) > 0 {
		t.Errorf("with a relay: %q", got)
	}
}

func TestAMemberThatWasRemovedFromTheGridIsATrouble(t *testing.T) {
	g := nodetest.New(t, nil)
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) {
		member := s.Directory.Servers(api.Role_ROLE_MATCHMAKER, "")[0]
		if !s.ListsMatchmaker(member.Name, member.Address) || s.ListsMatchmaker(member.Name, "elsewhere:1") {
			t.Error("it does not go by the member's address")
		}
		s.Removed = []string{"only"} // as the member of the test's log is named
	}))
	if got := g.Registry.Troubles(); len(got) != 1 {
		t.Errorf("the troubles are %q", got)
	}
}
