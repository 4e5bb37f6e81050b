package node

import (
	"context"
	"errors"
	"net/http"
	"net/url"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// A server knows only the matchmakers of its token and of its last directory, which may all be gone, as after a restore.
// The leader therefore tells its address to the servers that it does not hear. That is only a hint, as in callers.go.
// It is signed by the grid's authority all the same, since a restored leader may have no key that the server knows.
const beckonPath = "/v1/leader"

func (n *Node) serveBeckon(w http.ResponseWriter, r *http.Request) {
	address := r.URL.Query().Get("at")
	if err := n.Authority().CheckAddressPass(address, auth.Bearer(r)); err != nil {
		http.Error(w, err.Error(), http.StatusUnauthorized)
		return
	}
	n.callers.add(address)
}

// Beckon tells a server that a matchmaker is at an address.
func Beckon(ctx context.Context, dialer *dial.Dialer, ca auth.CA, server *api.Node, address string) error {
	pass, err := ca.AddressPass(address)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+server.GetAddress()+beckonPath+"?at="+url.QueryEscape(address), nil)
	if err != nil {
		return err
	}
	auth.SetBearer(req, pass)
	transport := dialer.Bulk(server.GetRole())
	defer transport.CloseIdleConnections()
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return errors.New(resp.Status)
	}
	return nil
}
