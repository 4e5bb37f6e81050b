package pilot_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/relayconn"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/pilot"
)

func TestAPilotGoesBackToARelayThatReturns(t *testing.T) {
	t.Parallel()
	s := &script{t: t, grid: nodetest.New(t, &api.Settings{LeaseS: 1}), left: make(chan error, 1)}
	var first, last, down atomic.Pointer[string]
	for _, name := range []string{"relay-0", "relay-1"} {
		relay := s.grid.Join(&api.Node{Name: name, Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
		relay.Handle(relayconn.Path, relayconn.Handler(func(_ string, _ *api.SyncRequest, done relayconn.Done) func() {
			if first.CompareAndSwap(nil, &name); down.Load() == &name {
				done(nil, connect.NewError(connect.CodeUnavailable, errors.New("down")))
			} else {
				last.Store(&name)
				time.AfterFunc(20*time.Millisecond, func() { done(&api.SyncResponse{}, nil) })
			}
			return nil
		}), auth.Relay, api.Role_ROLE_PILOT)
		s.grid.Run(relay, func(ctx context.Context) error { return relay.Serve(ctx) })
		s.grid.Settle(relay)
	}
	s.startPilot(pilot.Config{AnyUser: true})
	waittest.Within(t, time.Minute, "it calls a relay", func() bool { return last.Load() != nil })
	down.Store(first.Load())
	waittest.Within(t, time.Minute, "it turns to the other", func() bool { return last.Load() != first.Load() })
	down.Store(nil)
	waittest.Within(t, time.Minute, "it goes back", func() bool { return last.Load() == first.Load() })
}
