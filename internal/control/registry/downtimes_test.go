package registry_test

import (
	"strconv"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestASiteThatKeepsChangingItsDowntime(t *testing.T) {
	const times = 100
	g := nodetest.New(t, nil)
	g.Join(&api.Node{Name: "member", Role: api.Role_ROLE_MATCHMAKER}, "")
	site, before := auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_SITE, Site: "s0"}), g.Directory().GetEpoch()
	var err error
	for i := 0; i < times && err == nil; i++ {
		_, err = g.Registry.SetDowntime(site, &api.Downtime{Site: "s0", Reason: strconv.Itoa(i)})
	}
	bugtest.Shows(t, g.Directory().GetEpoch()-before >= times, "5463: each makes a directory, which every pilot is sent", err)
}
