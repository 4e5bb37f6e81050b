package registry_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

// Bug 6609.
func TestAnUpgradedGridDemandsProofsAtOnceAndRefusesServersOfRelease08(t *testing.T) {
	g, claims := nodetest.New(t, nil), &api.Claims{Role: api.Role_ROLE_ORIGIN, Name: "old", Id: "old"}
	old, join := auth.WithCaller(t.Context(), claims), &api.JoinRequest{Role: claims.Role, Address: "127.0.0.1:1"}
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) {
		s.Directory.ProofsOnly = false
		must(t, s.Admit(claims, join))
	}))
	_, joining := g.Registry.Join(old, join)
	_, watching := g.Registry.Watch(old, &api.WatchRequest{Status: &api.NodeStatus{Version: "0.8.0"}})
	for _, err := range []error{joining, watching} {
		if connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "of a release before 0.9.0") {
			t.Errorf("a server of release 0.8 gets %v", err)
		}
	}
	_, err := g.Registry.Watch(old, &api.WatchRequest{Status: &api.NodeStatus{Version: "0.9.0"}})
	if must(t, err); !g.Directory().GetProofsOnly() {
		t.Error("servers of release 0.9 may still take tokens without a proof")
	}
}
