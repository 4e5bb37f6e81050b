package virtual

import (
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/control/schedule"
)

// With Options.Factories each cloud site has a factory, and they share one budget: the cloud machines that the scenario has up.
// A machine keeps its size, its speed and its own events wherever it starts, so the grid never has more than the bound counts on.
// Those with GPUs stay where they are.

const (
	cycleLeases = 0.5 // a factory's default cycle
	idleLeases  = 2   // after which its pilots leave if they have no work
	bootLeases  = 2   // that a machine then takes to start again. The scenario's own returns include that.
	siteLimit   = 2   // times the cores that the scenario gives a site
)

type clouds struct {
	*world
	sites    []*cloud
	machines []*machine
	of       map[*pilot]*machine
}

// A cloud is a site with a factory.
type cloud struct {
	scenario.Site
	limit       int // cores
	down        bool
	silentUntil float64
}

// A machine is a cloud's pilot.
type machine struct {
	*pilot
	allowed bool // the scenario has it up
	started bool // it runs, is cut off, or boots
	starts  int
	// When the scenario last brought it up, and when it was last seen at work.
	allowedAt, busyAt float64
}

// newClouds returns nil unless the run has factories.
func newClouds(w *world) *clouds {
	if !w.Factories {
		return nil
	}
	c := &clouds{world: w, of: map[*pilot]*machine{}}
	for _, s := range w.Sites {
		site := &cloud{Site: s}
		for _, listed := range w.Pilots {
			if p := w.pilots[listed.Name]; s.Kind == scenario.Cloud && p.Site == s.Name && p.GPUs == 0 {
				c.of[p] = &machine{pilot: p}
				site.limit, c.machines = site.limit+siteLimit*p.Slots, append(c.machines, c.of[p])
			}
		}
		if site.limit > 0 {
			c.sites = append(c.sites, site)
		}
	}
	w.after(cycleLeases*w.lease, c.cycle)
	return c
}

// steer takes a move's starts of cloud machines for the factories. It returns the rest of the move, which also hits the machines that have come to its target.
func (c *clouds) steer(m scenario.Move) scenario.Move {
	if c == nil {
		return m
	}
	hits := func(site, region string) bool {
		return m.Kind == scenario.KindSite && m.Target == site || m.Kind == scenario.KindRegion && m.Target == region
	}
	joins := m.Action == scenario.Join
	m.Nodes = slices.DeleteFunc(slices.Clone(m.Nodes), func(name string) bool {
		p := c.of[c.pilots[name]]
		switch {
		case p == nil:
		case joins && m.TimeS == 0:
			p.allowed, p.started = true, true
		case joins:
			p.allowed, p.allowedAt = true, c.now
			return true
		case m.Stops():
			p.allowed, p.started = false, false
			p.epoch++ // or it would come back at the end of a silence
		case m.Action == scenario.Partition && m.Kind != scenario.KindPilot: // the bound counts a machine that is cut off
			return true
		}
		return false
	})
	if m.Kind != scenario.KindSite && m.Kind != scenario.KindRegion {
		return m
	}
	for _, s := range c.sites {
		if hits(s.Name, s.Region) && (joins || m.Stops()) {
			s.down = !joins
		} else if hits(s.Name, s.Region) && silences(m.Event) {
			s.silentUntil = max(s.silentUntil, c.now+m.DurationS)
		}
	}
	for _, p := range c.machines {
		if p.started && !joins && hits(p.Site, p.region.name) && !slices.Contains(m.Nodes, p.Name) {
			m.Nodes, p.started = append(m.Nodes, p.Name), !m.Stops()
		}
	}
	return m
}

// cycle lets idle machines go, and starts those that the budget allows where the scheduler would have them.
func (c *clouds) cycle() {
	c.after(cycleLeases*c.lease, c.cycle)
	var spare []*machine
	held, coming := map[string]int{}, map[string]int{}
	for _, p := range c.machines {
		if p.id == 0 || p.frozen || len(p.attempts)+len(p.uploads) > 0 {
			p.busyAt = c.now
		} else if c.now-p.busyAt >= idleLeases*c.lease {
			gone := c.stop(p.pilot, false)
			c.sched.RemovePilot(gone.id)
			delete(c.living, gone.id)
			p.started, p.running = false, false
		}
		switch {
		case p.started && p.id == 0:
			coming[p.Site] += p.Slots
			fallthrough
		case p.started:
			held[p.Site] += p.Slots
		case p.allowed && p.id == 0 && p.cuts == 0:
			spare = append(spare, p)
		}
	}
	if len(spare) > 0 && c.elections == 0 {
		c.spend(spare, held, coming)
	}
}

// spend makes each factory's offer. Machines differ in size, which one factory's do not, so each is a budget of its own.
func (c *clouds) spend(spare []*machine, held, coming map[string]int) {
	widest := slices.MaxFunc(spare, func(a, b *machine) int { return a.Slots - b.Slots })
	wanted := make([]int, len(c.sites)) // cores
	for i, s := range c.sites {
		m := schedule.Machine{Region: s.Region, Site: s.Name, Reclaimable: true, Resources: widest.machine().Resources}
		lendable := min((s.limit-held[s.Name]+coming[s.Name]+m.Cores-1)/m.Cores, len(spare)+coming[s.Name]/m.Cores)
		if s.down || c.now < s.silentUntil || len(c.byName[s.Region].up) == 0 {
			lendable = 0
		}
		c.sched.SetSupply(s.Name, m, lendable)
		wanted[i] = c.sched.Wanted(s.Name, m, math.MaxFloat64)*m.Cores - coming[s.Name]
		c.sched.SetSupply(s.Name, m, min(lendable, 1))
	}
	for _, p := range spare {
		bids := make([]schedule.Bid, len(c.sites))
		for i, s := range c.sites {
			bids[i] = schedule.Bid{Region: s.Region, Site: s.Name, Cores: p.Slots, Coming: coming[s.Name] / p.Slots}
			if wanted[i] > 0 && held[s.Name]+p.Slots <= s.limit {
				bids[i].Pilots = 1
			}
		}
		if i := slices.Index(c.sched.Divide(schedule.Budget{Cores: float64(p.Slots), PerHour: math.Inf(1)}, bids), 1); i >= 0 {
			s := c.sites[i]
			wanted[i], held[s.Name], coming[s.Name] = wanted[i]-p.Slots, held[s.Name]+p.Slots, coming[s.Name]+p.Slots
			c.start(p, s)
		}
	}
}

func (c *clouds) start(p *machine, s *cloud) {
	boot := bootLeases * c.lease
	if c.now-p.allowedAt <= cycleLeases*c.lease+c.step {
		boot = 0
	}
	p.Site, p.region, p.site, p.started = s.Name, c.byName[s.Region], c.world.sites[s.Name], true
	p.starts++
	starts := p.starts
	c.after(boot, func() {
		if p.started && p.starts == starts && p.id == 0 {
			if p.running = true; p.cuts == 0 {
				c.join(p.pilot)
			}
		}
	})
}
