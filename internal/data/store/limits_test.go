package store

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/bugtest"
)

func TestARegionsStoreCannotReadTheCentresOutputs(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "c0", "c1", "r1-a")
	signed := g.stores[2].Keys.Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadPrefix: "task/"}) // all stores share that key
	_, err := g.client.Manifest(t.Context(), signed, g.putMany(1, 1)[0])
	bugtest.Shows(t, err == nil, "3409: a regional store can read every output", err)
}
