package generate

import (
	"math"

	"example.org/tess/internal/bench/scenario"
)

// harden puts the regions far from the centre, and has whole groups of servers stop together, during cuts and just after them.
// Its times are shares of the night, which lasts 486 s at a length of 2.
func (h *heavy) harden() {
	for i := range h.Regions {
		for _, o := range h.Origins {
			h.Regions[i].RTTMs[o.Name] = math.Round(15 + 135*float64(i)/float64(len(h.Regions)-1))
		}
	}
	second := h.nightS / 486
	cut := func(at, seconds float64, regions ...scenario.Region) {
		for _, r := range regions {
			h.event(at*second, scenario.Partition, scenario.KindRegion, r.Name).DurationS = ms(seconds * second)
		}
	}
	restart := func(at float64, kind, name string) {
		h.event(at*second, scenario.Kill, kind, name)
		h.event((at+h.between(4, 8))*second, scenario.Join, kind, name)
	}
	blackout := func(at float64, r scenario.Region) {
		for _, c := range r.CacheNodes {
			restart(at, scenario.KindCache, c.Name)
		}
		for i := range scenario.RelaysPerRegion {
			restart(at, scenario.KindRelay, scenario.RelayName(r.Name, i))
		}
		for _, s := range h.RegionalStores {
			if h.SiteRegions()[s.Site] == r.Name {
				restart(at, scenario.KindStore, s.Name)
			}
		}
	}
	large, small := h.Regions[0], h.Regions[len(h.Regions)-1]
	cut(100, 96, large, small)
	blackout(150, large)
	blackout(200, large)
	cut(260, 45, h.Regions...)
	blackout(280, h.Regions[1])
	blackout(350, h.Regions[2%len(h.Regions)])
	const last = 430 // after the heavy night's wiped leader has returned
	restart(last, scenario.KindControl, scenario.AllMembers)
	for i := range scenario.Stores {
		restart(last, scenario.KindStore, scenario.StoreName(i))
	}
}
