package matchmaker

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httputil"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

const (
	forwardedHeader = "Tess-Forwarded"
	// leaderWait covers an election. A member that knows no leader for longer is probably cut off, and says so.
	leaderWait = 1500 * time.Millisecond
)

// A forwarder lets any member take any call, by forwarding it to the leader.
type forwarder struct {
	log       *replica.Replica
	transport *http.Transport
	history   *historyGuard
	refusals  *connect.ErrorWriter
}

func newForwarder(n *node.Node, log *replica.Replica, history *historyGuard) *forwarder {
	transport := n.Dialer.Control(api.Role_ROLE_MATCHMAKER, peerSilence)
	// Or every request that finds no connection yet would dial its own, and a crowd would bury a new leader in handshakes.
	transport.MaxConnsPerHost = 4
	return &forwarder{log, transport, history, connect.NewErrorWriter()}
}

func (f *forwarder) leaderOnly(h http.Handler) http.Handler {
	return refuseOld(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), leaderWait)
		leader, self, current, err := f.log.WatchLeader(ctx)
		cancel()
		switch {
		case err == nil && self:
			if answer, err := f.history.admit(w, r); err != nil {
				f.refuse(w, r, err)
			} else {
				h.ServeHTTP(answer, r)
			}
		case err != nil || r.Header.Get(forwardedHeader) != "":
			f.refuse(w, r, noLeader(f.log.Status()))
		default:
			// A frozen leader would hold the call until its pings time out.
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			defer context.AfterFunc(current, cancel)()
			f.forward(w, r.WithContext(ctx), leader)
		}
	}))
}

func (f *forwarder) forward(w http.ResponseWriter, r *http.Request, leader string) {
	proxy := &httputil.ReverseProxy{
		Transport: f.transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host = "https", leader
			p.Out.Header.Set(forwardedHeader, "1")
		},
		ModifyResponse: func(resp *http.Response) error {
			if resp.StatusCode != http.StatusServiceUnavailable {
				resp.Header.Set(dial.LeaderHeader, leader)
				f.log.NoteLeaderAlive()
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			f.refuse(w, r, fmt.Errorf("the leading matchmaker does not answer: %w", err))
		},
	}
	proxy.ServeHTTP(w, r)
}

func (f *forwarder) refuse(w http.ResponseWriter, r *http.Request, err error) {
	_ = f.refusals.Write(w, r, connect.NewError(connect.CodeUnavailable, err)) // fails only if the caller has gone
}
