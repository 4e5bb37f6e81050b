package export

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/syntax/units"
)

const (
	// unusedRate is assumed of a link that has no rate in the layout, and has never been measured.
	unusedRate = 1.25e9
	// limiting is the share of a region's cores that must have waited for its caches, for their best rate to be taken as their limit.
	limiting = 0.1
	// savesLeases is the default interval between saves.
	savesLeases = 5
)

// describeGrid takes the layout and the servers as they are now. Rates that the layout lacks are as the period showed them.
func (e *exporter) describeGrid(dir *api.Directory) {
	layout, links := dir.GetLayout(), 0.0
	e.CheckpointIntervalS = savesLeases * layout.GetSettings().GetLeaseS()
	for _, r := range layout.GetRegions() {
		name, seen := r.GetName(), &api.RegionHours{}
		if i := slices.IndexFunc(e.hours.GetRegions(), func(h *api.RegionHours) bool { return h.GetName() == name }); i >= 0 {
			seen = e.hours.GetRegions()[i]
		}
		region := scenario.Region{Name: name, OnlineAtStart: true, LinkBytesPerS: r.GetLinkBytesPerS()}
		if region.LinkBytesPerS == 0 {
			region.LinkBytesPerS = cmp.Or(seen.GetLinkBytes()/max(e.hours.GetTakenS(), 1), unusedRate)
			e.note("the layout gives no rate for the link of %s, so it is taken to be %s/s", name, units.Size(region.LinkBytesPerS).Human())
		}
		caches, serves := dir.Servers(api.Role_ROLE_CACHE, name), 0.0
		if e.waited("cache", name) > limiting*seen.GetLentCoreS() {
			serves = seen.GetBestServedBytesPerS()
			e.note("jobs waited for the caches of %s, so their best rate, %s/s, is taken to be their limit", name, units.Size(serves).Human())
		}
		for _, n := range caches {
			region.CacheNodes = append(region.CacheNodes, scenario.CacheNode{Name: n.GetName(), Bytes: n.GetCapacityBytes(), ServeBytesPerS: serves / float64(len(caches))})
		}
		e.Regions, links = append(e.Regions, region), links+region.LinkBytesPerS
	}
	for _, s := range layout.GetSites() {
		e.Sites = append(e.Sites, scenario.Site{Name: s.GetName(), Region: s.GetRegion(), Kind: scenario.University, LinkBytesPerS: s.GetLinkBytesPerS()})
	}
	for _, n := range dir.Servers(api.Role_ROLE_STORE, "") {
		if slices.ContainsFunc(e.Sites, func(s scenario.Site) bool { return s.Name == n.GetSite() && s.Region == n.GetRegion() }) {
			e.RegionalStores = append(e.RegionalStores, scenario.Store{Name: fmt.Sprintf("%s-store-%d", n.GetRegion(), len(e.RegionalStores)), Site: n.GetSite()})
		}
	}
	for _, n := range dir.Servers(api.Role_ROLE_ORIGIN, "") {
		origin := scenario.Origin{Name: n.GetName(), EgressBytesPerS: 100 * links}
		for _, limit := range layout.GetOrigins() {
			if limit.GetName() == origin.Name {
				origin.EgressBytesPerS = cmp.Or(limit.GetEgressBytesPerS(), origin.EgressBytesPerS)
			}
		}
		e.Origins = append(e.Origins, origin)
	}
	if len(e.Origins) == 0 {
		e.Origins = []scenario.Origin{{Name: "origin", EgressBytesPerS: 100 * links}}
	}
	e.ControlAt = e.Origins[0].Name
	if l := e.hours.GetLimit(); l.GetCause() == "origin" || l.GetCause() == "site_link" {
		e.note("the limit was %s, whose rate the grid does not measure: unless the layout has it right, put it in topology.json", l.GetText())
	}
}

// waited is the core-seconds that the report puts down to a cause at a place.
func (e *exporter) waited(cause, place string) float64 {
	for _, c := range e.hours.GetCauses() {
		for _, p := range c.GetPlaces() {
			if c.GetCause() == cause && p.GetPlace() == place {
				return p.GetCoreS()
			}
		}
	}
	return 0
}

// addPilots gives a site pilots of its average shape, which come and go so that it lends what it did, and are reclaimed when real ones were.
// The first is large enough for any job that ran there.
func (e *exporter) addPilots(site *api.SiteHours) {
	name, curve := site.GetName(), site.GetCores()
	at, most := slices.IndexFunc(e.Sites, func(s scenario.Site) bool { return s.Name == name }), int(math.Round(float64(slices.Max(curve))))
	if at < 0 || most == 0 {
		return
	}
	if site.GetReclaimable() > 0.5 {
		e.Sites[at].Kind = scenario.Cloud
	}
	first, largest := len(e.Pilots), cmp.Or(e.largest[name], &scenario.Job{})
	for cores, gpus := 0, 0; cores < most; {
		n := len(e.Pilots) - first + 1
		slots := max(min(int(math.Round(float64(n)*site.GetPilotCores())), most)-cores, 1)
		p := scenario.Pilot{Name: fmt.Sprintf("%s-%d", name, n), Site: name, Slots: slots, GPUs: max(int(math.Round(float64(n)*site.GetPilotGpus()))-gpus, 0)}
		if n == 1 {
			p.Slots, p.GPUs, p.MemoryMB = max(p.Slots, largest.Cores), max(p.GPUs, largest.GPUs), largest.MemoryMB
		}
		p.MemoryMB = max(p.MemoryMB, int64(math.Ceil(site.GetPilotMemoryBytes()/site.GetPilotCores()*float64(p.Slots)/scenario.MB)))
		e.Pilots, cores, gpus = append(e.Pilots, p), cores+p.Slots, gpus+p.GPUs
	}
	var losses []float64
	for where, at := range e.losses {
		if where[0] == name {
			losses = append(losses, at)
		}
	}
	slices.Sort(losses)
	e.follow(e.Pilots[first:], curve, losses)
}

// follow adds the events by which a site's pilots lend the cores of each column. Those that were lost are taken in turn.
func (e *exporter) follow(pilots []scenario.Pilot, curve []float32, losses []float64) {
	step, up, cores, turn := e.hours.GetTakenS()/float64(len(curve)), map[int]bool{}, 0.0, 0
	set := func(i int, there bool, at float64) {
		sign, action := -1.0, scenario.Reclaim
		if up[i] = there; there {
			sign, action = 1, scenario.Join
		}
		if cores += sign * float64(pilots[i].Slots); at == 0 {
			pilots[i].OnlineAtStart = there
		} else {
			e.Events = append(e.Events, scenario.Event{TimeS: at, Action: action, Kind: scenario.KindPilot, Target: pilots[i].Name})
		}
	}
	back := make([]float64, len(pilots)) // when each one's notice has run out
	for column := range curve {
		now := float64(column) * step
		// A column in which a pilot came or went has only part of it, and one that was lost leaves below.
		wanted := float64(slices.Max(curve[max(column-1, 0):min(column+2, len(curve))]))
		for i, p := range pilots {
			if !up[i] && now >= back[i] && cores+float64(p.Slots)/2 <= float64(max(curve[column], curve[min(column+1, len(curve)-1)])) {
				set(i, true, now)
			}
		}
		for i, p := range slices.Backward(pilots) {
			if up[i] && cores-float64(p.Slots)*0.75 >= wanted && column+1 < len(curve) {
				set(i, false, now)
				back[i] = now + e.NoticeS*1.01
			}
		}
		for ; len(losses) > 0 && losses[0] < now+step; losses = losses[1:] {
			for range pilots {
				if turn = (turn + 1) % len(pilots); up[turn] {
					set(turn, false, max(losses[0], now+step/100))
					back[turn] = now + step/100 + max(losses[0]-now, 0) + e.NoticeS*1.01
					break
				}
			}
		}
	}
	for i, p := range pilots { // a slower night needs the machines that were there at the end
		if !up[i] && cores+float64(p.Slots)/2 <= float64(curve[len(curve)-1]) {
			set(i, true, max(back[i], e.hours.GetTakenS()))
		}
	}
}

// A reading is when a region's jobs first read a file, and the most of it that one did.
type reading struct{ firstS, bytes float64 }

// inferWarmth decides what the caches held at the start, which the grid does not keep. What a region read and did not fetch was warm,
// and that is taken to be what it read first, since the planner starts warm jobs first.
func (e *exporter) inferWarmth() {
	for _, r := range e.hours.GetRegions() {
		reads, warm := e.reads[r.GetName()], -r.GetFetchedBytes()
		for _, read := range reads {
			warm += read.bytes
		}
		order := slices.SortedFunc(maps.Keys(reads), func(a, b int) int { return cmp.Or(cmp.Compare(reads[a].firstS, reads[b].firstS), a-b) })
		for _, file := range order {
			if warm -= reads[file].bytes; warm < -reads[file].bytes/2 {
				break
			}
			e.Warm = append(e.Warm, scenario.Warm{Region: r.GetName(), File: e.Files[file].Name})
		}
	}
}
