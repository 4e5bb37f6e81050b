package dispatch_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/bugtest"
)

func TestANewLeaderIsAskedAboutAnOldKeyBeforeASlowFactorysNextCycle(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 0.4})
	namesFactory := func() (named bool) {
		g.eventually("the leader answers", func() bool {
			users, err := g.OldKeyUsers(t.Context(), 2, nil)
			named = strings.Contains(strings.Join(users, ""), "factory slow")
			return err == nil
		})
		return named
	}
	g.eventually("the offer is taken", func() bool {
		_, err := g.Offer(auth.WithCaller(t.Context(), &api.Claims{Site: "s0", KeyId: 1}), &api.OfferRequest{
			Factory: "slow", CycleS: 600, Machine: &api.Machine{Tags: api.BuildTags(), Total: &api.Resources{Cores: 1}},
		})
		return err == nil
	})
	if !namesFactory() {
		t.Fatal("the leader that has heard the factory does not name it")
	}
	g.depose()
	g.elect()
	bugtest.Shows(t, !namesFactory(), "5461: the key may be retired though the factory needs it", "it is named")
}
