package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// storesPath gives a restore, which shows the authority's pass, the stores that a server knows.
const storesPath = "/v1/stores"

const ledHeader = "Tess-Led"

// WithPass wraps a handler for callers that have a pass which the grid's authority signs.
func (n *Node) WithPass(check func(auth.CA, string) error, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := check(n.Authority(), auth.Bearer(r)); err != nil {
			http.Error(w, err.Error(), http.StatusUnauthorized)
			return
		}
		h.ServeHTTP(w, r)
	})
}

func (n *Node) serveStores(w http.ResponseWriter, _ *http.Request) {
	if n.witness.led.Load() {
		w.Header().Set(ledHeader, "true")
	}
	d := n.Directory()
	raw, _ := proto.Marshal(&api.Directory{Epoch: d.GetEpoch(), Nodes: d.Servers(api.Role_ROLE_STORE, "")}) // it has come in a message
	_, _ = w.Write(raw)                                                                                     // fails only if the caller has gone
}

// A Roll is the epoch and the stores of a server's directory.
type Roll struct {
	*api.Directory
	Led bool // the server has heard a leader since it started
}

// AskForStores returns a server's Roll.
func AskForStores(ctx context.Context, dialer *dial.Dialer, server *api.Node, pass string) (Roll, error) {
	transport := dialer.Bulk(server.GetRole())
	defer transport.CloseIdleConnections()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+server.GetAddress()+storesPath, nil)
	if err != nil {
		return Roll{}, err
	}
	auth.SetBearer(req, pass)
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return Roll{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return Roll{}, errors.New(resp.Status)
	}
	d := new(api.Directory)
	raw, err := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	if err = cmp.Or(err, proto.Unmarshal(raw, d)); err != nil {
		return Roll{}, err
	}
	return Roll{d, resp.Header.Get(ledHeader) != ""}, nil
}
