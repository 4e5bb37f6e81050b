package generate

import (
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// These scenarios are the night with one thing changed that a policy which only
// loves warmth gets wrong. Some leave the night's ratios on purpose.

// plainGrid has steady reclaims, and slots that stay in their regions.
func (b *builder) plainGrid() {
	b.layOut(b.unevenShares(b.regions))
	b.steadyReclaims(nil)
}

// smallCaches has caches that together hold five sixths of the data read, so
// a third of it must come in while other data is evicted.
func (b *builder) smallCaches() {
	b.cacheBytes *= 0.8
	b.plainGrid()
	b.fillArchive(newDataShare)
	for _, r := range b.Regions {
		for i := range r.CacheNodes {
			r.CacheNodes[i].Bytes = r.CacheNodes[i].Bytes * 5 / 12
		}
	}
	b.warmUp(b.rng.Perm(b.regions), b.cacheBytes/20)
	b.addUsers(nightUsers)
	b.addDemand(demand{work: b.nightWork()})
	b.addSmallAndBroken()
}

// coldWork adds tasks that each read a new dataset once, and together need 40% of
// the links' night. They are the worst value for every byte, and must not starve.
func (b *builder) coldWork() {
	b.plainGrid()
	b.usualLoad(nightUsers, demand{work: 0.98 * b.nightWork()})
	for range 4 * b.regions {
		t := b.drawTask(0, b.addDataset(0.1*b.link*b.nightS), false)
		t.Start, t.Fraction, t.stride, t.friend = 0, 1, t.width, nil
		t.jobs = (len(t.data.files) + t.width - 1) / t.width
		b.addTask(t)
	}
}

// splitInputs scatters each dataset over the regions in runs of a dozen files,
// so about half of the jobs are wholly warm nowhere.
func (b *builder) splitInputs() {
	b.plainGrid()
	b.fillArchive(newDataShare)
	b.warmUp(b.rng.Perm(b.regions), 12*b.fileBytes)
	b.addUsers(nightUsers)
	b.addDemand(demand{work: b.nightWork()})
	b.addSmallAndBroken()
}

// rareShape has jobs whose memory only region 0's pilots have, on data that only
// other regions hold. They need half of that region's night, and half of its link's.
func (b *builder) rareShape() {
	share := 1 / float64(b.regions)
	b.layOut(b.withFirst(share))
	b.steadyReclaims(nil)
	const rareMB = 9 * memoryPerSlotMB
	for _, i := range b.pilotsIn(0) {
		b.Pilots[i].MemoryMB = int64(b.Pilots[i].Slots) * rareMB
	}
	rare := b.nightWork() * share / 2
	b.usualLoad(nightUsers, demand{work: b.nightWork() - rare})
	elsewhere := b.addDataset(b.link * b.nightS / 2)
	for _, f := range elsewhere.files {
		b.Warm = append(b.Warm, scenario.Warm{Region: b.region(1).Name, File: f.Name})
	}
	b.addDemand(demand{work: rare, choose: func(float64) *dataset { return elsewhere }, adjust: func(t *task) { t.MemoryMB = rareMB }})
}

// slowLinks is the night, but a third of the links drop to a quarter of their rate in the middle of it, unannounced.
func (b *builder) slowLinks() {
	b.night()
	for _, i := range b.rng.Perm(b.regions)[:max(1, b.regions/3)] {
		b.event(b.between(0.3, 0.5)*b.nightS, scenario.Throttle, scenario.KindRegion, b.region(i).Name).Factor = 0.25
	}
}

// wrongEstimates is the night with each task's estimate off by up to ten times, either way.
func (b *builder) wrongEstimates() {
	b.night()
	factors := map[scenario.Label]float64{}
	for i := range b.Jobs {
		j := &b.Jobs[i]
		if factors[j.Task] == 0 {
			factors[j.Task] = pick(b, 0.1, 0.2, 0.5, 2, 5, 10)
		}
		j.EstimateS = ms(j.EstimateS * factors[j.Task])
	}
}

// equalUsers has four users who ask for the same slot time at once. Their data
// is warm in many regions, in some, in few and in none, and their shapes differ.
func (b *builder) equalUsers() {
	b.plainGrid()
	b.fillArchive(newDataShare)
	b.warmAll()
	b.addUsers(nightUsers)
	copies := map[string]int{}
	for _, w := range b.Warm {
		copies[w.File]++
	}
	ranked := slices.Clone(b.datasets)
	slices.SortStableFunc(ranked, func(x, y *dataset) int { return copies[y.files[0].Name] - copies[x.files[0].Name] })
	fresh := []*dataset{b.addDataset(b.link * b.nightS / 4), b.addDataset(b.link * b.nightS / 4)}
	n := max(2, len(ranked)/6)
	for user, data := range [][]*dataset{ranked[:n], ranked[n : 2*n], ranked[3*n : 4*n], fresh} {
		b.addDemand(demand{
			work: b.nightWork() / 4, choose: func(float64) *dataset { return pick(b, data...) },
			adjust: func(t *task) {
				t.User, t.SubmitS, t.Cores = userName(user), 0, []int{1, 2, 1, 1}[user]
				t.MemoryMB = 2000 * int64(t.Cores)
			},
		})
	}
}

// ordeal puts the worst of each scenario into one night: the stampede, two waves of
// reclaims, the leader killed at peak, a cache's disk lost and a region cut off.
func (b *builder) ordeal() {
	b.stampede()
	university := slices.DeleteFunc(b.pilotsIn(0), func(i int) bool { return b.Pilots[i].Site != b.Sites[1].Name })
	b.wave(university, 0.35*b.nightS, 0)
	b.event(0.5*b.nightS, scenario.Kill, scenario.KindControl, scenario.Leader)
	b.event(0.6*b.nightS, scenario.Join, scenario.KindControl, scenario.Leader)
	cache := b.region(1).CacheNodes[0].Name
	b.event(0.55*b.nightS, scenario.Wipe, scenario.KindCache, cache)
	b.event(0.57*b.nightS, scenario.Join, scenario.KindCache, cache)
	b.event(0.7*b.nightS, scenario.Partition, scenario.KindRegion, b.region(b.regions-1).Name).DurationS = ms(0.05 * b.nightS)
	b.wave(b.largeSite(), 0.43*b.nightS, 2) // so that a wave of three has a partition
}

// largeSite gives region 0's cloud site a fifth of all pilots, from the region's other sites, and returns them.
// The backfill site's go first, since they are reclaimable already.
func (b *builder) largeSite() (site []int) {
	for _, from := range []scenario.Site{b.Sites[0], b.Sites[2], b.Sites[3], b.Sites[1]} {
		for i := range b.Pilots {
			if p := &b.Pilots[i]; p.Site == from.Name && (from == b.Sites[0] || 5*len(site) < len(b.Pilots)) {
				p.Site, site = b.Sites[0].Name, append(site, i)
			}
		}
	}
	return site
}
