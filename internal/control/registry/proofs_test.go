package registry_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func TestAnUpgradedGridDemandsProofsOnceItsLastServerMakesThem(t *testing.T) {
	g := nodetest.New(t, &api.Settings{LeaseS: registry.MinLease.Seconds()})
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) {
		s.Directory.ProofsOnly = false
		must(t, s.Admit(&api.Claims{Role: api.Role_ROLE_ORIGIN, Name: "old", Id: "old"}, &api.JoinRequest{Role: api.Role_ROLE_ORIGIN, Address: "127.0.0.1:1"}))
	}))
	old := auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_ORIGIN, Name: "old", Id: "old"})
	demands := func(proves bool) bool {
		_, err := g.Registry.Watch(old, &api.WatchRequest{Status: &api.NodeStatus{Proves: proves}})
		must(t, err)
		return g.Directory().GetProofsOnly()
	}
	for end := time.Now().Add(15 * registry.MinLease); time.Now().Before(end); time.Sleep(registry.MinLease / 4) {
		if demands(false) {
			t.Fatal("it demands proofs beside a server of release 0.8")
		}
	}
	waittest.Until(t, "it demands proofs", func() bool { return demands(true) })
	if _, err := g.Registry.Join(old, &api.JoinRequest{Role: api.Role_ROLE_ORIGIN, Address: "127.0.0.1:1"}); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a server of release 0.8 that comes back gets %v", err)
	}
}
