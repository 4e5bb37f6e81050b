package replay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/site/factory"
	"example.org/tess/internal/site/factory/backend"
)

// A pool is the back end of one real factory: a site's machines of one shape.
// A join puts a machine on offer, and a reclaim or kill takes it back.
type pool struct {
	m       *machine
	factory *factory.Factory
	idle    time.Duration

	mu       sync.Mutex
	machines []*process
	offered  map[*process]bool
	lent     map[*process]string // to the pilot of that name
}

// makePools gives every pilot to a factory. They run in this process, each with its own name at the proxy.
func (m *machine) makePools(ctx context.Context) error {
	type key struct {
		site     string
		slots    int
		memoryMB int64
	}
	pools := map[key]*pool{}
	for _, p := range m.scenario.Pilots {
		k := key{p.Site, p.Slots, p.MemoryMB}
		if pools[k] == nil {
			pools[k] = &pool{m: m, offered: map[*process]bool{}, lent: map[*process]string{}}
			if err := pools[k].configure(ctx, fmt.Sprint("f", len(pools)), p); err != nil {
				return err
			}
			m.pools = append(m.pools, pools[k])
		}
		m.processes[p.Name].pool, pools[k].machines = pools[k], append(pools[k].machines, m.processes[p.Name])
	}
	return nil
}

// configure gives pilots the least idle time that a factory allows, which to scale is still no less than production's.
func (l *pool) configure(ctx context.Context, name string, like scenario.Pilot) error {
	m := l.m
	site := m.scenario.Sites[slices.IndexFunc(m.scenario.Sites, func(s scenario.Site) bool { return s.Name == like.Site })]
	m.network.Attach(shaper.Host{Name: "factory@" + name, Region: site.Region, Site: site.Name}, "")
	text, err := json.Marshal(map[string]any{ // which is YAML too
		"join": "@" + localgrid.TokenPath(m.work.grid(), api.Role_ROLE_SITE, site.Name), "name": name, "dir": name, "proxy": m.proxy.URL("factory@" + name),
		"backend": "local", "max_pilots": len(m.scenario.Pilots), "cycle": scenario.Seconds(m.scenario.FactoryCycleS()).String(),
		"timeout": scenario.Seconds(m.scenario.LeaseS()).String(),
		"pilot": map[string]any{"cores": like.Slots, "idle": scenario.Seconds(m.scenario.FactoryCycleS()).String(),
			"memory": fmt.Sprint(like.MemoryMB*scenario.MB, "B"), "reclaimable": site.Reclaimable()},
	})
	path := m.work.path("factories", name+".yaml")
	if err := errors.Join(err, os.MkdirAll(m.work.path("factories"), 0o755), os.WriteFile(path, text, 0o644)); err != nil {
		return err
	}
	cfg, err := factory.Load(path, nil)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewTextHandler(m.progress, &slog.HandlerOptions{Level: slog.LevelError}))
	if l.factory, err = factory.New(ctx, cfg, log); err == nil {
		l.idle = cfg.Pilot.Idle.Std()
		l.factory.Use(l)
	}
	return err
}

func (m *machine) runFactories(ctx context.Context) {
	var running sync.WaitGroup
	for _, l := range m.pools {
		running.Go(func() {
			if err := l.factory.Run(ctx); err != nil {
				m.say("a factory stopped: %v", err)
			}
		})
	}
	running.Wait()
}

// follow notes what a move does to a machine's offer. It runs in the machine's lane.
func (l *pool) follow(p *process, move scenario.Move) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if move.Action == scenario.Join || move.Stops() && !move.AfterNotice || move.Action == scenario.Reclaim {
		l.offered[p] = move.Action == scenario.Join
	}
}

// leftInOrder reports whether a pilot that ended by itself was idle, or gave up on a grid that it could not hear.
func (l *pool) leftInOrder(p *process, state *os.ProcessState) bool {
	if state.Success() || !state.Exited() {
		return state.Success()
	}
	said := string(logTail(l.m.grid.LogPath(p.Name)))
	return strings.Contains(said, "no word from the grid") || strings.Contains(said, "could not reach the grid")
}

// ended is told of every exit of a machine's pilot.
func (l *pool) ended(p *process) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.m.log.Add(history.Entry{Loan: &history.Loan{Pilot: l.lent[p], Machine: p.Name, Ended: true}})
	delete(l.lent, p)
}

// OnOffer implements factory.Lender.
func (l *pool) OnOffer() (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.machines {
		if l.offered[p] && l.lent[p] == "" {
			n++
		}
	}
	return n
}

// Start implements backend.Backend.
func (l *pool) Start(_ context.Context, name string) error {
	l.mu.Lock()
	i := slices.IndexFunc(l.machines, func(p *process) bool { return l.offered[p] && l.lent[p] == "" })
	if i < 0 {
		l.mu.Unlock()
		return errors.New("no machine is on offer")
	}
	p := l.machines[i]
	l.lent[p] = name
	l.mu.Unlock()
	return p.do(func() error {
		l.m.log.Add(history.Entry{Loan: &history.Loan{Pilot: name, Machine: p.Name}})
		l.mu.Lock()
		offered := l.offered[p]
		l.mu.Unlock()
		err := errors.New("the machine has just been taken back")
		if offered {
			err = p.start("--name", name, "--idle-exit", l.idle.String())
		}
		if err != nil {
			l.ended(p)
		}
		return err
	})
}

// List implements backend.Backend.
func (l *pool) List(context.Context) (pilots []backend.Pilot, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for p, name := range l.lent {
		pilots = append(pilots, backend.Pilot{Name: name, ID: p.Name, State: backend.Running})
	}
	return pilots, nil
}

// Stop implements backend.Backend.
func (l *pool) Stop(_ context.Context, pilot backend.Pilot) error {
	p := l.m.processes[pilot.ID]
	return p.do(func() error { p.notice(); return nil })
}

// Lag implements backend.Backend.
func (*pool) Lag() time.Duration { return 0 }

// Describe implements backend.Backend.
func (*pool) Describe(name string) string { return name }
