// Package nodetest runs servers inside a test, joined to a matchmaker that has only a real registry.
// The test supplies any other control service that its servers call.
package nodetest

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

// A Grid has the regions r0, r1 and r2, with the sites s0, s1 and s2 in them.
type Grid struct {
	// Matchmaker is serving. Add fake services with its Handle; its Keys sign any token, and its Dialer reaches any node.
	Matchmaker *node.Node
	// Registry changes the directory, as an admin would.
	Registry *registry.Service

	t       testing.TB
	machine *registry.Machine
	tokens  sync.Map // invitations, by name
}

// New starts a grid that stops with the test. Settings may be nil.
func New(t testing.TB, settings *api.Settings) *Grid {
	t.Helper()
	layout := &api.Layout{Settings: settings}
	for _, n := range []string{"0", "1", "2"} {
		layout.Regions = append(layout.Regions, &api.Region{Name: "r" + n})
		layout.Sites = append(layout.Sites, &api.Site{Name: "s" + n, Region: "r" + n})
	}
	g := &Grid{t: t, machine: registry.NewMachine()}
	addresses, err := node.FreeAddresses(1)
	g.must(err)
	dir := t.TempDir()
	state, err := registry.NewState(layout)
	g.must(err)
	_, err = state.Enrol(dir, "matchmaker", addresses[0])
	g.must(err)
	cmd, err := state.Command()
	g.must(err)
	log := replicatest.Start(t, map[byte]replica.Machine{registry.Tag: g.machine, registry.CredentialsTag: registry.Credentials{}})
	_, err = log.Propose(t.Context(), cmd.Tag, cmd.Data)
	g.must(err)
	g.Matchmaker = g.start(api.Role_ROLE_MATCHMAKER, node.Options{Dir: dir, Listen: addresses[0]})
	g.Registry = registry.NewService(g.machine, log, queue.New())
	g.Registry.Mount(func(pattern string, h http.Handler, roles ...api.Role) {
		g.Matchmaker.Handle(pattern, h, auth.Control, roles...)
	})
	g.Run(g.Matchmaker, func(ctx context.Context) error { return g.Matchmaker.Serve(ctx) })
	return g
}

func (g *Grid) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

// Invitation returns the `--join` token of a server, or of a site if the role is ROLE_SITE. Asking again gives the same one.
func (g *Grid) Invitation(who *api.Node) string {
	g.t.Helper()
	state := g.machine.State()
	issued, err := state.Issue(&api.IssueTokenRequest{Role: who.Role, Name: who.Name, Region: who.Region, Site: who.Site})
	g.must(err)
	text, err := auth.FormatInvitation(&api.Invitation{Matchmakers: []string{g.Matchmaker.Address}, Ca: state.CaCertificate, Token: issued.Token})
	g.must(err)
	first, _ := g.tokens.LoadOrStore(who.Name, text)
	return first.(string)
}

// Join starts a node that is not serving yet. An empty dir is a new one; an empty address is a free port.
// To restart a node, stop it and join again with its Dir and Address.
func (g *Grid) Join(who *api.Node, dir string) *node.Node {
	g.t.Helper()
	o := node.Options{Dir: dir, Join: g.Invitation(who), Listen: who.Address, Capacity: who.CapacityBytes, MayBeEmpty: true}
	if o.Dir == "" {
		o.Dir = g.t.TempDir()
	}
	if o.Listen == "" {
		addresses, err := node.FreeAddresses(1)
		g.must(err)
		o.Listen = addresses[0]
	}
	return g.start(who.Role, o)
}

func (g *Grid) start(role api.Role, o node.Options) *node.Node {
	g.t.Helper()
	o.Log = slog.New(slog.NewTextHandler(g.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	n, err := node.Start(g.t.Context(), role, o)
	g.must(err)
	g.t.Cleanup(n.Close)
	return n
}

// Run calls run, which should end in n.Serve, in the background. stop, or the end of the test, ends it and closes n.
func (g *Grid) Run(n *node.Node, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); err != nil && ctx.Err() == nil {
			g.t.Errorf("%s stopped: %v", n.Name, err)
		}
	}()
	stop = sync.OnceFunc(func() { cancel(); <-done; n.Close() })
	g.t.Cleanup(stop)
	return stop
}

// Directory returns the newest directory.
func (g *Grid) Directory() *api.Directory { return g.machine.State().Directory }

// Settle waits until the matchmaker and the nodes, which must be serving, know the newest directory.
func (g *Grid) Settle(nodes ...*node.Node) {
	g.t.Helper()
	for _, n := range append(nodes, g.Matchmaker) {
		for changed := n.Changed(); n.Directory().Epoch < g.Directory().Epoch; changed = n.Changed() {
			select {
			case <-changed:
			case <-time.After(time.Minute):
				g.t.Fatalf("%s never learned the newest directory", n.Name)
			}
		}
	}
}

// Session returns the claims that a relay passes on for a pilot of site s0 that the leader has let in.
func (g *Grid) Session(pilot, region string) *api.Claims {
	claims, err := auth.Peek(g.Keyring().Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_PILOT, Name: pilot, Site: "s0", Region: region}))
	g.must(err)
	return claims
}

// Granted returns an entry with the capability to fetch it, as in the leader's orders.
func (g *Grid) Granted(entry *api.File) *api.File {
	entry = proto.CloneOf(entry)
	entry.Capability = g.Keyring().Input(entry, 0).GetCapability()
	return entry
}

// Keyring holds the grid's newest keys.
func (g *Grid) Keyring() *auth.Keyring { return g.machine.State().Keyring() }
