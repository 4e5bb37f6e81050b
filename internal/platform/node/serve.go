package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/cores"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/door"
)

// ZerosPath, with a number up to MostZeros, answers a cache's GET with so many zeros. By those it times the way from this server.
const ZerosPath, MostZeros = "/v1/zeros/", 256 << 10

func zeros(w http.ResponseWriter, r *http.Request) {
	count, _ := strconv.ParseUint(r.PathValue("count"), 10, 64) // anything else gets none, or the most
	_, _ = w.Write(make([]byte, min(count, MostZeros)))         // fails only if the caller has gone
}

// Handle serves a pattern to callers with a good token of the audience and one of the roles.
// The handler finds the claims with auth.Caller.
func (n *Node) Handle(pattern string, h http.Handler, a auth.Audience, roles ...api.Role) {
	n.Mux.Handle(pattern, n.Guard(h, a, roles...))
}

// Guard wraps a handler as Handle does.
func (n *Node) Guard(h http.Handler, a auth.Audience, roles ...api.Role) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		claims, err := n.Authorize(auth.Bearer(r), a, roles...)
		if err == nil && a != auth.Control {
			if err = n.CheckCaller(r.Context(), claims); err != nil { // a connection keeps its certificate, and the caller may have a new one by now
				w.Header().Set("Connection", "close")
			}
		}
		if err != nil {
			_ = refusals.Write(w, r, err) // fails only if the caller has gone
			return
		}
		h.ServeHTTP(w, r.WithContext(auth.WithCaller(r.Context(), claims)))
	})
}

// WithPass wraps a handler for callers that may read the log's tail.
func (n *Node) WithPass(h http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch err := n.Authority().CheckPass(auth.Bearer(r)); {
		case err == nil:
			h.ServeHTTP(w, r)
		case errors.Is(err, auth.ErrShutOut):
			_ = refusals.Write(w, r, connect.NewError(connect.CodePermissionDenied, err)) // fails only if the caller has gone
		default:
			_ = refusals.Write(w, r, connect.NewError(connect.CodeUnauthenticated, err))
		}
	})
}

// Authorize checks a token as Handle does, but for CheckCaller. Its errors are Connect errors.
func (n *Node) Authorize(token string, a auth.Audience, roles ...api.Role) (*api.Claims, error) {
	claims, err := n.Keys.Verify(a, token)
	switch {
	case errors.Is(err, auth.ErrNewerKey):
		return nil, connect.NewError(connect.CodeUnavailable, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	case n.Directory().Refuses(claims):
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("an admin has revoked or banned %s, or the key, name or share behind this token is no longer taken: ask for a new one", claims.Name))
	case !slices.Contains(roles, claims.Role):
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("a token of role %s may not do this", claims.Role.Word()))
	}
	return claims, nil
}

// TLS is the server's configuration. It follows renewals of the certificate.
func (n *Node) TLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &n.current.Load().certificate, nil },
	}
}

func (n *Node) behindDoor() net.Listener {
	warning := rate.Sometimes{Interval: time.Minute}
	return door.New(n.Listener, n.seats, func() {
		warning.Do(func() {
			n.Log.Warn("callers take turns, since the limit on open files is too low for them all", "connections", n.seats())
		})
	})
}

// Serve answers requests and runs the role's loops until ctx ends or one of them fails, and waits for the loops.
// Requests' contexts end with it.
func (n *Node) Serve(ctx context.Context, loops ...func(context.Context) error) error {
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	n.Mux.Handle("GET /metrics", promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{}))
	n.Mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	n.Mux.HandleFunc("POST "+beckonPath, n.serveBeckon)
	n.Mux.HandleFunc("GET "+seenPath, n.serveSeen)
	n.Handle("GET "+ZerosPath+"{count}", http.HandlerFunc(zeros), auth.Data, api.Role_ROLE_CACHE)
	n.Mux.Handle("GET /debug/pprof/", profiles(pprof.Index))
	n.Mux.Handle("GET /debug/pprof/profile", profiles(pprof.Profile))

	held, release := n.lock.Guard(ctx)
	defer release()
	g, running := errgroup.WithContext(held)
	requests := new(inFlight)
	server := &http.Server{
		Handler:           requests.track(logPanics(n.Log, n.noteCalls(n.Mux))),
		TLSConfig:         n.askingServers(n.TLS()),
		ConnContext:       n.withPeer,
		BaseContext:       func(net.Listener) context.Context { return running },
		ReadHeaderTimeout: time.Minute,
		IdleTimeout:       5 * time.Minute,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 10000, MaxReceiveBufferPerConnection: dial.Window, MaxReceiveBufferPerStream: dial.Window, MaxReadFrameSize: dial.Frame},
		ErrorLog:          slog.NewLogLogger(n.Log.Handler(), slog.LevelDebug),
	}
	if server.TLSConfig.ClientAuth != tls.NoClientCert { // otherwise any caller may be another server, and keeps its seat
		server.ConnState = func(conn net.Conn, state http.ConnState) { door.SetIdle(conn.(*tls.Conn), state == http.StateIdle) }
	}
	g.Go(func() error { return server.ServeTLS(n.behindDoor(), "", "") })
	g.Go(func() error {
		<-running.Done()
		defer requests.drain()
		return server.Close()
	})
	for _, loop := range append(loops, n.watch, n.keepHistory, n.awaitChange, n.tryOwnAddress) {
		g.Go(func() error { return loop(running) })
	}
	if n.spareCores {
		g.Go(func() error { cores.Spare(running); return nil })
	}
	n.Log.Info("serving", "role", n.Role.Word(), "address", n.Address)
	if err := g.Wait(); ctx.Err() == nil {
		return cmp.Or(context.Cause(held), err)
	}
	return nil
}
