package node

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/tess/api"
)

// reach is what a regional server knows of the address that it advertises, at which the leader cannot call it.
type reach struct{ called, refused atomic.Bool }

// noteCalls wraps a server's handler.
func (n *Node) noteCalls(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !n.reach.called.Load() && r.Host == n.Address {
			n.reach.called.Store(true)
		}
		h.ServeHTTP(w, r)
	})
}

// tryOwnAddress goes on until somebody has called. Only a refusal counts, since many networks drop a call to one's own public address.
func (n *Node) tryOwnAddress(ctx context.Context) error {
	for (n.Role == api.Role_ROLE_RELAY || n.Role == api.Role_ROLE_CACHE) && !n.reach.called.Load() {
		conn, err := n.Dialer.DialContext(ctx, "tcp", n.Address)
		if n.reach.refused.Store(errors.Is(err, syscall.ECONNREFUSED)); err == nil {
			conn.Close()
			break
		}
		select {
		case <-time.After(StatusInterval(n.Directory())):
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (r *reach) unreached() bool { return r.refused.Load() && !r.called.Load() }
