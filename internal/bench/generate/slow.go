package generate

import "example.org/tess/internal/bench/scenario"

// slowParts has one server of each kind crawl in turn, for long enough to be gone around and taken back. The origins mirror each other.
func (b *builder) slowParts() {
	b.layOut(b.unevenShares(b.regions))
	b.OutputBytes = int64(b.fileBytes / 20)
	for i := range b.Origins {
		b.Origins[i].Mirrors = []string{b.Origins[(i+1)%len(b.Origins)].Name}
	}
	region := pick(b, b.Regions...)
	parts := shuffled(b, []fault{
		{kind: scenario.KindCache, target: pick(b, region.CacheNodes...).Name},
		{kind: scenario.KindRelay, target: scenario.RelayName(region.Name, 0)},
		{kind: scenario.KindOrigin, target: pick(b, b.Origins...).Name},
		{kind: scenario.KindStore, target: scenario.StoreName(b.rng.IntN(scenario.Stores))},
		{kind: scenario.KindControl, target: scenario.Leader},
	})
	slot := 0.85 * b.nightS / float64(len(parts))
	for i, part := range parts {
		e := b.event(0.05*b.nightS+slot*float64(i), scenario.Slow, part.kind, part.target)
		e.DurationS, e.BytesPerS = ms(slot), 20_000
	}
	b.steadyReclaims(nil)
	b.usualLoad(nightUsers, demand{work: b.nightWork()})
}
