package generate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// The heavy night at its full size, in real seconds and bytes.
const (
	heavySlots  = 500_000
	heavyJobS   = 35 * 60
	heavyNightS = 8.1 * hour
	hour        = 3600.0
	petabyte    = 1e15
	gigabit     = 125e6

	heavyFileBytes = 4e9
	heavyNamed     = 100 * petabyte // by jobs, as their inputs
	heavyWarm      = 12 * petabyte  // distinct
	heavyRead      = 40 * petabyte
	columnsShare   = 0.2 // of a file, on average over the jobs that read columns
)

// A scenario of length 1 has a 120th of those times and a 500th of those sizes.
const (
	heavyTimeScale = 120
	heavyDataScale = 500
)

// A mix is what sets the scenarios on the heavy grid apart.
type mix struct {
	whole   float64 // the share of the named bytes whose jobs read all of them
	cold    float64 // distinct bytes that are read, and that no region holds
	written float64 // over read; 0 leaves the topology's small output
	skims   float64 // the share of the read bytes whose jobs write nearly all of that
	deliver float64 // the share of the written bytes that must reach the centre
	// rough adds limits on caches and sites, uneven machines and files, a long tail of jobs, crashes, GPUs and faults.
	rough bool
	harsh bool // see harden
	real  bool // see real.go
	long  bool // see long.go
	// drawnAs names the scenario whose random draws it shares, so that the two can be compared seed by seed.
	drawnAs string
}

func mixes() map[string]mix {
	return map[string]mix{
		"columns":     {whole: 0.05, cold: 3 * petabyte},
		"skims":       {whole: 0.25, cold: 1 * petabyte, written: 0.1, skims: 0.35, deliver: 0.7},
		"heavy-night": {whole: 0.25, cold: 4 * petabyte, written: 0.02, skims: 0.1, deliver: 1, rough: true},
		"harsh-night": {whole: 0.25, cold: 4 * petabyte, written: 0.02, skims: 0.1, deliver: 1, rough: true, harsh: true},
		"real-night":  {whole: 0.25, cold: 4 * petabyte, written: 0.02, skims: 0.1, deliver: 1, rough: true, real: true, drawnAs: "heavy-night"},
		"long-jobs":   {whole: 0.25, cold: 4 * petabyte, written: 0.02, skims: 0.1, deliver: 1, rough: true, real: true, long: true},
	}
}

// heavy builds a scenario on the heavy night's grid.
type heavy struct {
	*builder
	mix
	second, byte float64 // what a real one is scaled to
	longestS     float64 // by when every job could have ended, had it started when it was submitted
	named        float64 // at full size
	large        int     // the first so many regions
	gpus         int
	appeal       map[string]float64 // by column
	typicalBytes float64            // of a dataset
}

func (b *builder) heavyNight(m mix) {
	h := &heavy{builder: b, mix: m, second: b.size.Length / heavyTimeScale, byte: b.size.Length * b.size.Data / heavyDataScale}
	if b.size.Full {
		h.byte = b.size.Data
	}
	b.Version, b.jobS, b.nightS, b.lifeS = 2, heavyJobS*h.second, heavyNightS*h.second, 20*hour*h.second
	h.longestS, h.named = longestJobS*h.second, heavyNamed
	if m.long {
		h.lengthen()
	}
	b.fileBytes, b.LimitS = heavyFileBytes*h.byte, 12*b.nightS
	h.layOut()
	h.addLayouts()
	h.steadyReclaims(nil)
	if m.rough {
		h.addFaults()
	}
	h.fillArchive()
	for i := range min(1000, max(8, int(100*math.Sqrt(b.size.Scale)))) {
		b.users = append(b.users, math.Pow(float64(i+1), -1.1))
	}
	h.addNight()
	if m.harsh {
		h.harden()
	}
	if m.real {
		h.realGrid()
		b.settle = h.realJobs
	}
	b.usualNight, b.newDataset = h.addNight, h.addDataset
}

// rate scales a real one that so many real slots share, for some of the scenario's.
func (h *heavy) rate(bytesPerS, realSlots, slots float64) float64 {
	return math.Round(bytesPerS / realSlots * slots * h.byte / h.second)
}

// amount scales the bytes of the whole real grid.
func (h *heavy) amount(bytes float64) float64 { return bytes * h.byte * h.slots / heavySlots }

// A regionClass is a real region of one size.
type regionClass struct {
	slots, link   float64
	caches, sites int
	least         int // of either, in a small scenario
}

func (h *heavy) layOut() {
	h.NoticeS, h.CheckpointIntervalS = ms(30*h.second), ms(300*h.second)
	h.CheckpointBytes, h.OutputBytes = 256, max(128, int64(5e6*h.byte))
	h.ControlAt, h.RTTBetweenRegionsMs = "origin-a", 12
	egress := h.rate(800*gigabit, heavySlots, h.slots)
	h.Origins = []scenario.Origin{
		{Name: "origin-a", EgressBytesPerS: egress, Mirrors: []string{"origin-b"}}, {Name: "origin-b", EgressBytesPerS: egress, Mirrors: []string{"origin-a"}},
	}
	large, small := regionClass{35_000, 100 * gigabit, 28, 10, 3}, regionClass{10_000, 10 * gigabit, 8, 4, 2}
	h.large = min(h.regions-1, int(math.Round(0.6*float64(h.regions))))
	real := float64(h.large)*large.slots + float64(h.regions-h.large)*small.slots
	var reclaimable []float64 // opposite pairs, which keeps the mean
	for i := range h.regions {
		if i%2 == 0 {
			off := h.between(-0.2, 0.2)
			reclaimable = append(reclaimable, 0.3+off, 0.3-off)
		}
		c := small
		if i < h.large {
			c = large
			c.sites -= 1 - min(i/2, 1) // which makes 150 in all
		}
		h.addRegion(c, h.slots*c.slots/real, reclaimable[i])
	}
	if h.written > 0 {
		h.addStores()
	}
	if h.rough {
		h.addGPUs()
	}
}

func (h *heavy) addRegion(c regionClass, slots, reclaimable float64) {
	r := scenario.Region{
		Name: fmt.Sprint("r", len(h.Regions)), OnlineAtStart: true, LinkBytesPerS: h.rate(c.link, c.slots, slots),
		RTTMs: map[string]float64{"origin-a": math.Round(h.between(3, 16)), "origin-b": math.Round(h.between(3, 16))},
	}
	nodes := max(c.least, min(c.caches, int(slots/150)))
	for i := range nodes {
		share := float64(c.caches) / float64(nodes) // of a real node
		node := scenario.CacheNode{Name: fmt.Sprintf("%s-c%d", r.Name, i), Bytes: int64(64e12 * share * h.byte * slots / c.slots)}
		if h.rough {
			node.ServeBytesPerS = h.rate(40*gigabit*share, c.slots, slots)
		}
		r.CacheNodes = append(r.CacheNodes, node)
	}
	h.Regions = append(h.Regions, r)

	sites := max(c.least, min(c.sites, int(slots/50)))
	lent := max(1, int(math.Round(0.3*float64(sites))))
	weights, owed := h.unevenShares(sites), 0.0
	for k, weight := range weights {
		site := scenario.Site{Name: fmt.Sprintf("%s-s%d", r.Name, k), Region: r.Name, Kind: scenario.University, RTTToCacheMs: pick(h.builder, 0.2, 0.5, 1)}
		share := (1 - reclaimable) * weight / sum(weights[lent:])
		if k < lent {
			site.Kind, share = []string{scenario.Cloud, scenario.Backfill}[k/2%2], reclaimable*weight/sum(weights[:lent])
		}
		owed += slots * share
		cores := h.addMachines(site.Name, owed, k == lent)
		if owed -= cores; h.rough { // from what its jobs read on average, to four times that
			times := []float64{1, 1.5, 2.5, 4}[h.weighted([]float64{10, 20, 35, 35})]
			site.LinkBytesPerS = h.rate(times*heavyRead/(10*heavyJobS), heavySlots, max(cores, 4))
		}
		h.Sites = append(h.Sites, site)
	}
}

// addMachines gives a site pilots with about so many cores, and at least one if it must. It returns their cores.
func (h *heavy) addMachines(site string, want float64, must bool) (cores float64) {
	unit, generation := 4*min(4, max(1, int(h.size.Scale/10))), h.between(0.8, 1.2)
	for ; want-cores >= float64(unit)/2 || must; must = false {
		slots := unit
		if want-cores >= float64(4*unit) {
			slots *= pick(h.builder, 1, 1, 2, min(4, unit/2))
		}
		h.addPilot(site, slots, true)
		if cores += float64(slots); h.rough {
			speed := generation * h.spread(0.08)
			if h.chance(0.02) { // a sick machine
				speed *= h.between(0.35, 0.6)
			}
			h.Pilots[len(h.Pilots)-1].Speed = ms(speed)
		}
	}
	return cores
}

// addStores puts two in each large region and in every other small one, and one in the rest.
func (h *heavy) addStores() {
	for i, r := range h.Regions {
		h.StoreBytesPerS += r.LinkBytesPerS
		sites := slices.DeleteFunc(slices.Clone(h.Sites), func(s scenario.Site) bool { return s.Region != r.Name })
		for k := range 2 - min(max(i-h.large, 0)%2, 1) {
			h.RegionalStores = append(h.RegionalStores, scenario.Store{Name: fmt.Sprintf("%s-store-%d", r.Name, k), Site: sites[len(sites)-1-k].Name})
		}
	}
}

// addGPUs gives some machines of a third of the large regions one for each four cores, and a hundredth as many as the grid has cores.
func (h *heavy) addGPUs() {
	var hosts []int
	for _, region := range h.rng.Perm(h.large)[:(h.large+2)/3] {
		hosts = append(hosts, h.pilotsIn(region)...)
	}
	for _, i := range shuffled(h.builder, hosts) {
		if p := &h.Pilots[i]; float64(h.gpus) < max(2, h.slots/100) {
			p.GPUs = p.Slots / 4
			h.gpus += p.GPUs
		}
	}
}

// addFaults draws the night's faults, each at a time and on a target of its own.
func (h *heavy) addFaults() {
	event := func(hours float64, action, kind, target string) *scenario.Event {
		away := hours * hour * h.second
		e := h.event(h.between(0.05*h.nightS, 0.85*h.nightS-away), action, kind, target)
		if !e.Stops() {
			e.DurationS = ms(away)
			return e
		}
		return h.event(e.TimeS+away, scenario.Join, kind, target)
	}
	anyCache := func() string { return pick(h.builder, pick(h.builder, h.Regions...).CacheNodes...).Name }
	event(3, scenario.Kill, scenario.KindOrigin, pick(h.builder, h.Origins...).Name)
	event(3, scenario.Partition, scenario.KindRegion, pick(h.builder, h.Regions[h.large:]...).Name)
	event(2, scenario.Wipe, scenario.KindControl, scenario.Leader)
	event(0.25, scenario.Wipe, scenario.KindCache, anyCache())
	event(1, scenario.Throttle, scenario.KindCache, anyCache()).Factor = 0.25
	event(1, scenario.Throttle, scenario.KindSite, pick(h.builder, h.Sites...).Name).Factor = 0.25
	event(1, scenario.Throttle, scenario.KindStore, scenario.StoreName(h.rng.IntN(scenario.Stores))).Factor = 0.05

	pilots, cores := map[string][]int{}, map[string]float64{}
	for i, p := range h.Pilots {
		pilots[p.Site], cores[p.Site] = append(pilots[p.Site], i), cores[p.Site]+float64(p.Slots)
	}
	sites := shuffled(h.builder, h.Sites)
	owed := 0.05 * h.slots * heavyNightS / hour // core-hours of downtime
	for _, s := range sites {
		if !s.Reclaimable() && owed > 0 && cores[s.Name] > 0 {
			hours := min(h.between(2, 5), owed/cores[s.Name])
			event(hours, scenario.Kill, scenario.KindSite, s.Name)
			owed = math.Floor(owed - hours*cores[s.Name])
		}
	}
	sites = slices.DeleteFunc(sites, func(s scenario.Site) bool { return !s.Reclaimable() })
	slices.SortStableFunc(sites, func(a, b scenario.Site) int { return cmp.Compare(cores[b.Name], cores[a.Name]) })
	for i := range 3 {
		h.wave(pilots[sites[i%len(sites)].Name], h.between(0.1, 0.8)*h.nightS, 2*i)
	}
}

// addDataset gives its files a layout, and costs of their own.
func (h *heavy) addDataset(bytes float64) *dataset {
	d := h.builder.addDataset(bytes)
	d.layout, d.pace = &h.Layouts[h.rng.IntN(len(h.Layouts))], h.rng.NormFloat64()
	listed := h.Files[len(h.Files)-len(d.files):]
	for i := range d.files {
		f := &d.files[i]
		if f.Layout = d.layout.Name; h.rough {
			f.Cost = ms(h.spread(0.4))
		}
		listed[i], d.names = *f, append(d.names, f.Name)
	}
	return d
}

func (h *heavy) datasetBytes() float64 { return h.typicalBytes * min(3, max(0.3, h.spread(0.6))) }

// fillArchive makes the datasets that are in use, with Zipf popularity. A quarter of the cold bytes are among them, as new ones.
func (h *heavy) fillArchive() {
	h.typicalBytes = h.amount(heavyWarm) / (100 * math.Sqrt(h.size.Scale))
	for made := 0.0; made < h.amount(heavyWarm); {
		made += h.addDataset(h.datasetBytes()).bytes
	}
	for owed := h.amount(h.cold * newShare); owed > 2*h.fileBytes; {
		d := h.addDataset(min(owed, h.datasetBytes()))
		d.cold, owed = true, owed-d.bytes
	}
	for rank, d := range shuffled(h.builder, h.datasets) {
		d.popularity, d.drift = math.Pow(float64(rank+1), -0.8), h.rng.NormFloat64()
		if d.cold { // new data draws readers
			d.popularity = max(d.popularity, math.Pow(0.2*float64(len(h.datasets)), -0.8))
		}
	}
	h.cacheBytes = float64(h.Regions[h.regions-1].CacheBytes())
	h.warmAll()
}
