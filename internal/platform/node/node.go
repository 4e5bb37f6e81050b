// Package node is what every server of the grid has in common: it joins, keeps its credentials and the
// directory fresh, and serves guarded handlers over TLS beside /healthz and /metrics.
package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/door"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/logs"
)

// Options are the flags that all servers share.
type Options struct {
	Dir       string
	Join      string // as auth.ReadInvitation takes it
	Listen    string
	Advertise string // the address that others use; by default Listen, with this host's name for a wildcard
	Proxy     string
	Network   dial.Network
	Capacity  int64 // a cache's size
	// Copies names the files and folders in Dir that hold what the grid can make again, by the grid's ids.
	Copies []string
	// MayBeEmpty lets a store start again in an emptied Dir. It is only for a grid that lies in one folder, and that nothing starts at boot.
	MayBeEmpty bool
	Log        *slog.Logger
	// StartAgain, if set, is called in place of the function of that name, for a node that shares its process.
	StartAgain func() error
	// SpareCores is for a node that has its process to itself: see package cores. That begins with Serve, when databases have been sized.
	SpareCores bool
}

// A Node is a server that has joined the grid.
type Node struct {
	Name, Region, Site string
	Role               api.Role
	Address            string
	Dir                string         // the role's own, but for the files identity, grid, history and lock
	Folder             *folder.Folder // Dir as it was at the start
	Log                *slog.Logger
	Metrics            *prometheus.Registry
	Keys               *auth.Keyring
	Dialer             *dial.Dialer
	// Control calls the leading matchmaker as this node, with dial.MatchmakerURL as the base URL.
	Control *http.Client
	// Mux takes handlers that check their callers themselves. Others go through Handle.
	Mux *http.ServeMux
	// Listener is what Serve accepts from. A role may wrap it first.
	Listener net.Listener

	invitation     *api.Invitation
	witness        *witness
	callers        callers
	startAgain     func() error
	spareCores     bool
	seats          func() int
	saver          saver // of the identity
	capacity       int64
	found          *api.ServerFolder // of a store, at its start
	admitted       atomic.Bool
	alias          string    // the host's name in Options.Listen, if it has one
	displacedSince time.Time // of the watch loop
	displacements  atomic.Uint64
	reach          reach
	polls          polls
	lock           *dirlock.Lock
	status         atomic.Pointer[func() *api.NodeStatus]
	amend          atomic.Pointer[func(*api.NodeStatus)]
	current        atomic.Pointer[credentials]
}

// credentials is an immutable view; changed is closed when a newer one replaces it.
type credentials struct {
	identity    *api.Identity
	certificate tls.Certificate
	changed     chan struct{}
}

// Start joins the grid and listens, waiting for the matchmakers only if Dir has no identity yet.
// The caller adds its handlers, calls Serve, and finally Close.
func Start(ctx context.Context, role api.Role, o Options) (_ *Node, err error) {
	n := &Node{
		Role: role, Dir: o.Dir, Log: o.Log, capacity: o.Capacity, startAgain: o.StartAgain, spareCores: o.SpareCores, seats: door.Seats,
		Metrics: prometheus.NewRegistry(), Keys: auth.NewKeyring(nil), Mux: http.NewServeMux(),
	}
	if n.startAgain == nil {
		n.startAgain = StartAgain
	}
	if n.Log == nil {
		n.Log = logs.New(os.Stderr)
	}
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	if role == api.Role_ROLE_CACHE || role == api.Role_ROLE_SITE_CACHE { // which would fill the disk under the mount
		if err := awaitMount(ctx, o.Dir, n.Log); err != nil {
			return nil, err
		}
	}
	if n.lock, err = dirlock.Dir(o.Dir); err != nil {
		return nil, err
	}
	if n.Folder, err = folder.Open(o.Dir); err != nil {
		return nil, err
	}
	if role == api.Role_ROLE_MATCHMAKER || role == api.Role_ROLE_STORE { // their databases cannot be opened without writing
		if err := awaitRoom(ctx, o.Dir, n.Log); err != nil {
			return nil, err
		}
	}
	listen, err := net.ResolveTCPAddr("tcp", o.Listen)
	if err != nil {
		return nil, err
	}
	if n.Address, err = advertised(o.Advertise, listen); err != nil {
		return nil, err
	}
	if host, _, _ := net.SplitHostPort(o.Listen); net.ParseIP(host) == nil {
		n.alias = host
	}
	if err := n.establish(ctx, o); err != nil {
		return nil, err
	}
	n.saver.wait(time.Minute) // the role's files must not be in a folder that has no identity
	// Listening only now means that callers are refused at once while this node waits to join, and try another.
	if n.Listener, err = n.Dialer.Listen(ctx, o.Listen); err != nil {
		return nil, err
	}
	grant := n.current.Load().identity.Grant
	self := grant.Directory.Node(grant.Name)
	n.Name, n.Region, n.Site = grant.Name, self.GetRegion(), self.GetSite()
	n.Log = n.Log.With("node", n.Name)
	return n, nil
}

// Close releases the port and the directory.
func (n *Node) Close() {
	if n.Listener != nil {
		n.Listener.Close()
	}
	if n.Control != nil {
		n.Control.CloseIdleConnections()
	}
	n.saver.wait(time.Minute)
	if n.Folder != nil && n.saver.stalled() == 0 { // a save that hangs has a path through it
		n.Folder.Close()
	}
	if n.lock != nil {
		n.lock.Close()
	}
}

// Directory returns the newest directory that this node knows. The caller must not change it.
func (n *Node) Directory() *api.Directory { return n.current.Load().identity.Grant.Directory }

// Changed returns a channel that is closed when the directory may have changed. Call it before Directory.
func (n *Node) Changed() <-chan struct{} { return n.current.Load().changed }

// SetStatus names the function whose result the node reports, a few times a lease.
func (n *Node) SetStatus(status func() *api.NodeStatus) { n.status.Store(&status) }

// AmendStatus names a function that adds to each status, for a second service in the role's process.
func (n *Node) AmendStatus(amend func(*api.NodeStatus)) { n.amend.Store(&amend) }

// Amend adds to a status what the function of AmendStatus has to say.
func (n *Node) Amend(status *api.NodeStatus) {
	if amend := n.amend.Load(); amend != nil {
		(*amend)(status)
	}
}

// Token returns this node's own token for its peers in an audience whose key it holds. Show it only through n.Dialer.
func (n *Node) Token(a auth.Audience) string {
	if token := n.Keys.Granted(a); token != "" {
		return token
	}
	joined, _ := auth.Peek(n.controlToken()) // the matchmakers made it
	return n.Keys.SignOldest(a, auth.Own(joined))
}

// MatchmakerAddresses lists those of the directory and of the invitation, and a matchmaker's own.
func (n *Node) MatchmakerAddresses() []string {
	addresses := append(n.callers.list(), n.invitation.GetMatchmakers()...)
	if c := n.current.Load(); c != nil {
		addresses = append(addresses, api.Addresses(c.identity.Grant.Directory.Servers(api.Role_ROLE_MATCHMAKER, ""))...)
		if n.Role == api.Role_ROLE_MATCHMAKER { // after a move it may be the only one, and not listed yet
			addresses = append(addresses, n.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
