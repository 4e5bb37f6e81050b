package generate

import (
	"fmt"
	"math"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

const (
	memoryPerSlotMB = 3000
	smallestCache   = 10e6 // a tiny scenario gets fewer nodes instead
)

// unevenShares draws each region's share of the slots.
func (b *builder) unevenShares(n int) []float64 {
	shares := make([]float64, n)
	for i := range shares {
		shares[i] = b.between(0.45, 1.55)
	}
	return shares
}

// withFirst gives region 0 a fixed share and the others uneven ones.
func (b *builder) withFirst(share float64) []float64 {
	rest := b.unevenShares(b.regions - 1)
	return append([]float64{sum(rest) * share / (1 - share)}, rest...)
}

// layOut makes the origins, regions, sites and the pilots that start online.
func (b *builder) layOut(shares []float64) {
	b.NoticeS, b.CheckpointIntervalS = ms(b.jobS/150), ms(b.jobS/15)
	b.CheckpointBytes, b.OutputBytes = 256, max(128, int64(32768*b.size.Length*b.size.Data))
	b.ControlAt, b.RTTBetweenRegionsMs = "origin-a", 12
	egress := math.Round(b.link * max(2, float64(len(shares))*5/12))
	b.Origins = []scenario.Origin{{Name: "origin-a", EgressBytesPerS: egress}, {Name: "origin-b", EgressBytesPerS: egress}}
	for i, share := range shares {
		r := scenario.Region{
			Name: fmt.Sprintf("r%d", i), OnlineAtStart: true, LinkBytesPerS: b.link,
			RTTMs: map[string]float64{"origin-a": math.Round(b.between(3, 16)), "origin-b": math.Round(b.between(3, 16))},
		}
		nodes := max(1, min(pick(b, 2, 2, 3), int(b.cacheBytes/smallestCache)))
		for c := range nodes {
			r.CacheNodes = append(r.CacheNodes, scenario.CacheNode{Name: fmt.Sprintf("%s-c%d", r.Name, c), Bytes: int64(b.cacheBytes) / int64(nodes)})
		}
		b.Regions = append(b.Regions, r)

		kinds := []string{scenario.Cloud, scenario.University, scenario.Backfill}
		weights := []float64{b.between(2, 4), b.between(2, 4), b.between(0.5, 2)}
		if i%3 == 0 {
			kinds, weights = append(kinds, scenario.University), append(weights, b.between(0.5, 2))
		}
		owed := 0.0
		for k, kind := range kinds {
			site := fmt.Sprintf("%s-s%d", r.Name, k)
			b.Sites = append(b.Sites, scenario.Site{Name: site, Region: r.Name, Kind: kind, RTTToCacheMs: pick(b, 0.2, 0.5, 1)})
			for owed += b.slots * share / sum(shares) * weights[k] / sum(weights); owed >= 2; {
				slots := pick(b, 2, 4, 4, 4, 4, 8)
				if owed < 8 {
					slots = 4
				}
				b.addPilot(site, slots, true)
				owed -= float64(slots)
			}
		}
	}
}

func (b *builder) addPilot(site string, slots int, online bool) string {
	name := fmt.Sprintf("p%d", len(b.Pilots))
	b.Pilots = append(b.Pilots, scenario.Pilot{Name: name, Site: site, Slots: slots, MemoryMB: int64(slots) * memoryPerSlotMB, OnlineAtStart: online})
	return name
}

func (b *builder) region(i int) *scenario.Region { return &b.Regions[i] }

// pilotsIn returns the positions of a region's pilots.
func (b *builder) pilotsIn(region int) (in []int) {
	regions := b.SiteRegions()
	for i, p := range b.Pilots {
		if regions[p.Site] == b.region(region).Name {
			in = append(in, i)
		}
	}
	return in
}

func (b *builder) event(at float64, action, kind, target string) *scenario.Event {
	e := scenario.Event{TimeS: ms(at), Action: action, Kind: kind, Target: target}
	if action == scenario.Reclaim {
		e.NoticeS = &b.NoticeS
	}
	b.Events = append(b.Events, e)
	return &b.Events[len(b.Events)-1]
}

// moveSlots takes about 60% of the pilots from a third of the regions during the
// first half of the night, and lends as many to another third. It returns the
// life of each pilot that it touched.
func (b *builder) moveSlots() map[string]scenario.Span {
	lives := map[string]scenario.Span{}
	order := b.rng.Perm(b.regions)
	n := max(1, len(order)/3)
	for k := range n {
		from, to := order[k], b.region(order[n+k]).Name
		begin := b.between(0.15, 0.5) * b.nightS
		pilots := shuffled(b, b.pilotsIn(from))
		for _, i := range pilots[:len(pilots)*6/10] {
			old, at := b.Pilots[i], begin+b.between(0, 0.08)*b.nightS
			b.event(at, scenario.Reclaim, scenario.KindPilot, old.Name)
			joiner := b.addPilot(to+"-s0", old.Slots, false)
			b.event(at+b.jobS/20, scenario.Join, scenario.KindPilot, joiner)
			lives[old.Name], lives[joiner] = scenario.Span{To: at}, scenario.Span{From: at + b.jobS/20, To: b.LimitS}
		}
	}
	return lives
}

// steadyReclaims takes cloud and backfill machines back about once in lifeS each,
// three times in ten without notice, and replaces them soon after. A pilot with
// an entry in lives is touched only within it.
func (b *builder) steadyReclaims(lives map[string]scenario.Span) {
	for _, p := range b.Pilots {
		site := b.Sites[slices.IndexFunc(b.Sites, func(s scenario.Site) bool { return s.Name == p.Site })]
		life, ok := lives[p.Name]
		if !ok && p.OnlineAtStart {
			life.To = b.LimitS
		}
		if site.Kind == scenario.University {
			continue
		}
		for at := life.From + b.jobS/10; ; {
			at += b.rng.ExpFloat64() * b.lifeS
			back := at + b.between(0.05, 0.2)*b.jobS
			if back+b.jobS/10 > life.To {
				break
			}
			action := scenario.Reclaim
			if b.chance(0.3) {
				action = scenario.Kill
			}
			b.event(at, action, scenario.KindPilot, p.Name)
			b.event(back, scenario.Join, scenario.KindPilot, p.Name)
			at = back + b.jobS/20
		}
	}
}
