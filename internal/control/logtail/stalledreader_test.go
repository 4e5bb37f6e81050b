package logtail

import (
	"context"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

// A lastStore begins a log that it never ends.
type lastStore struct {
	api.UnimplementedTailHandler
	leader *api.TailPoint
}

func (s lastStore) Fetch(_ context.Context, _ *api.TailRequest, out *connect.ServerStream[api.TailPart]) error {
	return out.Send(&api.TailPart{Standing: &api.TailStanding{Leader: s.leader, Last: s.leader.At(s.leader.Term, 99)}})
}

func TestAStalledReaderDoesNotProlongALeadership(t *testing.T) {
	ca, err := auth.NewCA()
	check(err)
	grid, err := (&registry.State{Version: 1, CaKey: ca.Key, Directory: &api.Directory{Epoch: 1}}).Command()
	check(err)
	var held, ended atomic.Bool
	s := &Service{companions: companions{}, changed: make(chan struct{}), Config: Config{
		Node: &node.Node{Log: slog.New(slog.DiscardHandler)}, Machine: new(Machine), Registry: registry.NewMachine(),
		Upgrade: func(context.Context) error { return nil }, MayPause: func() bool { return false },
		Rebuild: func(io.Reader, iter.Seq2[[]*replica.Entry, error], uint64, uint64, func(*replica.Still)) error {
			held.Store(true)
			<-t.Context().Done()
			return nil
		},
	}}
	s.Log = replicatest.Start(t, map[byte]replica.Machine{Tag: s.Machine, registry.Tag: s.Registry})
	for _, c := range []replica.Command{grid, Founding()} {
		_, err := s.Log.Propose(t.Context(), c.Tag, c.Data)
		check(err)
	}
	_, h := api.NewTailHandler(lastStore{leader: &api.TailPoint{Group: s.Log.Mark().Group, Term: s.Log.Mark().Term}})
	server := httptest.NewTLSServer(h)
	t.Cleanup(server.Close)
	s.states, _ = server.Client().Transport.(*http.Transport)

	leading, stop := context.WithCancel(t.Context())
	go func() { s.Lead(leading); ended.Store(true) }()
	var o *office
	check(s.until(leading, func() bool { o = s.office; return o != nil }))
	s.update(o, func() {
		o.list([]*api.Node{{Name: "0", Address: server.Listener.Addr().String()}, {Name: "1"}})
		o.lost("1", errBroken)
		o.held, o.store("0").held = 99, 99
	})
	waittest.Until(t, "the state is held", held.Load)
	stop()
	waittest.Until(t, "the leadership has ended", ended.Load)
}
