package registry_test

import (
	"math"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestNoFloodOfWithdrawalsUndoesOne(t *testing.T) {
	g := nodetest.New(t, nil)
	admit := func(share uint64) *api.Claims {
		return &api.Claims{Admissions: []*api.Admission{{Shares: []uint64{share}, Epoch: g.Directory().GetEpoch()}}}
	}
	ended, other := admit(1), admit(2)
	must(t, g.Registry.Withdraw(t.Context(), []uint64{1}, math.MaxInt64))
	if g.Directory().Refuses(other) {
		t.Error("another share has ended too")
	}
	var flood []uint64
	for share := range uint64(5000) {
		flood = append(flood, 10+share)
	}
	must(t, g.Registry.Withdraw(t.Context(), flood, math.MaxInt64))
	if d := g.Directory(); !d.Refuses(ended) || d.Refuses(admit(2)) || len(d.GetWithdrawn()) >= len(flood) {
		t.Errorf("of %d kept, refused: the ended one %v, a new one %v", len(d.GetWithdrawn()), d.Refuses(ended), d.Refuses(admit(2)))
	}
}

func TestASessionThatAnOldRelayRenewedEndsWithItsTokensKey(t *testing.T) {
	keys := auth.NewKeyring(auth.DeriveKeys(api.Role_ROLE_RELAY, 2, nil))
	session, err := keys.Verify(auth.Relay, keys.Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_PILOT})) // release 0.7 leaves out that its token had key 1
	bugtest.Shows(t, err == nil && !(&api.Directory{KeyIds: []uint32{2}}).Refuses(session), "4482: it outlives the retirement", err)
}

func TestOnlyAdminsAndServersOutdateAnAdminsRequest(t *testing.T) {
	g := nodetest.New(t, nil)
	must(t, g.Registry.Withdraw(t.Context(), []uint64{1}, math.MaxInt64))
	sent := registry.Fenced(t.Context(), g.Directory().GetEpoch())
	for _, late := range []bool{false, true} {
		for range 2 {
			must(t, g.Registry.Withdraw(t.Context(), []uint64{1}, math.MaxInt64))
		}
		if _, err := g.Registry.Revoke(sent, &api.RevokeRequest{What: &api.RevokeRequest_Ban{Ban: "eve"}}); (err != nil) != late {
			t.Errorf("a late copy: %v; the answer: %v", late, err)
		}
	}
}
