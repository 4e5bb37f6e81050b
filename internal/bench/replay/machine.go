package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/bench/users"
	"example.org/tess/internal/bench/watch"
	"example.org/tess/internal/bench/witness"
	"example.org/tess/internal/localgrid"
)

// A machine runs some or all of a scenario's processes, and records what it sees.
type machine struct {
	destinations []*api.Destination

	name      string
	scenario  *scenario.Scenario
	files     *scenario.Archive
	moves     []scenario.Move
	nodes     []node // of all machines
	processes map[string]*process
	pools     []*pool
	work      workDir
	out       string
	progress  io.Writer

	grid    *localgrid.Grid
	admin   *client.Client
	log     *history.Writer
	witness *witness.Witness
	crashed func(error) // told of a process that ended by itself

	archives map[string]*shaper.Archive // by origin, if they have limits

	network *shaper.Network // nil when the network is a real one
	// gate then stands in for it, for pilots that are cut off one by one, and for sites' links. It does not delay.
	gate  *shaper.Network
	proxy *shaper.Proxy // of either
	// lookAhead is how early an event's target is resolved, so that all machines see the same leader.
	lookAhead time.Duration

	background sync.WaitGroup
}

func (m *machine) say(format string, args ...any) {
	fmt.Fprintf(m.progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// adopt makes the nodes that here accepts this machine's own.
func (m *machine) adopt(here func(node) bool) {
	m.processes = map[string]*process{}
	for _, n := range m.nodes {
		if here(n) {
			p := &process{node: n, m: m, lane: make(chan func(), 64)}
			m.processes[n.Name] = p
			go func() {
				for f := range p.lane {
					f()
				}
			}()
		}
	}
}

func (m *machine) hosts(kind string) bool {
	return slices.ContainsFunc(m.nodes, func(n node) bool { return n.Kind == kind && m.processes[n.Name] != nil })
}

// centralStores names those on this machine. Only they may deliver to a folder here, since a write to it crosses no link.
func (m *machine) centralStores() (names []string) {
	for i := range scenario.Stores {
		if m.processes[scenario.StoreName(i)] != nil {
			names = append(names, scenario.StoreName(i))
		}
	}
	return names
}

// all runs f on each of this machine's processes that pick accepts, at once.
func (m *machine) all(pick func(node) bool, f func(*process) error) error {
	var group errgroup.Group
	for _, p := range m.processes {
		if pick(p.node) {
			group.Go(func() error { return p.do(func() error { return f(p) }) })
		}
	}
	return group.Wait()
}

func isPilot(n node) bool { return n.Kind == scenario.KindPilot }

// client returns an admin's client that calls from a region, or with "" from beside the control.
func (m *machine) client(region string) (*client.Client, error) {
	config := m.grid.Config
	if m.network != nil {
		host := shaper.Host{Name: "users@" + region, Region: region}
		m.network.Attach(host, "")
		config.Proxy = m.proxy.URL(host.Name)
	}
	return client.New(config)
}

// warmFiles lists this machine's part of those that a region holds at time 0: as large a part as it has of the region's caches.
func (m *machine) warmFiles(region scenario.Region) (files []*scenario.File) {
	index, turn := m.scenario.FileIndex(), 0
	for _, w := range m.scenario.Warm {
		if w.Region != region.Name {
			continue
		}
		if turn++; m.processes[region.CacheNodes[turn%len(region.CacheNodes)].Name] != nil {
			files = append(files, &m.scenario.Files[index[w.File]])
		}
	}
	return files
}

// offline reports whether a server's region is offline at the start.
func (m *machine) offline(n node) bool {
	return slices.ContainsFunc(m.scenario.Regions, func(r scenario.Region) bool { return r.Name == n.Region && !r.OnlineAtStart })
}

// early reports whether the node runs before time 0. An offline region's caches do only to be warmed.
func (m *machine) early(n node) bool {
	return !isPilot(n) && (!m.offline(n) || slices.ContainsFunc(m.scenario.Warm, func(w scenario.Warm) bool { return w.Region == n.Region }))
}

// pollEvery is how often a machine asks whether the grid is ready. Each answer lists every server or dataset, and a hundred machines ask.
const pollEvery = time.Second

// startServers starts this machine's servers, and waits until the grid has heard from every machine's.
func (m *machine) startServers(ctx context.Context) error {
	if err := m.writeArchives(ctx); err != nil {
		return err
	}
	if err := m.all(m.early, func(p *process) error { return p.start() }); err != nil {
		return err
	}
	if !slices.ContainsFunc(m.nodes, func(n node) bool { return m.processes[n.Name] != nil && !isPilot(n) }) && len(m.processes) > 0 {
		return nil // a thousand machines of pilots need not all ask
	}
	for {
		state, err := m.admin.Overview.Grid(ctx, new(api.GridRequest))
		var missing []string
		for _, n := range m.nodes {
			if m.early(n) && !slices.ContainsFunc(state.GetNodes(), func(s *api.NodeState) bool { return s.Node.GetName() == n.Name && s.Up }) {
				missing = append(missing, n.Name)
			}
		}
		if len(missing) == 0 {
			return nil
		}
		if flow.Sleep(ctx, pollEvery) != nil {
			return errors.Join(fmt.Errorf("no word from %v", missing[:min(len(missing), 8)]), err)
		}
	}
}

// eachRegion runs f at once for the regions that have a cache on this machine, with a client inside each.
func (m *machine) eachRegion(f func(region scenario.Region, inside *client.Client) error) error {
	var group errgroup.Group
	for _, r := range m.scenario.Regions {
		if slices.ContainsFunc(r.CacheNodes, func(c scenario.CacheNode) bool { return m.processes[c.Name] != nil }) {
			group.Go(func() error {
				inside, err := m.client(r.Name)
				if err != nil {
					return err
				}
				defer inside.Close()
				return f(r, inside)
			})
		}
	}
	return group.Wait()
}

func (m *machine) warm(ctx context.Context) error {
	return m.eachRegion(func(region scenario.Region, inside *client.Client) error {
		return users.Read(ctx, inside, m.log, region.Name, m.warmFiles(region))
	})
}

// probe reads warm files again through the caches whose disks were tampered with.
func (m *machine) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	_ = m.eachRegion(func(region scenario.Region, inside *client.Client) error {
		if slices.ContainsFunc(m.moves, func(move scenario.Move) bool {
			return (move.Action == scenario.Corrupt || move.Action == scenario.Rollback) && slices.ContainsFunc(m.nodes, func(n node) bool {
				return n.Kind == scenario.KindCache && n.Region == region.Name && slices.Contains(move.Nodes, n.Name)
			})
		}) {
			_ = users.Read(ctx, inside, m.log, region.Name, m.warmFiles(region)) // P3 lets a read fail
		}
		return nil
	})
}

// night plays the events and watches the machine from time 0 until work returns.
func (m *machine) night(ctx context.Context, zero time.Time, work func()) {
	ctx, end := context.WithCancel(ctx)
	m.limitArchives(true)
	defer m.limitArchives(false)
	if m.gate != nil {
		m.gate.Start()
	}
	var watchers sync.WaitGroup
	watchers.Go(func() { watch.Links(ctx, m.log, m.network) })
	watchers.Go(func() { watch.Load(ctx, m.log, m.name) })
	watchers.Go(func() { m.watchDisks(ctx) })
	watchers.Go(func() { m.runFactories(ctx) })
	watchers.Go(func() { m.play(ctx, zero) })
	work()
	end()
	watchers.Wait()
}

// settle gives attempts that were paused or cut off the time to finish and try to commit.
func (m *machine) settle(ctx context.Context) {
	lease := scenario.Seconds(m.scenario.LeaseS())
	for deadline := time.Now().Add(10 * lease); m.witness != nil && m.witness.Running() > 0 && time.Now().Before(deadline) && ctx.Err() == nil; {
		time.Sleep(lease / 20)
	}
	_ = flow.Sleep(ctx, lease)
}

// close ends every process, completes the history and keeps the logs.
func (m *machine) close(warmed time.Time) error {
	var errs []error
	if m.grid != nil {
		errs = append(errs, m.all(isPilot, (*process).kill), m.all(func(node) bool { return true }, (*process).kill))
		logs := filepath.Join(m.out, "logs")
		errs = append(errs, os.MkdirAll(logs, 0o755))
		for name := range m.processes {
			if info, err := os.Stat(m.grid.LogPath(name)); err == nil && info.Size() > 0 {
				errs = append(errs, copyFile(m.grid.LogPath(name), filepath.Join(logs, name+".log")))
			}
		}
	}
	for _, p := range m.processes {
		close(p.lane)
	}
	if m.witness != nil {
		errs = append(errs, m.witness.Close(10*time.Second))
	}
	if m.admin != nil {
		m.admin.Close()
	}
	if m.proxy != nil {
		errs = append(errs, m.proxy.Close())
	}
	errs = append(errs, m.closeArchives())
	if !warmed.IsZero() {
		errs = append(errs, m.copyAccessLogs(warmed))
	}
	m.background.Wait()
	return errors.Join(append(errs, m.log.Close())...)
}
