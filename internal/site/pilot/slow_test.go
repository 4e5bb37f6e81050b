package pilot

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/relayconn"
	"example.org/tess/internal/platform/waittest"
)

func TestAPilotLeavesARelayThatIsSlowButNeverOverdue(t *testing.T) {
	t.Parallel()
	g := nodetest.New(t, &api.Settings{LeaseS: 6})
	for name, delay := range map[string]time.Duration{"slow": 700 * time.Millisecond, "quick": 0} {
		n := g.Join(&api.Node{Name: name, Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
		n.Handle(relayconn.Path, relayconn.Handler(func(_ string, _ *api.SyncRequest, done relayconn.Done) func() {
			time.AfterFunc(delay, func() { done(&api.SyncResponse{Settled: []*api.AttemptID{{}}}, nil) })
			return nil
		}), auth.Relay, api.Role_ROLE_PILOT)
		g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	}
	slow := g.Directory().Node("slow").GetAddress()
	u := &uplink{
		relayConns: relayconn.NewClient(g.Matchmaker.Dialer, time.Minute), dir: g.Directory(), address: slow,
		session: g.Keyring().Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Name: "p"}),
	}
	u.paces = liveness.NewJudge(u.relayRule)
	defer u.close()
	waittest.Until(t, "it has left the slow one, and names it", func() bool {
		if _, err := u.sync(t.Context(), u.choose(), &api.SyncRequest{HoldS: 60, Reports: []*api.Report{{}}}, func() {}); err != nil {
			t.Fatal(err)
		}
		return u.choose() != slow && slices.Equal(u.paces.Outliers(), []string{slow})
	})
}
