package pilot_test

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/store"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/relayconn"
	"example.org/tess/internal/site/pilot"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// script is a relay that the test speaks for, with one real pilot calling it.
type script struct {
	t     *testing.T
	grid  *nodetest.Grid
	calls chan *call
	pilot *pilot.Pilot
	left  chan error
}

type call struct {
	*api.SyncRequest
	answer chan *api.SyncResponse // nil loses the reply
}

func (s *script) Sync(ctx context.Context, req *api.SyncRequest) (*api.SyncResponse, error) {
	c := &call{req, make(chan *api.SyncResponse, 1)}
	hold := time.After(api.Duration(req.GetHoldS()))
	for calls := s.calls; ; {
		select {
		case calls <- c:
			calls = nil
		case resp := <-c.answer:
			if resp == nil {
				return nil, connect.NewError(connect.CodeUnavailable, errors.New("lost"))
			}
			return resp, nil
		case <-hold:
			if calls != nil { // nobody is listening
				return &api.SyncResponse{}, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func newScript(t *testing.T, lease float64, cfg pilot.Config) *script {
	s := newGrid(t, lease)
	s.startPilot(cfg)
	return s
}

func newGrid(t *testing.T, lease float64) *script {
	t.Parallel()
	s := &script{t: t, grid: nodetest.New(t, &api.Settings{LeaseS: lease}), calls: make(chan *call), left: make(chan error, 1)}
	relay := s.grid.Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	relay.Handle(relayconn.Path, relayconn.Handler(func(_ string, req *api.SyncRequest, done relayconn.Done) func() {
		ctx, hangUp := context.WithCancel(t.Context())
		go func() { done(s.Sync(ctx, req)) }()
		return hangUp
	}), auth.Relay, api.Role_ROLE_PILOT)
	s.grid.Run(relay, func(ctx context.Context) error { return relay.Serve(ctx) })
	s.grid.Settle(relay)
	return s
}

func (s *script) startPilot(cfg pilot.Config, prepare ...func(*pilot.Pilot)) {
	t := s.t
	var err error
	cfg.Invitation, err = auth.ReadInvitation(s.grid.Invitation(&api.Node{Name: "s0", Role: api.Role_ROLE_SITE, Site: "s0"}))
	must(t, err)
	cfg.Dir, cfg.Name, cfg.Lend = cmp.Or(cfg.Dir, t.TempDir()), "p", &api.Resources{Cores: 4}
	cfg.Unguarded = true
	s.pilot, err = pilot.New(cfg)
	must(t, err)
	for _, step := range prepare {
		step(s.pilot)
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer s.pilot.Close()
		s.left <- s.pilot.Run(t.Context())
	}()
	t.Cleanup(func() { <-ended })
}

// startStores brings two stores, of which the pilot learns from the answer to c. As a relay would, it tells
// the pilot again if that had given up on c.
func (s *script) startStores(c *call) {
	for _, name := range []string{"store-0", "store-1"} {
		n := s.grid.Join(&api.Node{Name: name, Role: api.Role_ROLE_STORE, Site: name}, "")
		s.grid.Run(n, func(ctx context.Context) error { return store.Run(ctx, n, store.Config{}) })
		defer s.grid.Settle(n)
	}
	s.grid.Settle()
	directory := s.grid.Directory().ForRegion("r0")
	for ; c.GetDirectoryEpoch() < directory.GetEpoch(); c = s.next() {
		c.answer <- &api.SyncResponse{Directory: directory}
	}
	c.answer <- &api.SyncResponse{}
}

// expect returns the first request that satisfies ok. It answers the others, empty.
func (s *script) expect(what string, ok func(*call) bool) *call {
	s.t.Helper()
	for timeout := time.After(time.Minute); ; {
		select {
		case c := <-s.calls:
			if ok(c) {
				return c
			}
			time.AfterFunc(5*time.Millisecond, func() { c.answer <- &api.SyncResponse{} })
		case <-timeout:
			s.t.Fatal("no request " + what)
		}
	}
}

func (s *script) next() *call { return s.expect("at all", func(*call) bool { return true }) }

func (s *script) after(earlier *call) *call {
	return s.expect("after the last", func(c *call) bool { return c.GetSeq() > earlier.GetSeq() })
}

func (s *script) report() *call {
	return s.expect("with a report", func(c *call) bool { return len(c.GetReports()) > 0 })
}

// gone waits for the pilot to leave, and returns its error.
func (s *script) gone() error {
	s.t.Helper()
	select {
	case err := <-s.left:
		return err
	case <-time.After(time.Minute):
		s.t.Fatal("the pilot stays")
		return nil
	}
}

func (s *script) binding(job uint32, user, command string) *api.Binding {
	id := &api.AttemptID{Task: 1, Job: job, Attempt: 1}
	return &api.Binding{
		Id: id, User: user, Program: &api.Program{Command: []string{"sh", "-c", command}},
		OutputCapability: s.grid.Keyring().Sign(auth.Store, &api.Claims{Role: api.Role_ROLE_CAPABILITY, WriteObject: api.AttemptObject(id)}),
	}
}

func (c *call) bind(bindings ...*api.Binding) {
	c.answer <- &api.SyncResponse{Seq: c.GetSeq(), Bindings: bindings}
}
