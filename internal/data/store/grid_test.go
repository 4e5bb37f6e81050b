package store

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// grid is some stores, a log of tombstones and a client.
type grid struct {
	*nodetest.Grid
	api.UnimplementedCustodyHandler
	t      testing.TB
	cfg    Config
	stores []*testStore
	client *storeclient.Client
	raw    *liveness.Client

	connections *http.Client

	homes  sync.Map // by object, the region from which it was put
	decide atomic.Pointer[func(store string) error]

	mu         sync.Mutex
	tombstones []string
}

type testStore struct {
	*node.Node
	stop     func()
	disks    []disks.Spec
	frozen   sync.RWMutex                 // held for writing while no byte may move
	moved    atomic.Int64                 // bytes of requests to it, and of its answers
	accepted atomic.Int64                 // connections
	intake   atomic.Pointer[rate.Limiter] // if set, the bytes a second that reach it
	outlet   atomic.Pointer[rate.Limiter] // and that its answers get
}

func newGrid(t testing.TB, cfg Config, sites ...string) *grid {
	return newGridOn(t, &api.Settings{LeaseS: 0.4}, anyAddress, cfg, sites...)
}

// patient is for stores that take one another for away only when it has stopped, however busy the machine is. Copies are then just where the policy puts them.
func patient(cfg Config) Config {
	cfg.LeastPatience = 5 * time.Minute
	return cfg
}

func newGridOn(t testing.TB, settings *api.Settings, address func(testing.TB) string, cfg Config, sites ...string) *grid {
	if settings.Copies == 0 {
		settings.Copies = placement.Least // so that one fault leaves a single copy
	}
	return newGridAsSet(t, settings, address, cfg, sites...)
}

func newGridAsSet(t testing.TB, settings *api.Settings, address func(testing.TB) string, cfg Config, sites ...string) *grid {
	g := &grid{Grid: nodetest.New(t, settings), t: t, cfg: cfg}
	path, custody := api.NewCustodyHandler(g)
	g.Matchmaker.Handle(path, custody, auth.Control, api.Role_ROLE_STORE)
	var nodes []*node.Node
	for i, site := range sites {
		s := &testStore{Node: &node.Node{Name: fmt.Sprint("store-", i), Site: site, Address: address(t), Dir: waittest.QuietDir(t)}}
		if region, _, ok := strings.Cut(site, "-"); ok { // as in r0-a
			s.Region = region
		}
		g.start(s)
		g.stores, nodes = append(g.stores, s), append(nodes, s.Node)
	}
	g.Settle(nodes...)
	client := &http.Client{Transport: g.Matchmaker.Dialer.Bulk(api.Role_ROLE_STORE)}
	g.connections = client
	t.Cleanup(client.CloseIdleConnections)
	g.client, g.raw = storeclient.New(client, g.Directory), liveness.NewClient(client)
	g.client.GiveUpAfter, g.client.LeastPatience = 20*time.Second, cfg.LeastPatience
	return g
}

func (g *grid) start(s *testStore) {
	n := g.Join(&api.Node{Name: s.Name, Role: api.Role_ROLE_STORE, Region: s.Region, Site: s.Site, Address: s.Address}, s.Dir)
	n.Listener = freezer{n.Listener, s}
	cfg := g.cfg
	cfg.Disks = s.disks
	s.Node, s.stop = n, g.Run(n, func(ctx context.Context) error { return Run(ctx, n, cfg) })
}

func (g *grid) wipe(s *testStore) {
	s.stop()
	check(g.t, os.RemoveAll(s.Dir))
}

type freezer struct {
	net.Listener
	store *testStore
}

func (f freezer) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	f.store.accepted.Add(1)
	return freezingConn{conn, f.store}, err
}

type freezingConn struct {
	net.Conn
	store *testStore
}

func (c freezingConn) Write(p []byte) (int, error) {
	if limit := c.store.outlet.Load(); limit != nil {
		if len(p) > packet { // or a large write would be seconds of silence
			n, err := c.Write(p[:packet])
			if err != nil {
				return n, err
			}
			rest, err := c.Write(p[packet:])
			return n + rest, err
		}
		carry(limit, len(p))
	}
	c.store.frozen.RLock()
	defer c.store.frozen.RUnlock()
	c.store.moved.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func (c freezingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if limit := c.store.intake.Load(); limit != nil {
		carry(limit, n)
	}
	c.store.moved.Add(int64(n))
	return n, err
}

func (g *grid) Tombstones(ctx context.Context, req *api.TombstonesRequest) (*api.TombstonesResponse, error) {
	for {
		g.mu.Lock()
		news := slices.Clone(g.tombstones[req.After:])
		g.mu.Unlock()
		if len(news) > 0 || req.HoldS == 0 || ctx.Err() != nil {
			return &api.TombstonesResponse{Prefixes: news, Last: req.After + uint64(len(news))}, ctx.Err()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (g *grid) logTombstone(prefix string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tombstones = append(g.tombstones, prefix)
}

func (g *grid) capability(c *api.Claims) string {
	c.Role = api.Role_ROLE_CAPABILITY
	return g.Matchmaker.Keys.Sign(auth.Store, c)
}

func (g *grid) reader() string { return g.capability(&api.Claims{ReadPrefix: "task/"}) }

func (g *grid) put(object string, p *parcel.Parcel) (*api.Stored, error) {
	stored, err := g.client.Put(g.t.Context(), g.capability(&api.Claims{WriteObject: object}), object, p)
	if err == nil {
		g.homes.Store(object, g.client.Region)
		err = g.Matchmaker.Keys.CheckStored(stored, object)
	}
	return stored, err
}

// output is what the test stores under a name. About one in 32 is too large to share a pack.
func output(object string) parceltest.Files {
	size := 1000
	if parceltest.Noise(object, 1)[0] < 8 {
		size = 600_000
	}
	return parceltest.Files{"result": parceltest.Noise(object, size), "stdout": nil}
}

func (g *grid) putMany(task, n int) (all []*api.Stored) {
	for job := range n {
		object := fmt.Sprintf("task/%d/%d/1/", task, job)
		stored, err := g.put(object, output(object).Parcel(g.t))
		check(g.t, err)
		all = append(all, stored)
	}
	return all
}

// holders lists the stores that give a whole copy.
func (g *grid) holders(stored *api.Stored) (holders []*testStore) {
	hash := parcel.HashFrom(stored.ManifestHash)
	for _, s := range g.stores {
		body, err := g.raw.Call(g.t.Context(), liveness.Request{Method: http.MethodGet, Address: s.Address, Token: g.reader(),
			Path: storeclient.ObjectPath + storeclient.Query(stored.Object, hash)}, 10*time.Second)
		if err == nil {
			if parcel.Verify(body, hash) == nil {
				holders = append(holders, s)
			}
			body.Close()
		}
	}
	return holders
}

// awaitSites waits until each object is whole on two stores, at that many sites.
func (g *grid) awaitSites(sites int, all []*api.Stored) {
	g.t.Helper()
	for _, stored := range all {
		waittest.Until(g.t, "copies of "+stored.Object, func() bool {
			holders, at := g.holders(stored), map[string]bool{}
			for _, s := range holders {
				at[s.Site] = true
			}
			return len(holders) >= 2 && len(at) >= sites
		})
	}
}

func (g *grid) mustRead(all []*api.Stored) {
	g.t.Helper()
	parent := g.t.TempDir()
	for _, stored := range all {
		dir := parent + "/" + stored.Object
		_, err := g.client.Extract(g.t.Context(), g.reader(), stored, dir)
		check(g.t, err)
		output(stored.Object).MustBeIn(g.t, dir)
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func anyAddress(testing.TB) string { return "" }

// packet is how much one connection sends on a slow link before the next has its go.
const packet = 4096

func newLink(bytesPerS float64) *rate.Limiter { return rate.NewLimiter(rate.Limit(bytesPerS), packet) }

func carry(link *rate.Limiter, bytes int) {
	for ; bytes > 0; bytes -= packet {
		_ = link.WaitN(context.Background(), min(bytes, packet)) // cannot fail
	}
}
