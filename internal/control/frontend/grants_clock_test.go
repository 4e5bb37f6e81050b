package frontend

import (
	"testing"
	"testing/synctest"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

func TestRightsToReadGoByTheGroupsTime(t *testing.T) {
	keys := auth.NewKeyring(auth.DeriveKeys(1, []byte("secret")))
	svc := &Server{Config: Config{Node: &node.Node{Keys: keys}, Log: replicatest.Start(t, map[byte]replica.Machine{})}}
	rights := map[auth.Audience]string{}
	synctest.Test(t, func(t *testing.T) { // its clock is years behind the log's
		ctx := auth.WithCaller(t.Context(), &api.Claims{Role: api.Role_ROLE_USER, Name: "ada"})
		rights[auth.Store], rights[auth.Data] = svc.GrantRead(ctx, "t/1/"), svc.Input(ctx, new(api.File)).GetCapability()
	})
	for audience, right := range rights {
		if _, err := keys.Verify(audience, right); err != nil {
			t.Errorf("%s: %v", audience, err)
		}
	}
}
