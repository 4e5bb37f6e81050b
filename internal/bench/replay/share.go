package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/bench/users"
	"example.org/tess/internal/bench/witness"
	"example.org/tess/internal/localgrid"
)

const (
	// lingering is how long after the limit a machine keeps its servers for the users' last look.
	lingering      = 10 * time.Minute
	shareLookAhead = 300 * time.Millisecond
)

// A Share is one machine's part in a replay on many.
type Share struct {
	Plan    string // the folder that Spread made
	Machine string
	Zero    time.Time
}

// loadTime is how long before time 0 the first jobs are submitted. No proxy holds
// the links still here, so it is short, and what crosses them in it is counted.
func loadTime(s *scenario.Scenario) time.Duration {
	return time.Second + time.Duration(len(s.Jobs))*30*time.Microsecond
}

// RunShare runs one machine's processes and events. The users' machine returns
// when it has collected the results; the others when ctx ends, or well after the limit.
//
// The machine's disks stay in o.Work, so a share that lost its power can be run
// again: it starts what should be up by now. Each run writes a history of its own.
func RunShare(ctx context.Context, s *scenario.Scenario, share Share, o Options) (err error) {
	var p plan
	if err := scenario.ReadJSON(filepath.Join(share.Plan, planFile), &p); err != nil {
		return err
	} else if p.Version != planVersion {
		return fmt.Errorf("the plan has version %d, and this tessbench reads version %d", p.Version, planVersion)
	}
	work, err := filepath.Abs(filepath.Join(cmp.Or(o.Work, os.TempDir()), p.Socket[1:]+"-"+share.Machine))
	if err != nil {
		return err
	}
	m, err := newMachine(s, o, work, fmt.Sprintf("history-%s-%d.jsonl", share.Machine, time.Now().Unix()))
	if err != nil {
		return err
	}
	m.name, m.lookAhead, m.crashed = share.Machine, shareLookAhead, func(error) {}
	m.log.SetZero(share.Zero)
	loading := share.Zero.Add(-loadTime(s))
	defer func() { err = errors.Join(err, m.close(loading)) }()

	self, err := os.Executable() // jobs name it, so it must lie at one path on all machines
	if err != nil {
		return err
	}
	program, err := o.program(ctx, self)
	if err != nil {
		return err
	}
	m.nodes = nodes(s, m.work, m.out, self)
	m.adopt(func(n node) bool { return p.Machines[n.Name] == share.Machine })
	if _, err := os.Stat(m.work.grid()); err != nil {
		if err := copyDisk(workDir(filepath.Clean(share.Plan)).grid(), m.work.grid()); err != nil {
			return err
		}
		syscall.Sync() // so that the copy is there after a power cut
	}
	if err := m.serveArchives(ctx); err != nil {
		return err
	}
	spec := p.spec(s, m.nodes, program)
	if err := m.gatePilots(ctx, spec.Nodes); err != nil {
		return err
	}
	if err := m.open(ctx, spec, p.Socket); err != nil {
		return err
	}
	if p.Users == share.Machine {
		return m.leadShare(ctx, &p, self, share.Zero)
	} else if m.witness != nil {
		m.witness.ClaimAt(ctx, "http://"+net.JoinHostPort(p.Users, strconv.Itoa(registerPort))+p.registerPath())
	}
	if time.Now().After(share.Zero) {
		err = m.catchUp(ctx, share.Zero)
	} else {
		err = m.setUpShare(ctx, share.Zero, func(context.Context) error { return nil })
	}
	if err == nil {
		err = flow.Sleep(ctx, time.Until(share.Zero))
	}
	if err == nil {
		m.night(ctx, share.Zero, func() { _ = flow.Sleep(ctx, time.Until(share.Zero)+scenario.Seconds(s.LimitS)+lingering) })
	}
	return err
}

func cutsPilots(move scenario.Move) bool {
	return move.Action == scenario.Partition && (move.Kind == scenario.KindPilot || move.Kind == scenario.KindSite)
}

// gatePilots has the pilots that will be cut off, or whose site's link has a rate, call through a proxy on their machine.
// Nobody calls a pilot, so that is all their traffic. A site on several machines has its rate divided by their slots.
func (m *machine) gatePilots(ctx context.Context, nodes []localgrid.Node) (err error) {
	all, here := map[string]float64{}, map[string]float64{}
	for _, p := range m.scenario.Pilots {
		if all[p.Site] += float64(p.Slots); m.processes[p.Name] != nil {
			here[p.Site] += float64(p.Slots)
		}
	}
	var sites scenario.Topology
	limited := map[string]bool{}
	for _, s := range m.scenario.Sites {
		limited[s.Name] = s.LinkBytesPerS > 0
		sites.Sites = append(sites.Sites, scenario.Site{Name: s.Name, LinkBytesPerS: s.LinkBytesPerS * here[s.Name] / max(all[s.Name], 1)})
	}
	m.gate = shaper.New(&sites)
	m.gate.Coarse = true
	if m.proxy, err = shaper.Listen(context.WithoutCancel(ctx), m.gate); err != nil {
		return err
	}
	cut := map[string]bool{}
	for _, move := range m.moves {
		for _, name := range move.Nodes {
			cut[name] = cut[name] || cutsPilots(move)
		}
	}
	for i, n := range nodes {
		host := m.nodes[i].Host
		host.Region = "" // which is the real network's business
		m.gate.Attach(host, n.Address)
		if cut[n.Name] || host.Kind == scenario.KindPilot && limited[n.Site] {
			nodes[i].Proxy = m.proxy.URL(n.Name)
		}
	}
	return nil
}

// setUpShare does what must be done before the jobs are loaded. register runs once the grid is up.
func (m *machine) setUpShare(ctx context.Context, zero time.Time, register func(context.Context) error) error {
	ctx, cancel := context.WithDeadline(ctx, zero.Add(-loadTime(m.scenario)))
	defer cancel()
	err := m.startServers(ctx)
	if err == nil {
		err = register(ctx)
	}
	if err == nil && m.hosts(scenario.KindCache) {
		m.awaitDatasets(ctx)
		err = m.warm(ctx)
	}
	if err != nil {
		return fmt.Errorf("this machine was not ready in time; allow longer before the start: %w", err)
	}
	m.say("ready, %.0f s before time 0", time.Until(zero).Seconds())
	<-ctx.Done() // another machine may be warming this one's caches
	return errors.Join(m.all(m.offline, (*process).kill), m.snapshot())
}

func (m *machine) awaitDatasets(ctx context.Context) {
	names := map[scenario.Label]bool{}
	for _, f := range m.scenario.Files {
		names[f.Dataset] = true
	}
	for {
		list, _ := m.admin.Datasets.ListDatasets(ctx, new(api.ListDatasetsRequest))
		if len(list.GetDatasets()) >= len(names) || flow.Sleep(ctx, pollEvery) != nil {
			return
		}
	}
}

// catchUp starts the processes that past events would have left running, and drops those events.
func (m *machine) catchUp(ctx context.Context, zero time.Time) error {
	up := map[string]bool{}
	for _, n := range m.nodes {
		up[n.Name] = !isPilot(n) && !m.offline(n)
	}
	now := time.Since(zero).Seconds()
	m.moves = slices.DeleteFunc(m.moves, func(move scenario.Move) bool {
		for _, name := range move.Nodes {
			if move.TimeS < now && (move.Stops() || move.Action == scenario.Join) {
				up[name] = !move.Stops()
			}
		}
		return move.TimeS < now
	})
	if err := m.writeArchives(ctx); err != nil {
		return err
	}
	return m.all(func(n node) bool { return up[n.Name] }, func(p *process) error {
		if isPilot(p.node) {
			return errors.Join(m.discard(p.dir()), p.start())
		}
		return p.start()
	})
}

func (m *machine) serveRegister(ctx context.Context, p *plan) (*http.Server, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", ":"+strconv.Itoa(registerPort))
	if err != nil {
		return nil, fmt.Errorf("serve the register of crashes: %w", err)
	}
	register, mux := new(witness.Register), http.NewServeMux()
	if m.witness != nil {
		register = &m.witness.Register
	}
	mux.Handle("POST "+p.registerPath(), register)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

// leadShare is the share of the machine that plays the users.
func (m *machine) leadShare(ctx context.Context, p *plan, self string, zero time.Time) error {
	register, err := m.serveRegister(ctx, p)
	if err != nil {
		return err
	}
	defer register.Close()
	var u *users.Users
	err = m.setUpShare(ctx, zero, func(ctx context.Context) (err error) {
		if u, err = users.New(ctx, m.scenario, m.admin, m.log, self, p.Socket); err != nil {
			return err
		}
		if m.destinations, err = u.DeliverTo(m.work.path("destination"), m.centralStores(), false); err != nil {
			return err
		}
		return errors.Join(u.Register(ctx), u.AddSoftware(ctx, m.work.path("software")))
	})
	if err != nil {
		return err
	}
	if err := errors.Join(m.applyCaps(ctx, p.Policy, 0), u.Load(ctx, time.Until(zero)), flow.Sleep(ctx, time.Until(zero))); err != nil {
		return err
	}
	m.night(ctx, zero, func() { m.drive(ctx, u, zero, p.Policy) })
	// Pauses on other machines end at their own times.
	back := 0.0
	for _, move := range m.moves {
		if move.TimeS < time.Since(zero).Seconds() {
			back = max(back, move.TimeS+move.DurationS)
		}
	}
	_ = flow.Sleep(ctx, max(0, time.Until(zero.Add(scenario.Seconds(back))))+scenario.Seconds(3*m.scenario.LeaseS()))
	m.say("collecting results")
	return errors.Join(u.Collect(ctx, filepath.Join(m.out, "results")), ctx.Err())
}
