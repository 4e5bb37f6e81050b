package relayconn_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/relayconn"
)

// A rig is a client and a relay whose calls the test answers.
type rig struct {
	t                *testing.T
	client           *relayconn.Client
	address, session string
	calls            chan call
	stop             func()
}

type call struct {
	session string
	req     *api.SyncRequest
	done    relayconn.Done
	hungUp  chan struct{}
}

type result struct {
	resp *api.SyncResponse
	err  error
}

// start serves h, or else connections, at path.
func start(t *testing.T, silence time.Duration, path string, h http.Handler) *rig {
	t.Parallel()
	g := nodetest.New(t, &api.Settings{})
	n := g.Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	r := &rig{t: t, client: relayconn.NewClient(n.Dialer, silence), address: n.Address, calls: make(chan call, 10)}
	r.session = g.Keyring().Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Name: "p"})
	if h == nil {
		h = relayconn.Handler(func(session string, req *api.SyncRequest, done relayconn.Done) func() {
			c := call{session, req, done, make(chan struct{})}
			r.calls <- c
			return func() { close(c.hungUp) }
		})
	}
	n.Handle(path, h, auth.Relay, api.Role_ROLE_PILOT)
	r.stop = g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	g.Settle(n)
	t.Cleanup(r.client.Close)
	return r
}

func (r *rig) sync(ctx context.Context, req *api.SyncRequest) <-chan result {
	results := make(chan result, 1)
	go func() {
		resp, err := r.client.Sync(ctx, r.address, r.session, req)
		results <- result{resp, err}
	}()
	return results
}

func receive[T any](t *testing.T, c <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-c:
	case <-time.After(time.Minute):
		t.Fatal("gave up waiting")
	}
	return v
}

func (r *rig) expectFailure(results <-chan result, code connect.Code, final bool, text string) {
	r.t.Helper()
	if err := receive(r.t, results).err; err == nil || connect.CodeOf(err) != code || dial.Final(err) != final || !strings.Contains(err.Error(), text) {
		r.t.Fatalf("got %v, want %s with %q, final %t", err, code, text, final)
	}
}

func TestCallsOnOneLineEndInAnyOrder(t *testing.T) {
	r := start(t, time.Minute, relayconn.Path, nil)
	older, first := r.sync(t.Context(), &api.SyncRequest{Seq: 1}), receive(t, r.calls)
	newer, second := r.sync(t.Context(), &api.SyncRequest{Seq: 2}), receive(t, r.calls)
	if second.req.Seq != 2 || second.session != r.session {
		t.Fatalf("the relay got %v from %q", second.req, second.session)
	}
	large := strings.Repeat("x", 3*relayconn.MaxRequest)
	second.done(&api.SyncResponse{Session: large}, nil)
	if got := receive(t, newer); got.resp.GetSession() != large {
		t.Fatalf("got %d bytes and %v", len(got.resp.GetSession()), got.err)
	}
	first.done(nil, connect.NewError(connect.CodePermissionDenied, errors.New("revoked")))
	r.expectFailure(older, connect.CodePermissionDenied, true, "revoked")
}

func TestRelayLearnsOfHangUps(t *testing.T) {
	r := start(t, time.Minute, relayconn.Path, nil)
	ctx, cancel := context.WithCancel(t.Context())
	_, first := r.sync(ctx, &api.SyncRequest{}), receive(t, r.calls)
	other, second := r.sync(t.Context(), &api.SyncRequest{}), receive(t, r.calls)
	cancel()
	receive(t, first.hungUp)
	select {
	case <-second.hungUp:
		t.Fatal("one hang-up ended another call")
	default:
	}
	r.client.Close()
	receive(t, second.hungUp)
	r.expectFailure(other, connect.CodeUnavailable, false, "closed")
}

func TestOversizedRequestEndsOnlyItsConnection(t *testing.T) {
	r := start(t, time.Minute, relayconn.Path, nil)
	r.expectFailure(r.sync(t.Context(), &api.SyncRequest{User: strings.Repeat("x", relayconn.MaxRequest)}), connect.CodeUnavailable, false, "")
	results, c := r.sync(t.Context(), &api.SyncRequest{Seq: 2}), receive(t, r.calls)
	if c.req.Seq != 2 {
		t.Fatal("the oversized request was served")
	}
	r.stop()
	r.expectFailure(results, connect.CodeUnavailable, false, "broke")
}

func TestPingsKeepAWaitingCall(t *testing.T) {
	const silence = 2 * time.Second
	r := start(t, silence, relayconn.Path, nil)
	results, c := r.sync(t.Context(), &api.SyncRequest{}), receive(t, r.calls)
	time.AfterFunc(2*silence, func() { c.done(&api.SyncResponse{Seq: 7}, nil) })
	if got := receive(t, results); got.resp.GetSeq() != 7 {
		t.Fatalf("got %v", got)
	}
}

func TestFrozenRelayFailsItsCalls(t *testing.T) {
	r := start(t, 2*time.Second, relayconn.Path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn := dial.Upgraded(w, r, r.Header.Get("Upgrade")); conn != nil {
			defer conn.Close()
			_, _ = io.Copy(io.Discard, conn)
		}
	}))
	r.expectFailure(r.sync(t.Context(), &api.SyncRequest{}), connect.CodeUnavailable, false, "ignores pings")
}

func TestBadSessionOpensNoConnection(t *testing.T) {
	r := start(t, time.Minute, relayconn.Path, nil)
	r.session = "tess1.nonsense"
	r.expectFailure(r.sync(t.Context(), &api.SyncRequest{}), connect.CodeUnauthenticated, true, "token")
}
