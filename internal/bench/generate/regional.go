package generate

import (
	"fmt"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// layOutWithStores gives regions three stores, two, one or none in turn.
func (b *builder) layOutWithStores() {
	b.layOut(b.unevenShares(b.regions))
	b.OutputBytes = int64(b.fileBytes / 20)
	for i, r := range b.Regions {
		sites := slices.DeleteFunc(slices.Clone(b.Sites), func(s scenario.Site) bool { return s.Region != r.Name })
		for k := range 3 - i%4 { // the third shares a site with the first
			b.RegionalStores = append(b.RegionalStores, scenario.Store{Name: fmt.Sprintf("%s-store-%d", r.Name, k), Site: sites[k%min(2, len(sites))].Name})
		}
	}
}

// In regionalFaults, one after another, a region is cut off, a site is lost with its store's disk, or a store fails by itself.
// Each fault outlasts the stores' grace, and the next leaves time to repair.
func (b *builder) regionalFaults() {
	b.layOutWithStores()
	const cutOff, cutOneWay, siteLost = "cut off", "cut one way", "site lost"
	harms := shuffled(b, []string{cutOff, cutOff, cutOneWay, siteLost, siteLost, scenario.Rollback, scenario.Pause})
	slot := 0.85 * b.nightS / float64(len(harms))
	for i, harm := range harms {
		at, away, store := 0.1*b.nightS+slot*float64(i), min(slot/2, 3*b.LeaseS()), pick(b, b.RegionalStores...)
		stop := func(action, kind, target string) {
			b.event(at, action, kind, target)
			b.event(at+away, scenario.Join, kind, target)
		}
		switch harm {
		case cutOff, cutOneWay:
			e := b.event(at, scenario.Partition, scenario.KindRegion, b.SiteRegions()[store.Site])
			e.DurationS, e.OneWay = ms(away), harm == cutOneWay
		case siteLost:
			stop(scenario.Wipe, scenario.KindSite, store.Site)
			for _, s := range b.RegionalStores {
				if s.Site == store.Site {
					stop(scenario.Wipe, scenario.KindStore, s.Name)
				}
			}
		case scenario.Rollback:
			stop(harm, scenario.KindStore, store.Name)
		default:
			b.event(at, harm, scenario.KindStore, store.Name).DurationS = ms(away)
		}
	}
	b.steadyReclaims(nil)
	b.usualLoad(nightUsers, demand{work: b.nightWork()})
}
