package logtail

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/waittest"
)

// A slowStore answers no state until it is released.
type slowStore struct {
	api.UnimplementedTailHandler
	released chan struct{}
	states   atomic.Int32
	follows  atomic.Bool
}

func (s *slowStore) Rebase(ctx context.Context, in *connect.ClientStream[api.TailPart]) (*api.TailAck, error) {
	for in.Receive() {
		if in.Msg().GetEnd() {
			s.states.Add(1)
		}
	}
	select {
	case <-s.released:
	case <-ctx.Done():
	}
	return new(api.TailAck), ctx.Err()
}

func (s *slowStore) Follow(_ context.Context, stream *connect.BidiStream[api.TailAppend, api.TailAck]) error {
	for {
		m, err := stream.Receive()
		if err != nil {
			return err
		}
		s.follows.CompareAndSwap(false, m.After != nil)
	}
}

func TestAStatesTransferOutlivesTheCallThatBeganIt(t *testing.T) {
	store := &slowStore{released: make(chan struct{})}
	_, h := api.NewTailHandler(store)
	server := httptest.NewUnstartedServer(h)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	client, log, o := api.NewTailClient(server.Client(), server.URL), replicatest.Start(t, map[byte]replica.Machine{}), following("a")
	o.self.Term = log.Mark().Term
	f := newFeeder(&Service{Config: Config{Log: log}}, o, o.store("0").node, sealer("key"))
	f.rebases = client
	var states sync.WaitGroup
	t.Cleanup(states.Wait)
	states.Go(func() { f.sendStates(t.Context()) })
	call := func(what string, done func() bool) {
		ctx, cancel := context.WithCancel(t.Context())
		var sending sync.WaitGroup
		defer sending.Wait()
		defer cancel()
		stream, err := client.Follow(ctx)
		check(err)
		sending.Go(func() {
			_ = errors.Join(f.send(ctx, stream, nil, 0, new(atomic.Bool), new(lag)), stream.CloseRequest(), stream.CloseResponse())
		})
		waittest.Until(t, what, done)
	}
	call("the state is on its way", func() bool { return store.states.Load() > 0 })
	close(store.released)
	call("entries follow", store.follows.Load)
	if n := store.states.Load(); n != 1 {
		t.Errorf("the state was sent %d times", n)
	}
}
