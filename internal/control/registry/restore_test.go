package registry_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
)

func TestAMatchmakerIsReadmittedWithATokenThatItNeverJoinedWith(t *testing.T) {
	const role, address = api.Role_ROLE_MATCHMAKER, "10.0.0.1:7440"
	state, err := registry.NewState(&api.Layout{})
	must(t, err)
	_, err = state.Enrol(t.TempDir(), "first", address)
	must(t, err)
	state.Directory.Revoked = []string{"revoked"}
	for _, c := range []struct {
		name, id, address string
		want              bool
	}{
		{"first", state.NodeTokens["first"], address, true},
		{"first", "unused", address, true},
		{"first", "revoked", address, false},
		{"first", "unused", "10.0.0.2:7440", false},
		{"second", "unused", address, false},
	} {
		if got := state.Readmits(&api.Claims{Role: role, Name: c.name, Id: c.id}, &api.JoinRequest{Role: role, Address: c.address}); got != c.want {
			t.Errorf("%+v: readmitted: %v", c, got)
		}
	}
}
