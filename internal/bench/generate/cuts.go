package generate

import "example.org/tess/internal/bench/scenario"

// longCuts cuts up to four regions off for three tenths of the night each: with three stores, two, one and none. The cuts overlap.
// During each, one of the region's relays comes back with an old disk or none, and during two the leader is killed.
func (b *builder) longCuts() {
	b.layOutWithStores()
	length := 0.3 * b.nightS
	for i, r := range b.Regions[:min(4, len(b.Regions)-1)] {
		at := b.between(0.15, 0.35) * b.nightS
		b.event(at, scenario.Partition, scenario.KindRegion, r.Name).DurationS = ms(length)
		stop := func(action, kind, target string) {
			from := at + b.between(0.1, 0.8)*length
			b.event(from, action, kind, target)
			b.event(from+b.LeaseS(), scenario.Join, kind, target)
		}
		stop([]string{scenario.Kill, scenario.Rollback, scenario.Wipe}[i%3], scenario.KindRelay, scenario.RelayName(r.Name, i%2))
		if i%2 == 0 {
			stop(scenario.Kill, scenario.KindControl, scenario.Leader)
		}
	}
	b.steadyReclaims(nil)
	b.usualLoad(nightUsers, demand{work: b.nightWork()})
}
