// Package shaper is a scenario's network on one machine. Every process reaches
// every other through one CONNECT proxy, under its own name, so the proxy knows
// both ends of each connection. It delays, limits, counts and cuts the bytes
// without being able to read them.
package shaper

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/bench/scenario"
)

// A Host is one end of a connection.
type Host struct {
	Name   string
	Kind   string // a scenario kind, or empty for a user
	Region string // empty at the central sites
	Site   string
}

// Counts are the bytes that have crossed a region's link, TLS included.
type Counts struct {
	In         int64 `json:"in"`
	Out        int64 `json:"out"`
	FromOrigin int64 `json:"from_origin"` // part of In
	Control    int64 `json:"control"`     // both ways; not part of In or Out, and not limited
}

type link struct {
	region                                       scenario.Region
	inBytes, outBytes, originBytes, controlBytes atomic.Int64
}

// A cut drops the traffic that crosses the edge of a set of hosts.
type cut struct {
	inside map[string]bool
	oneWay bool // only what leaves the set
}

// A card limits all the traffic of some hosts.
type card struct {
	hosts   []string
	in, out pacer
}

// conditions is immutable. changed is closed when newer ones replace it.
type conditions struct {
	unlimited bool
	frozen    bool
	cuts      []*cut
	cards     []*card
	changed   chan struct{}
}

// A Network holds the links of a topology, and the faults now in force.
type Network struct {
	// Coarse gives limited connections larger segments and windows, since they go on over a real network, where each packet costs CPU.
	Coarse bool

	topology *scenario.Topology
	links    map[string]*link
	limits   map[[2]string][]*pacer // by kind and name; of a link, the way in and the way out
	siteRTT  map[string]float64

	now atomic.Pointer[conditions]

	mu        sync.Mutex
	byName    map[string]Host
	byAddress map[string]Host
}

// New returns a network whose links have no rate limit until Start.
func New(t *scenario.Topology) *Network {
	n := &Network{
		topology: t, links: map[string]*link{}, limits: map[[2]string][]*pacer{}, siteRTT: map[string]float64{},
		byName: map[string]Host{}, byAddress: map[string]Host{},
	}
	limit := func(kind, name string, rate float64, ways int) {
		for i := 0; i < ways && rate > 0; i++ {
			n.limits[[2]string{kind, name}] = append(n.limits[[2]string{kind, name}], &pacer{rate: rate})
		}
	}
	for _, r := range t.Regions {
		n.links[r.Name] = &link{region: r}
		limit(scenario.KindRegion, r.Name, r.LinkBytesPerS, 2)
		for _, c := range r.CacheNodes {
			limit(scenario.KindCache, c.Name, c.ServeBytesPerS, 1)
		}
	}
	for i := range scenario.Stores {
		limit(scenario.KindStore, scenario.StoreName(i), t.StoreBytesPerS, 1)
	}
	for _, s := range t.RegionalStores {
		limit(scenario.KindStore, s.Name, t.StoreBytesPerS, 1)
	}
	for _, o := range t.Origins {
		limit(scenario.KindOrigin, o.Name, o.EgressBytesPerS, 1)
	}
	for _, s := range t.Sites {
		n.siteRTT[s.Name] = s.RTTToCacheMs
		limit(scenario.KindSite, s.Name, s.LinkBytesPerS, 2)
	}
	n.now.Store(&conditions{unlimited: true, changed: make(chan struct{})})
	return n
}

// Attach lets a host call out and, if it has an address, be called. The proxy
// connects to no other address.
func (n *Network) Attach(h Host, address string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.byName[h.Name] = h
	if address != "" {
		n.byAddress[address] = h
	}
}

func (n *Network) ends(name, address string) (from, to Host, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	from, known := n.byName[name]
	to, ok = n.byAddress[address]
	return from, to, ok && known
}

func (n *Network) change(edit func(*conditions)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.now.Load()
	next := *old
	next.cuts, next.cards, next.changed = slices.Clone(old.cuts), slices.Clone(old.cards), make(chan struct{})
	edit(&next)
	n.now.Store(&next)
	close(old.changed)
}

// Freeze stops file bytes from entering any region until Start.
func (n *Network) Freeze() { n.change(func(c *conditions) { c.frozen = true }) }

// Start puts the rate limits in force and begins to count.
func (n *Network) Start() { n.change(func(c *conditions) { c.frozen, c.unlimited = false, false }) }

// Lift removes the rate limits and stops the counts.
func (n *Network) Lift() { n.change(func(c *conditions) { c.unlimited = true }) }

// Throttle multiplies the rates of a region, site, origin, cache or store, if it has any.
func (n *Network) Throttle(kind, name string, factor float64) {
	for _, p := range n.limits[[2]string{kind, name}] {
		p.scale(factor)
	}
}

// Cut drops what the hosts send to all others and, unless oneWay, what they are
// sent. As with TCP over a dead link, nothing is reset: bytes wait, and arrive
// after heal if both ends still care.
func (n *Network) Cut(hosts []string, oneWay bool) (heal func()) {
	c := &cut{inside: map[string]bool{}, oneWay: oneWay}
	for _, h := range hosts {
		c.inside[h] = true
	}
	n.change(func(now *conditions) { now.cuts = append(now.cuts, c) })
	return func() {
		n.change(func(now *conditions) { now.cuts = slices.DeleteFunc(now.cuts, func(o *cut) bool { return o == c }) })
	}
}

// Slow holds what the hosts send, and what they are sent, to so many bytes a second.
func (n *Network) Slow(hosts []string, rate float64) (heal func()) {
	c := &card{hosts: hosts, in: pacer{rate: rate}, out: pacer{rate: rate}}
	n.change(func(now *conditions) { now.cards = append(now.cards, c) })
	return func() {
		n.change(func(now *conditions) { now.cards = slices.DeleteFunc(now.cards, func(o *card) bool { return o == c }) })
	}
}

// Counts returns each region's totals since Start.
func (n *Network) Counts() map[string]Counts {
	counts := make(map[string]Counts, len(n.links))
	for name, l := range n.links {
		counts[name] = Counts{In: l.inBytes.Load(), Out: l.outBytes.Load(), FromOrigin: l.originBytes.Load(), Control: l.controlBytes.Load()}
	}
	return counts
}

// A path is one direction of a connection.
type path struct {
	network  *Network
	from, to Host
	delay    time.Duration
	pacers   []*pacer
	counters []*atomic.Int64
}

func (n *Network) path(from, to Host) *path {
	p := &path{network: n, from: from, to: to, delay: scenario.Seconds(n.roundTripMs(from, to) / 2000)}
	isControl := func(h Host) bool { return h.Kind == scenario.KindControl || h.Kind == scenario.KindRelay }
	out, in, far := n.links[from.Region], n.links[to.Region], from.Region != to.Region
	if isControl(from) || isControl(to) {
		if far {
			p.counters = []*atomic.Int64{&cmp.Or(out, in).controlBytes}
		}
		return p
	}
	const wayIn, wayOut = 0, 1
	pass := func(does bool, kind, name string, way int) {
		if limits := n.limits[[2]string{kind, name}]; does && limits != nil {
			p.pacers = append(p.pacers, limits[way])
		}
	}
	pass(far, scenario.KindRegion, from.Region, wayOut)
	pass(far, scenario.KindRegion, to.Region, wayIn)
	pass(far && from.Kind == scenario.KindOrigin, from.Kind, from.Name, 0)
	pass(from.Kind == scenario.KindCache && (far || to.Kind == scenario.KindPilot), from.Kind, from.Name, 0)
	pass(to.Kind == scenario.KindPilot, scenario.KindSite, to.Site, wayIn)
	pass(from.Kind == scenario.KindPilot, scenario.KindSite, from.Site, wayOut)
	pass(to.Kind == scenario.KindStore, to.Kind, to.Name, 0)
	if far && out != nil {
		p.counters = append(p.counters, &out.outBytes)
	}
	if far && in != nil {
		p.counters = append(p.counters, &in.inBytes)
	}
	if far && from.Kind == scenario.KindOrigin {
		p.counters = append(p.counters, &in.originBytes)
	}
	return p
}

// roundTripMs places matchmakers, stores and users with the origin control_at.
// The format gives no round trip between central sites, so they have none.
func (n *Network) roundTripMs(a, b Host) float64 {
	if a.Region == "" {
		a, b = b, a
	}
	local := n.siteRTT[a.Site] + n.siteRTT[b.Site]
	switch {
	case a.Region == b.Region:
		return local
	case b.Region != "":
		return local + n.topology.RTTBetweenRegionsMs
	case b.Kind == scenario.KindOrigin:
		return local + n.links[a.Region].region.RTTMs[b.Name]
	default:
		return local + n.links[a.Region].region.RTTMs[n.topology.ControlAt]
	}
}

// links returns the path's pacers, and those of the slow hosts at its ends.
func (p *path) links() []*pacer {
	links := slices.Clip(p.pacers)
	for _, c := range p.network.now.Load().cards {
		if slices.Contains(c.hosts, p.from.Name) {
			links = append(links, &c.out)
		} else if slices.Contains(c.hosts, p.to.Name) {
			links = append(links, &c.in)
		}
	}
	return links
}

func (p *path) blocked(c *conditions) bool {
	if c.frozen && p.to.Region != "" && p.to.Kind != scenario.KindStore && len(p.pacers) > 0 {
		return true
	}
	return slices.ContainsFunc(c.cuts, func(c *cut) bool {
		from, to := c.inside[p.from.Name], c.inside[p.to.Name]
		return from && !to || to && !from && !c.oneWay
	})
}

// open waits until the path carries bytes. It returns nil if done is closed first.
func (p *path) open(done <-chan struct{}) *conditions {
	for {
		c := p.network.now.Load()
		if !p.blocked(c) {
			return c
		}
		select {
		case <-c.changed:
		case <-done:
			return nil
		}
	}
}
