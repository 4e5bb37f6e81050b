// Package hunt draws small nights whose every ratio is varied widely, to find the kinds on which the planner collapses.
package hunt

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/scenario"
)

// Ratios are what one night is drawn from.
type Ratios struct {
	Regions, Slots int
	Largest        float64 // the first region's share of the slots
	Late           bool    // it joins empty, during the night
	Reclaimable    float64 // the share of the machines; all of the first region's are, half of the time
	Life           float64 // of such a machine, in nights
	Jobs           float64 // one after another in a night
	Unsaved        float64 // shares of the tasks
	Divisible      float64
	Wide, Sparse   float64
	Arriving       float64 // during the first half of the night
	Width          int     // the most files of a job
	Read           float64 // bytes, over what the links can carry
	Scans          float64 // the part of the links that data read once needs
	Distinct       float64 // other data, over what the links can carry
	Caches         float64 // over all data
	Popularity     float64 // Zipf's exponent
	Egress         float64 // of the origins, over the links
	Misestimate    float64 // the deviation of the estimates' logarithm
}

const (
	nightS    = 120
	fileBytes = 1e6
)

type night struct {
	*scenario.Scenario
	Ratios
	*rand.Rand
	links    float64 // bytes that they can carry in a night
	datasets [][]string
}

// spread draws a number whose logarithm is uniform.
func (n *night) spread(lo, hi float64) float64 { return lo * math.Pow(hi/lo, n.Float64()) }

// sometimes is 0 for one night in three.
func (n *night) sometimes(most float64) float64 { return max(0, 1.5*n.Float64()-0.5) * most }

func (n *night) chance(p float64) bool { return n.Float64() < p }

// Draw returns a seed's night.
func Draw(seed uint64, divisible bool) (*scenario.Scenario, Ratios) {
	n := &night{Scenario: &scenario.Scenario{}, Rand: rand.New(rand.NewPCG(seed, 0))}
	n.Ratios = Ratios{
		Regions: 1 + n.IntN(8), Slots: int(n.spread(60, 200)), Largest: n.spread(0.15, 0.6), Late: n.chance(0.15),
		Reclaimable: n.Float64(), Life: n.spread(0.3, 5), Jobs: n.spread(4, 14), Unsaved: n.sometimes(0.5), Divisible: n.Float64(),
		Wide: n.sometimes(0.3), Sparse: n.sometimes(0.4), Arriving: n.sometimes(0.8), Width: 1 + n.IntN(12), Read: n.spread(5, 60),
		Scans: n.sometimes(0.85), Distinct: n.spread(0.5, 5), Caches: n.spread(0.7, 4), Popularity: n.spread(0.4, 1.6),
		Egress: n.spread(0.6, 2), Misestimate: n.sometimes(1.2),
	}
	if !divisible {
		n.Divisible = 0
	}
	n.Late = n.Late && n.Regions > 1
	n.links = float64(n.Slots) * n.Ratios.Jobs * float64(1+n.Width) / 2 * fileBytes / n.Read
	n.links = max(n.links, 20*fileBytes*float64(n.Regions))
	n.LimitS = 12 * nightS
	n.layOut()
	n.fill()
	n.submit()
	n.SortEvents()
	n.Bounds = bound.Of(n.Scenario)
	return n.Scenario, n.Ratios
}

func (n *night) layOut() {
	jobS, regions := nightS/n.Ratios.Jobs, float64(n.Regions)
	n.NoticeS, n.CheckpointIntervalS, n.CheckpointBytes, n.OutputBytes, n.ControlAt = jobS/150, jobS/15, 256, 1024, "o0"
	for _, name := range []string{"o0", "o1"} {
		n.Origins = append(n.Origins, scenario.Origin{Name: name, EgressBytesPerS: n.Egress * n.links / nightS / min(regions, 2)})
	}
	cache := int64(max(n.Caches*(n.Distinct+n.Scans)*n.links/regions, 6*fileBytes*float64(n.Width)) / 2)
	for i := range n.Regions {
		r, late := fmt.Sprint("r", i), i == 0 && n.Late
		n.Topology.Regions = append(n.Topology.Regions, scenario.Region{
			Name: r, OnlineAtStart: !late, LinkBytesPerS: n.links / nightS / regions,
			CacheNodes: []scenario.CacheNode{{Name: r + "-c0", Bytes: cache}, {Name: r + "-c1", Bytes: cache}},
		})
		n.Sites = append(n.Sites, scenario.Site{Name: r + "-cloud", Region: r, Kind: scenario.Cloud}, scenario.Site{Name: r + "-own", Region: r, Kind: scenario.University})
		share, reclaimable, from := (1-n.Largest)/(regions-1)*n.spread(0.6, 1.6), n.Reclaimable, 0.0
		if i == 0 {
			share = max(n.Largest, 1/regions)
			reclaimable = max(reclaimable, float64(n.IntN(2)))
		}
		if late {
			from = 0.1 * nightS
			n.Events = append(n.Events, scenario.Event{TimeS: from, Action: scenario.Join, Kind: scenario.KindRegion, Target: r})
		}
		for range max(1, int(share*float64(n.Slots)/4)) {
			n.addPilot(r, n.chance(reclaimable), from)
		}
	}
}

func (n *night) addPilot(region string, reclaimable bool, from float64) {
	p := scenario.Pilot{Name: fmt.Sprint("p", len(n.Pilots)), Site: region + "-own", Slots: 4, MemoryMB: 12000, OnlineAtStart: from == 0}
	event := func(at float64, action string) {
		n.Events = append(n.Events, scenario.Event{TimeS: at, Action: action, Kind: scenario.KindPilot, Target: p.Name})
	}
	if from > 0 {
		event(from, scenario.Join)
	}
	if reclaimable {
		p.Site = region + "-cloud"
		for at := from + 1 + n.ExpFloat64()*n.Life*nightS; at < n.LimitS; at += 4 + n.ExpFloat64()*n.Life*nightS {
			event(at, []string{scenario.Kill, scenario.Reclaim, scenario.Reclaim}[n.IntN(3)])
			event(at+3, scenario.Join)
		}
	}
	n.Pilots = append(n.Pilots, p)
}

func (n *night) addDataset(bytes float64) (names []string) {
	origin := n.Origins[n.IntN(2)].Name
	for range max(n.Width, int(bytes/fileBytes)) {
		name := fmt.Sprint("f", len(n.Files))
		n.Files = append(n.Files, scenario.File{Name: name, Size: int64(fileBytes * n.spread(0.6, 1.5)), Origin: origin, ContentSeed: scenario.Label(name)})
		names = append(names, name)
	}
	return names
}

// fill makes the datasets. Yesterday's caches hold most of them, more often in the first region, and some twice.
func (n *night) fill() {
	const datasets = 16
	used := make([]float64, n.Regions)
	for i := range datasets {
		files := n.addDataset(n.Distinct * n.links / datasets)
		n.datasets = append(n.datasets, files)
		order := n.Perm(n.Regions)
		if n.chance(n.Largest / 2) {
			order = []int{0}
		}
		for _, at := range order[:min(len(order), 1+n.IntN(2+2/(i+1)))] {
			r, bytes := n.Topology.Regions[at], float64(len(files))*fileBytes
			if r.OnlineAtStart && used[at]+bytes < 0.8*float64(r.CacheBytes()) {
				used[at] += bytes
				for _, name := range files {
					n.Warm = append(n.Warm, scenario.Warm{Region: r.Name, File: name})
				}
			}
		}
	}
}

func (n *night) submit() {
	var slots, work float64
	for _, p := range n.Pilots {
		slots += float64(p.Slots)
	}
	const scans = 4
	for i := 0; n.Scans > 0 && i < scans; i++ {
		work += n.addTask(n.addDataset(n.Scans*n.links/scans), 0, math.MaxInt, 1, "")
	}
	for work < 0.95*slots*nightS {
		rank := int(float64(len(n.datasets)) * math.Pow(n.Float64(), 1+2*n.Popularity))
		at, fraction := 0.0, 1.0
		if work > (1-n.Arriving)*slots*nightS {
			at = max(work/slots/nightS-1+n.Arriving, 0) / n.Arriving * nightS / 2 * n.Float64()
		}
		if n.chance(n.Sparse) {
			fraction = n.spread(0.05, 0.4)
		}
		work += n.addTask(n.datasets[rank], at, -int(n.spread(0.005, 0.06)*slots*n.Ratios.Jobs)-1, fraction, "")
	}
	for range 8 {
		files := n.datasets[n.IntN(len(n.datasets))]
		if n.chance(0.3) {
			files = n.addDataset(0)
		}
		n.addTask(files[:1], 0.7*nightS*n.Float64(), 1, 1, scenario.TagSmall)
	}
	slices.SortStableFunc(n.Scenario.Jobs, func(a, b scenario.Job) int { return cmp.Compare(a.SubmitS, b.SubmitS) })
}

// addTask goes once over the files with at most so many jobs, or round and round them with minus so many. It returns the work.
func (n *night) addTask(files []string, at float64, jobs int, fraction float64, tag string) (work float64) {
	width := min(1+n.IntN(n.Width), len(files))
	j := scenario.Job{
		Task: scenario.Label(fmt.Sprint("t", len(n.Scenario.Jobs))), User: scenario.Label(fmt.Sprint("u", int(n.spread(1, 12)))), SubmitS: at,
		Fraction: fraction, Cores: 1, Checkpoints: !n.chance(n.Unsaved), Tag: tag,
	}
	length := nightS / n.Ratios.Jobs * n.spread(0.5, 1.6)
	switch {
	case tag == scenario.TagSmall:
		j.User, length = j.Task, length/3
	case n.chance(n.Wide):
		j.Cores = 2 << n.IntN(2)
	}
	if n.chance(n.Divisible) && j.Checkpoints {
		j.Slices = max(1, 15/width)
	}
	j.MemoryMB, j.EstimateS = 2000*int64(j.Cores), length*math.Exp(n.Misestimate*n.NormFloat64())
	starts, first := len(files)/width, 0
	if jobs < 0 {
		jobs, first = max(1, -jobs/j.Cores), n.IntN(starts)
	} else {
		jobs = min(jobs, starts)
	}
	for i := range jobs {
		from := (first + i) % starts * width
		j.Name, j.Inputs = scenario.Label(fmt.Sprint("j", len(n.Scenario.Jobs))), files[from:from+width]
		j.ComputeS = length * n.spread(0.75, 1.3)
		n.Scenario.Jobs, work = append(n.Scenario.Jobs, j), work+j.Work()
	}
	return work
}
