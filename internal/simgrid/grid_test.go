package simgrid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/matchmaker"
	"example.org/tess/internal/control/relay"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/cache"
	"example.org/tess/internal/data/origin"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/data/store"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/turn"
	"example.org/tess/internal/simgrid/simdisk"
	"example.org/tess/internal/simgrid/simnet"
	"example.org/tess/internal/site/pilot"
)

const (
	lease     = time.Minute
	notice    = 30 * time.Second
	cacheSize = 64 << 20
)

// A grid has a centre, where its users are too, and regions behind long links.
type grid struct {
	pulse *time.Ticker // by which the watchdog sees time pass

	dir   string
	seed  uint64
	disks *simdisk.Disks
	net   *simnet.Net

	machines []*machine
	named    map[string]*machine
	regions  map[string]*links
	slots    int // of a pilot
	config   client.Config
	layout   *api.Layout
	desk     *simnet.Host
	admin    *client.Client
	settling turn.Lock
	listing  turn.Lock // read while a dataset is added
	sick     string    // a pilot on which programs take ten times as long
	oneSave  bool      // no fault excuses the loss of more

	mu      sync.Mutex
	history io.Writer
	seen    map[string]int
	given   map[uint64]bool // task ids
	counted map[string]int  // the most lines that a job has had, by its tag

	abandoned []*folder.Folder // of failed databases, kept from the collector so that their descriptors' numbers are not used again
}

type links struct{ in, out simnet.Link }

// A machine runs one node.
type machine struct {
	localgrid.Node
	links
	ip  netip.Addr
	dir string

	held turn.Lock // by the fault that may stop it, for all that follows
	host *simnet.Host
	stop context.CancelFunc
	done chan struct{}
	lent *pilot.Pilot
	old  simdisk.Image // its disk at some earlier time
}

func newGrid(dir string, seed uint64, disks *simdisk.Disks, history io.Writer) *grid {
	return &grid{dir: dir, seed: seed, disks: disks, history: history, named: map[string]*machine{}, regions: map[string]*links{}, seen: map[string]int{}, given: map[uint64]bool{}, counted: map[string]int{}}
}

// random returns one of the seed's independent sources.
func (g *grid) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(g.seed, stream)) }

// note adds a line to the history, and to the nodes' log.
func (g *grid) note(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	slog.Info("HISTORY " + text)
	g.mu.Lock()
	defer g.mu.Unlock()
	fmt.Fprintln(g.history, time.Now().Format("15:04:05.000"), text)
}

func (g *grid) failf(format string, args ...any) {
	g.note("BROKEN "+format, args...)
	fail(format, args...)
}

// see counts an event, so that a run shows what it has put to the test.
func (g *grid) see(event string) (times int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seen[event]++
	return g.seen[event]
}

func (g *grid) summary() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return fmt.Sprint(g.seen)[len("map"):]
}

// A shape is a localgrid's, with some more matchmakers and origins.
type shape struct{ matchmakers, origins, regions, stores, pilots, slots int }

// build lays the grid out, and starts it.
func (g *grid) build(s shape) {
	local := localgrid.DefaultShape()
	local.Regions, local.Stores, local.Pilots, local.Destinations = s.regions, s.stores, s.pilots, []string{"tape=" + g.path("tape")}
	spec := local.Spec(g.dir)
	for i := 3; i < s.matchmakers; i++ {
		spec.Nodes = append(spec.Nodes, localgrid.Node{Name: fmt.Sprint("matchmaker-", i), Role: "matchmaker"})
	}
	for i := 1; i < s.origins; i++ {
		spec.Nodes = append(spec.Nodes, localgrid.Node{Name: fmt.Sprint("origin-", i), Role: "origin"})
	}
	spec.Layout.Destinations[0].Durable = true
	spec.Layout.Settings.ArchiveAfterS = []float64{0, 1, 20}[g.seed%3]
	g.layout, g.slots, g.named["desk"] = spec.Layout, s.slots, new(machine)
	ip := netip.MustParseAddr("127.72.0.1") // so that a dial which misses the seam stays on this machine
	g.net = simnet.New(g.seed, g.route)
	g.desk = g.net.Boot("desk", ip)
	for i := range spec.Nodes {
		n := &spec.Nodes[i]
		ip = ip.Next()
		n.Address = netip.AddrPortFrom(ip, 7440).String()
		m := &machine{Node: *n, ip: ip, dir: filepath.Join(g.dir, "nodes", n.Name)}
		m.in, m.out = nearLink(), nearLink()
		if g.machines, g.named[n.Name] = append(g.machines, m), m; n.Region != "" {
			g.regions[n.Region] = &links{farLink(), farLink()}
		}
	}
	check(errors.Join(os.Mkdir(g.path("archive"), 0o700), os.Mkdir(g.path("tape"), 0o700)))
	g.config = must(localgrid.Prepare(g.dir, spec)).Config
	g.admin = g.client(g.config.Token)
	for _, m := range g.machines {
		g.start(m)
	}
	g.eventually(3*lease, "the grid starts", func() error {
		state, err := g.check()
		if up := len(state.GetNodes()); err == nil && up < len(g.machines)-len(g.all("pilot")) {
			return fmt.Errorf("%d servers have joined", up)
		}
		return err
	})
}

func nearLink() simnet.Link { return simnet.Link{Delay: 200 * time.Microsecond} }

// farLink carries 100 Mb/s, and is 150 ms from the centre and back.
func farLink() simnet.Link {
	return simnet.Link{Rate: 12.5e6, Delay: 75 * time.Millisecond, Queue: 150 * time.Millisecond}
}

func (g *grid) route(from, to string) []*simnet.Link {
	a, b := g.named[from], g.named[to]
	path := []*simnet.Link{&a.out}
	if a.Region != b.Region && a.Region != "" {
		path = append(path, &g.regions[a.Region].out)
	}
	if a.Region != b.Region && b.Region != "" {
		path = append(path, &g.regions[b.Region].in)
	}
	return append(path, &b.in)
}

func (g *grid) path(names ...string) string { return filepath.Join(g.dir, filepath.Join(names...)) }

func (g *grid) all(role string) []*machine {
	return slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m.Role != role })
}

// client makes one that waits out any fault.
func (g *grid) client(token string) *client.Client {
	dialer := must(dial.On(g.desk, g.invitation(g.machines[0]).GetCa(), ""))
	return client.Over(dialer, func() []string { return g.config.Matchmakers }).As(token).WithPatience(24 * time.Hour)
}

func (g *grid) tokenFile(m *machine) string {
	if m.Role == localgrid.Pilot {
		return "@" + localgrid.TokenPath(g.dir, api.Role_ROLE_SITE, m.Site)
	}
	return "@" + localgrid.TokenPath(g.dir, api.ParseRole(m.Role), m.Name)
}

func (g *grid) invitation(m *machine) *api.Invitation {
	return must(auth.ReadInvitation(g.tokenFile(m)))
}

// start boots a machine. No server may stop by itself, unless it is to start again as its command would.
func (g *grid) start(m *machine) {
	ctx, stop := context.WithCancel(context.Background())
	host, done := g.net.Boot(m.Name, m.ip), make(chan struct{})
	m.host, m.stop, m.done = host, stop, done
	run := func() error { return g.serve(ctx, m, host) }
	if m.Role == localgrid.Pilot {
		p := must(pilot.New(pilot.Config{
			Invitation: g.invitation(m), TokenFile: g.tokenFile(m)[1:], Network: host, StandIn: g.newRunner, Dir: m.dir, Name: m.Name, Host: m.Name, Notice: notice, AnyUser: true, Unguarded: true, Unbarred: true,
			Lend: &api.Resources{Cores: uint32(g.slots), MemoryBytes: int64(g.slots) << 35, DiskBytes: int64(g.slots) << 34},
		}))
		m.lent, run = p, func() error { defer p.Close(); return p.Run(ctx) }
	}
	go func() {
		defer close(done)
		err := run()
		for ; (errors.Is(err, node.ErrChanged) || errors.Is(err, errExec)) && ctx.Err() == nil; err = run() {
			g.see("own restarts")
			g.note("%s starts again: %v", m.Name, err)
			host.CloseAll()
		}
		if ctx.Err() == nil && (err != nil || m.Role != localgrid.Pilot) {
			g.failf("%s has stopped by itself: %v", m.Name, err)
		}
	}()
}

var errExec = errors.New("it has replaced its process")

// serve does what the role's command does.
func (g *grid) serve(ctx context.Context, m *machine, host *simnet.Host) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 2)
	o := node.Options{Dir: m.dir, Join: g.tokenFile(m), Listen: m.Address, Network: host, Log: slog.Default(), StartAgain: func() error {
		ended <- errExec
		select {}
	}}
	if m.Role == "cache" {
		o.Capacity, o.Copies = cacheSize, cache.Copies()
	}
	n, err := node.Start(ctx, api.ParseRole(m.Role), o)
	if err != nil {
		return err
	}
	go func() { ended <- g.play(ctx, n) }()
	if err = <-ended; errors.Is(err, errExec) || m.Role == "matchmaker" && replica.Curable(err) { // or it was killed just before that
		// Its database stays open, and goes by the number of the folder's descriptor. That must lead nowhere from now on.
		nowhere := must(os.Open(os.DevNull))
		check(errors.Join(unix.Dup3(int(nowhere.Fd()), must(strconv.Atoi(filepath.Base(n.Folder.Via(n.Dir)))), 0), nowhere.Close()))
		g.mu.Lock()
		g.abandoned, n.Folder = append(g.abandoned, n.Folder), nil
		g.mu.Unlock()
	}
	n.Close()
	return err
}

func (g *grid) play(ctx context.Context, n *node.Node) error {
	switch n.Role {
	case api.Role_ROLE_MATCHMAKER:
		return matchmaker.RunWith(ctx, n, func() pebble.CompactionScheduler {
			return pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
		})
	case api.Role_ROLE_RELAY:
		return relay.Serve(ctx, n)
	case api.Role_ROLE_STORE:
		return store.Run(ctx, n, store.Config{})
	case api.Role_ROLE_ORIGIN:
		return origin.Run(ctx, n, origin.Config{Archive: must(archive.Open(archive.Config{Location: g.path("archive")})), Folder: g.path("archive"), HashAhead: true})
	}
	c, err := cache.New(n, cache.Config{Capacity: cacheSize})
	if err != nil {
		return err
	}
	saves, err := c.KeepSaves()
	if err != nil {
		return err
	}
	return c.Serve(ctx, saves.Run)
}

// settled calls do while every other goroutine waits.
func (g *grid) settled(do func()) {
	g.settling.Lock()
	defer g.settling.Unlock()
	synctest.Wait()
	do()
}

// end waits for a node's goroutines, which cannot be killed. If an image is given, what they wrote on their way out is undone.
func (g *grid) end(m *machine, image simdisk.Image) {
	m.stop()
	select {
	case <-m.done:
	case <-time.After(10 * lease):
		g.failf("%s does not stop", m.Name)
	}
	if m.host.Kill(); image != nil {
		g.settled(func() { check(image.Put(m.dir)) })
	}
}

// kill is SIGKILL, for some nodes at once.
func (g *grid) kill(machines ...*machine) {
	images := map[*machine]simdisk.Image{}
	g.settled(func() {
		for _, m := range machines {
			if m.Role != localgrid.Pilot { // whose files are never used again
				images[m] = must(simdisk.Take(m.dir))
			}
		}
		for _, m := range machines {
			m.host.Kill()
			m.stop()
		}
	})
	for _, m := range machines {
		g.end(m, images[m])
	}
}

// check is `tess grid --check`.
func (g *grid) check() (*api.GridState, error) {
	for req := (&api.GridRequest{Check: true, Deep: true, Ticket: time.Now().String()}); ; {
		state, err := g.admin.WithPatience(lease/4).Overview.Grid(context.Background(), req)
		if err == nil && state.GetReading() {
			continue
		} else if len(state.GetProblems()) > 0 {
			err = fmt.Errorf("the check says %q", state.GetProblems())
		}
		return state, err
	}
}

func (g *grid) eventually(limit time.Duration, what string, try func() error) {
	said := ""
	for by := time.Now().Add(limit); ; time.Sleep(2 * time.Second) {
		err := try()
		if err == nil {
			return
		} else if time.Now().After(by) {
			g.failf("%v have not been enough until %s: %v", limit, what, err)
		} else if err.Error() != said {
			said = cmp.Or(err.Error(), said)
			g.note("waiting until %s: %v", what, err)
		}
	}
}
