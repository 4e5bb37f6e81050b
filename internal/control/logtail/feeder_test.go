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
	"example.org/tess/internal/platform/node/nodetest"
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

// An emptyStore takes any claim.
type emptyStore struct{ api.UnimplementedTailHandler }

func (emptyStore) Look(context.Context, *api.TailRequest) (*api.TailStanding, error) {
	return &api.TailStanding{Name: "0"}, nil
}

func (emptyStore) Follow(_ context.Context, stream *connect.BidiStream[api.TailAppend, api.TailAck]) error {
	if _, err := stream.Receive(); err != nil {
		return err
	}
	return stream.Send(&api.TailAck{Appends: 1})
}

func TestADeposedLeaderCountsOnNoStore(t *testing.T) {
	_, h := api.NewTailHandler(emptyStore{})
	server := httptest.NewUnstartedServer(h)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	for _, deposed := range []bool{false, true} {
		log, o, ledger := replicatest.Start(t, map[byte]replica.Machine{}), enrolled(false, storesAt("a")...), new(Machine)
		o.self.Term = log.Mark().Term
		ledger.current.Store(o.ledger)
		beforeTheClaim := func(context.Context, *api.Directory) error {
			if deposed {
				log.Outdate("a test says so")
			}
			return nil
		}
		s := &Service{Config: Config{Node: nodetest.New(t, nil).Matchmaker, Log: log, Machine: ledger, Recall: beforeTheClaim}, changed: make(chan struct{})}
		f := newFeeder(s, o, o.store("0").node, sealer("key"))
		f.looks = api.NewTailClient(server.Client(), server.URL)
		f.appends = f.looks
		if err := f.follow(t.Context()); (o.store("0").fenced == silent) != deposed {
			t.Errorf("deposed: %t, it ends with %v, and has the store as %+v", deposed, err, o.store("0"))
		}
	}
}
