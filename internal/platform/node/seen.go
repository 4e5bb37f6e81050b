package node

import (
	"context"
	"errors"
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// seenPath tells a restore, or matchmakers that have no leader, what a server has seen of the grid's history.
const seenPath = "/v1/seen"

// Seen is what a server has heard from the matchmakers.
type Seen struct {
	Directory *api.Directory // only the epoch and the stores
	History   *api.History   // nil if it has been shown no confirmed point
}

func (n *Node) serveSeen(w http.ResponseWriter, r *http.Request) {
	if err := n.Authority().CheckSeenPass(auth.Bearer(r)); err != nil {
		http.Error(w, err.Error(), http.StatusUnauthorized)
		return
	}
	d := n.Directory()
	raw, _ := proto.Marshal(&api.Directory{Epoch: d.GetEpoch(), Nodes: d.Servers(api.Role_ROLE_STORE, "")}) // it has come in a message
	api.SetHistory(w.Header(), n.witness.history())
	_, _ = w.Write(raw) // fails only if the caller has gone
}

// AskSeen asks a server, with the authority's SeenPass.
func AskSeen(ctx context.Context, dialer *dial.Dialer, server *api.Node, pass string) (Seen, error) {
	transport := dialer.Bulk(server.GetRole())
	defer transport.CloseIdleConnections()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+server.GetAddress()+seenPath, nil)
	if err != nil {
		return Seen{}, err
	}
	auth.SetBearer(req, pass)
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return Seen{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return Seen{}, errors.New(resp.Status)
	}
	raw, err := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	if err != nil {
		return Seen{}, err
	}
	seen := Seen{new(api.Directory), api.HistoryOf(resp.Header)}
	return seen, proto.Unmarshal(raw, seen.Directory)
}
