package control

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/node"
)

const cacheBytes = 500e12

type grid struct {
	*localgrid.Grid
	admin   *client.Client
	network *shaper.Network // carries the servers' connections, if a leader is to be cut off
	// realStores run as processes, which take the archived visits and the tombstones. They get no outputs.
	realStores bool
}

func regionName(i int) string   { return fmt.Sprint("r", i) }
func siteName(i int) string     { return regionName(i) + "-site" }
func cacheName(i int) string    { return regionName(i) + "-cache" }
func relayName(i, j int) string { return fmt.Sprint(regionName(i), "-relay-", j) }
func storeName(i int) string    { return fmt.Sprint("store-", i) }

// machineOf tells a server that its machine has so many cores. Each would otherwise
// take all of this one's for its garbage collections, and spin on them looking for work.
func machineOf(cores int) []string { return []string{fmt.Sprint("GOMAXPROCS=", cores)} }

func startGrid(ctx context.Context, o Options) (*grid, error) {
	limit := uint64(2*(o.Queued+o.Pilots) + 1e6)
	spec := localgrid.Spec{
		Program: o.Program,
		Layout:  &api.Layout{Settings: &api.Settings{Policy: o.Policy, LeaseS: o.Lease.Seconds(), MaxQueued: limit, MaxQueuedPerUser: limit}},
	}
	for i := range o.Matchmakers {
		spec.Nodes = append(spec.Nodes, localgrid.Node{Name: fmt.Sprint("matchmaker-", i), Role: "matchmaker", Env: machineOf(max(runtime.NumCPU()/2, 2))})
	}
	for i := range 2 {
		spec.Nodes = append(spec.Nodes, localgrid.Node{Name: storeName(i), Role: "store", Later: true})
	}
	for i := range o.Regions {
		region := regionName(i)
		spec.Layout.Regions = append(spec.Layout.Regions, &api.Region{Name: region})
		spec.Layout.Sites = append(spec.Layout.Sites, &api.Site{Name: siteName(i), Region: region})
		spec.Nodes = append(spec.Nodes, localgrid.Node{Name: cacheName(i), Role: "cache", Region: region, Later: true})
		for j := range o.Relays {
			spec.Nodes = append(spec.Nodes, localgrid.Node{Name: relayName(i, j), Role: "relay", Region: region, Env: machineOf(2)})
		}
	}
	network := shaper.New(new(scenario.Topology))
	if slices.Contains(o.Outages, cut) {
		proxy, err := shaper.Listen(ctx, network)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = proxy.Close() })
		for i, n := range spec.Nodes {
			spec.Nodes[i].Proxy = proxy.URL(n.Name)
		}
	}
	local, err := localgrid.Prepare(o.Dir, spec)
	if err != nil {
		return nil, err
	}
	g := &grid{Grid: local, network: network, realStores: o.Nights > 0}
	for _, p := range g.Processes() {
		network.Attach(shaper.Host{Name: p.Name}, p.Address)
	}
	if err = g.StartAll(ctx); err == nil {
		g.admin, err = client.New(g.Config)
	}
	if err != nil {
		_ = g.Stop() // the first error is the one to report
		return nil, err
	}
	return g, nil
}

// impersonate joins the grid as one of its servers, from this process.
func (g *grid) impersonate(ctx context.Context, background *errgroup.Group, role api.Role, name string, capacity int64) (*node.Node, error) {
	p := g.Process(name)
	n, err := node.Start(ctx, role, node.Options{
		Dir: p.Dir, Join: "@" + localgrid.TokenPath(g.Dir, role, name), Listen: p.Address, Capacity: capacity,
		Log: slog.New(slog.DiscardHandler),
	})
	if err == nil && role == api.Role_ROLE_STORE && g.realStores {
		n.Close() // its keys still sign
		return n, g.Start(name)
	}
	if err == nil {
		n.SetStatus(func() *api.NodeStatus { return &api.NodeStatus{Holdings: "made up", FreeBytes: 1 << 55} })
		if role == api.Role_ROLE_STORE { // it has no outputs, but syncs the log as any store does
			tail.Mount(n)
		}
		background.Go(func() error {
			defer n.Close()
			return n.Serve(ctx)
		})
	}
	return n, err
}

// holdings waits until so many stores have reported theirs.
func (g *grid) holdings(ctx context.Context, stores int) (map[string]string, error) {
	holdings := map[string]string{}
	for ; len(holdings) < stores; time.Sleep(50 * time.Millisecond) {
		state, err := g.admin.Overview.Grid(ctx, new(api.GridRequest))
		if err != nil {
			return nil, err
		}
		for _, n := range state.GetNodes() {
			if h := n.GetStatus().GetHoldings(); h != "" && n.GetNode().GetRole() == api.Role_ROLE_STORE {
				holdings[n.GetNode().GetName()] = h
			}
		}
	}
	return holdings, nil
}

func (g *grid) leader(ctx context.Context) (localgrid.Process, error) {
	state, err := g.admin.Overview.Grid(ctx, new(api.GridRequest))
	return g.Process(state.GetLeader()), err
}

// cpuUse is the processor time that each kind of process has used so far, in seconds.
type cpuUse struct{ leader, followers, relays, bench float64 }

func (g *grid) cpuSeconds(leader localgrid.Process) cpuUse {
	use := cpuUse{leader: proc.CPUSeconds(leader.PID), bench: proc.CPUSeconds(os.Getpid())}
	for _, p := range g.Processes() {
		if p.Role == "relay" {
			use.relays += proc.CPUSeconds(p.PID)
		} else if p.Role == leader.Role && p.Name != leader.Name {
			use.followers += proc.CPUSeconds(p.PID)
		}
	}
	return use
}

// stolenSeconds is the processor time for which a virtual machine's host has kept it waiting, or 0 if that is unknown.
func stolenSeconds() float64 {
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat()
	return stat.CPUTotal.Steal
}
