package generate

import (
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// A fault is an action on a target, with what it takes to recover.
type fault struct {
	action, kind, target string
	oneWay               bool
}

// everyAction lists the faults of one kind, in random order. Each gets a target of its own.
func (b *builder) everyAction(kind string, target func() string, actions ...string) []fault {
	faults := []fault{{action: scenario.Partition, oneWay: true}}
	for _, a := range append([]string{scenario.Kill, scenario.Reclaim, scenario.Pause, scenario.Partition}, actions...) {
		faults = append(faults, fault{action: a})
	}
	for i := range faults {
		faults[i].kind, faults[i].target = kind, target()
	}
	return shuffled(b, faults)
}

// lane spaces faults over the night so that each is over before the next begins.
func (b *builder) lane(faults []fault) {
	slot := 0.85 * b.nightS / float64(len(faults))
	for i, f := range faults {
		at := 0.05*b.nightS + slot*(float64(i)+b.between(0, 0.2))
		away := min(slot*b.between(0.15, 0.45), b.jobS/2)
		e := b.event(at, f.action, f.kind, f.target)
		switch {
		case e.Stops():
			b.event(at+away+b.NoticeS, scenario.Join, f.kind, f.target)
		case f.action != scenario.Corrupt:
			e.DurationS, e.OneWay = ms(away), f.oneWay
		case f.kind == scenario.KindControl: // a member with a rotten disk stops, and an operator replaces the disk
			b.event(at+away, scenario.Wipe, f.kind, f.target)
			b.event(at+away*1.2, scenario.Join, f.kind, f.target)
		}
	}
}

// faults runs every action on every kind of node under the night's load. Kinds
// fail independently, so their faults overlap; within a kind they take turns,
// because the promises cover the loss of one disk or site at a time.
func (b *builder) faults() {
	b.layOut(b.unevenShares(b.regions))
	anyRegion := func() scenario.Region { return pick(b, b.Regions...) }
	disk := []string{scenario.Wipe, scenario.Rollback, scenario.Corrupt}

	member := func() string { return pick(b, scenario.Leader, scenario.Leader, scenario.Follower) }
	control := b.everyAction(scenario.KindControl, member, disk[:2]...)
	control = append(control, fault{action: scenario.Kill, kind: scenario.KindControl, target: scenario.Leader})
	b.lane(append(shuffled(b, control), fault{action: scenario.Corrupt, kind: scenario.KindControl, target: scenario.Follower}))

	// Stores need time to repair between two lost disks, and rot is silent, so it comes last.
	store := func() string { return scenario.StoreName(b.rng.IntN(scenario.Stores)) }
	mild, lost := b.everyAction(scenario.KindStore, store), shuffled(b, disk[:2])
	on := func(action string) fault { return fault{action: action, kind: scenario.KindStore, target: store()} }
	b.lane([]fault{mild[0], on(lost[0]), mild[1], mild[2], on(lost[1]), mild[3], mild[4], on(scenario.Corrupt)})

	b.lane(b.everyAction(scenario.KindCache, func() string { return pick(b, anyRegion().CacheNodes...).Name }, disk...))
	b.lane(b.everyAction(scenario.KindOrigin, func() string { return pick(b, b.Origins...).Name }, disk...))
	b.lane(b.everyAction(scenario.KindRelay, func() string { return scenario.RelayName(anyRegion().Name, b.rng.IntN(2)) }, disk...))
	b.lane(b.everyAction(scenario.KindPilot, func() string { return pick(b, b.Pilots...).Name }, disk[:2]...))
	b.lane(b.everyAction(scenario.KindSite, func() string { return pick(b, b.Pilots...).Site }, scenario.Wipe))
	b.lane(b.everyAction(scenario.KindRegion, func() string { return anyRegion().Name }, scenario.Rollback))

	b.steadyReclaims(nil)
	b.usualLoad(nightUsers, demand{work: b.nightWork()})
}

// storm goes to the edge of what the promises cover. Eight times, within a moment,
// two matchmakers, a store, both origins, both relays of one region, all the caches
// of another, and a site fail together. Every other storm costs the store its disk.
func (b *builder) storm() {
	b.layOut(b.unevenShares(b.regions))
	const storms = 8
	mild := []string{scenario.Kill, scenario.Pause, scenario.Partition}
	harsh := []string{scenario.Wipe, scenario.Rollback}
	every := slices.Concat(mild, harsh)
	for i := range storms {
		begin := b.nightS * (0.06 + 0.85*float64(i)/storms)
		hit := func(actions []string, kind, target string) {
			at, away := begin+b.between(0, 0.01)*b.jobS, b.between(0.1, 0.35)*b.jobS
			if e := b.event(at, pick(b, actions...), kind, target); e.Stops() {
				b.event(at+away, scenario.Join, kind, target)
			} else {
				e.DurationS, e.OneWay = ms(away), e.Action == scenario.Partition && b.chance(0.5)
			}
		}
		hit(every, scenario.KindControl, scenario.Follower)
		hit(every, scenario.KindControl, scenario.Leader)
		hit([][]string{mild, harsh}[i%2], scenario.KindStore, scenario.StoreName(b.rng.IntN(scenario.Stores)))
		for _, o := range b.Origins {
			hit(every, scenario.KindOrigin, o.Name)
		}
		region := pick(b, b.Regions...).Name
		for r := range scenario.RelaysPerRegion {
			hit(every, scenario.KindRelay, scenario.RelayName(region, r))
		}
		for _, c := range pick(b, b.Regions...).CacheNodes {
			hit(append([]string{scenario.Rollback}, mild...), scenario.KindCache, c.Name)
		}
		hit(mild, scenario.KindSite, pick(b, b.Pilots...).Site)
	}
	b.steadyReclaims(nil)
	b.usualLoad(nightUsers, demand{work: b.nightWork()})
}
