package relay

import (
	"context"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestARelayWhoseClockIsBehindShortensNoSession(t *testing.T) {
	g := nodetest.New(t, &api.Settings{LeaseS: 60})
	n := g.Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	r, end := &relay{node: n, ledger: stock.Open(readLedger(n.Dir))}, time.Now().Add(3*sessionLife).UnixMilli()
	var renewed *api.Claims
	r.answer(&poll{
		ask: &api.Ask{Pilot: &api.Claims{Role: api.Role_ROLE_PILOT, ExpiresMs: end}, Request: &api.SyncRequest{}}, timer: time.NewTimer(time.Hour),
		done: func(resp *api.SyncResponse, _ error) { renewed, _ = auth.Peek(resp.GetSession()) },
	}, &api.SyncResponse{})
	if renewed.GetExpiresMs() < end {
		t.Errorf("a session until %d was renewed as %v", end, renewed)
	}
}
