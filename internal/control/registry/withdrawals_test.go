package registry_test

import (
	"math"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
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
	g := nodetest.New(t, nil)
	issue := func() string {
		issued, err := g.Registry.IssueToken(t.Context(), &api.IssueTokenRequest{Role: api.Role_ROLE_SITE, Name: "s0"})
		must(t, err)
		return issued.Id
	}
	refused := func(token string) bool {
		keys := g.Keyring()
		session, err := keys.Verify(auth.Relay, keys.Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Id: token})) // release 0.7 leaves out its token's key
		must(t, err)
		return g.Directory().Refuses(session)
	}
	old := issue()
	_, err := g.Registry.RotateKey(t.Context(), new(api.RotateKeyRequest))
	must(t, err)
	fresh := issue()
	if refused(old) {
		t.Error("the rotation alone has ended it")
	}
	waittest.Until(t, "the key is retired", func() bool {
		_, err := g.Registry.RotateKey(t.Context(), &api.RotateKeyRequest{Retire: true, Force: true})
		return err == nil
	})
	if !refused(old) || refused(fresh) {
		t.Errorf("refused: the old token's session %v, the new one's %v", refused(old), refused(fresh))
	}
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
