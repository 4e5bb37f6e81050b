// Package gateway lets workers with no way out reach the grid through an edge node.
//
// It is an HTTP CONNECT proxy that connects only to the grid's own servers. TLS
// runs through it from pilot to server, so it sees no token and no data.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/site/sitetoken"
)

const (
	// refreshEvery is short, so that the gateway hears of a new matchmaker before the last old one goes.
	refreshEvery = 5 * time.Second
	// A request for an unknown address may be for a new server, but costs the matchmakers no more than this.
	refreshAtMost = time.Second
)

type gateway struct {
	invitation *api.Invitation
	token      *sitetoken.Held
	dialer     *dial.Dialer
	grid       api.GridClient
	log        *slog.Logger
	known      atomic.Pointer[servers]

	refreshing sync.Mutex
	refreshed  time.Time
	failing    bool
}

// Serve relays connections from listener until ctx ends. proxy is
// this machine's own way out, as dial.New takes it.
func Serve(ctx context.Context, listener net.Listener, token *sitetoken.Held, proxy string, log *slog.Logger) error {
	defer listener.Close()
	invitation := token.Invitation()
	dialer, err := dial.New(invitation.GetCa(), proxy)
	if err != nil {
		return err
	}
	g := &gateway{invitation: invitation, token: token, dialer: dialer, log: log}
	g.known.Store(loadServers(invitation))
	client := dial.WithToken(dialer.Matchmakers(func() []string { return g.known.Load().Matchmakers }), token.Token)
	defer client.CloseIdleConnections()
	g.grid = api.NewGridClient(client, dial.MatchmakerURL)
	if err := g.refresh(ctx); dial.Final(err) {
		return fmt.Errorf("the grid refuses this gateway, which needs a site's token: %w", err)
	}
	server := &http.Server{Handler: g, ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return ctx }}
	defer server.Close()
	stopped := make(chan error, 1)
	go func() { stopped <- server.Serve(listener) }()
	log.Info("serving", "role", "gateway", "address", listener.Addr())
	for {
		select {
		case err := <-stopped:
			return err
		case <-ctx.Done():
			return nil
		case <-time.After(refreshEvery):
			_ = g.refresh(ctx) // the last list serves through an outage
		}
	}
}

func (g *gateway) refresh(ctx context.Context) error {
	g.refreshing.Lock()
	defer g.refreshing.Unlock()
	if time.Since(g.refreshed) < refreshAtMost {
		return nil
	}
	defer func() { g.refreshed = time.Now() }()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	entered, err := g.grid.Enter(ctx, &api.EnterRequest{Pilot: "gateway", AllCaches: true, AllRelays: true})
	if err != nil && !g.failing {
		g.log.Warn("cannot learn the grid's servers", "error", err)
	}
	g.failing = err != nil
	if err != nil {
		return err
	}
	g.token.Follow(ctx, g.grid, entered.GetDirectory().NewestKey(), g.log)
	known := serversOf(entered.GetDirectory(), g.invitation)
	if slices.Equal(known.All, g.known.Load().All) {
		return nil
	}
	if err := known.save(g.invitation); err != nil {
		g.log.Warn("cannot keep the list of servers, so a restart in an outage would cut pilots off", "error", err)
	}
	g.known.Store(known)
	return nil
}

func (g *gateway) allows(ctx context.Context, address string) bool {
	if !slices.Contains(g.known.Load().All, address) {
		_ = g.refresh(ctx)
	}
	return slices.Contains(g.known.Load().All, address)
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.Method == http.MethodGet && r.RequestURI == "/healthz":
		fmt.Fprintln(w, "ok")
	case r.Method != http.MethodConnect || !g.allows(r.Context(), r.Host):
		http.Error(w, "this gateway only connects to the servers of its tess grid", http.StatusForbidden)
	default:
		if err := g.tunnel(w, r); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	}
}

func (g *gateway) tunnel(w http.ResponseWriter, r *http.Request) error {
	server, err := g.dialer.DialContext(r.Context(), "tcp", r.Host)
	if err != nil {
		return err
	}
	defer server.Close()
	worker, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	defer worker.Close()
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	_, toServer := server.Write(early)
	_, toWorker := io.WriteString(worker, "HTTP/1.1 200 OK\r\n\r\n")
	if errors.Join(toServer, toWorker) == nil {
		// Between two TCP connections io.Copy splices, so the bytes stay in the kernel.
		ended := make(chan struct{}, 2)
		go func() { _, _ = io.Copy(server, worker); ended <- struct{}{} }()
		go func() { _, _ = io.Copy(worker, server); ended <- struct{}{} }()
		select {
		case <-ended:
		case <-r.Context().Done():
		}
	}
	return nil
}
