package generate

import (
	"math"

	"example.org/tess/internal/bench/scenario"
)

const (
	newDataShare = 0.04
	nightUsers   = 400
	allUsers     = 4000
)

// nightWork is what the slots can do in a night, less a little for their absences.
func (b *builder) nightWork() float64 { return 0.97 * b.slots * b.nightS }

// usualLoad is the archive, warmth and tasks of an ordinary night.
func (b *builder) usualLoad(users int, d demand) {
	b.fillArchive(newDataShare)
	b.warmAll()
	b.addUsers(users)
	b.addDemand(d)
	b.addSmallAndBroken()
}

func (b *builder) night() {
	b.layOut(b.unevenShares(b.regions))
	b.steadyReclaims(b.moveSlots())
	b.usualLoad(nightUsers, demand{work: b.nightWork()})
}

// stampede brings region 0 online, empty, with 40% of all slots. Half the work
// is on a new dataset that takes a night to cross one link.
func (b *builder) stampede() {
	b.layOut(b.withFirst(0.4))
	at := 0.1 * b.nightS
	b.region(0).OnlineAtStart = false
	b.event(at, scenario.Join, scenario.KindRegion, b.region(0).Name)
	lives := map[string]scenario.Span{}
	for _, i := range b.pilotsIn(0) {
		p := &b.Pilots[i]
		p.OnlineAtStart, lives[p.Name] = false, scenario.Span{From: at, To: b.LimitS}
		b.event(at, scenario.Join, scenario.KindPilot, p.Name)
	}
	b.steadyReclaims(lives)
	half := (b.nightWork() - 0.4*b.slots*at) / 2
	b.usualLoad(nightUsers, demand{work: half})
	hot := b.addDataset(b.link * b.nightS)
	b.addDemand(demand{work: half, choose: func(float64) *dataset { return hot }})
}

// reclaimWave takes 30% of one large site in a scaled minute, three times. Each
// wave mixes notice, no notice, and pauses or cuts that outlast a lease.
func (b *builder) reclaimWave() {
	b.layOut(b.withFirst(max(0.25, 1/float64(b.regions))))
	site := b.pilotsIn(0)
	for _, i := range site {
		b.Pilots[i].Site = b.Sites[0].Name
	}
	for _, begin := range []float64{b.between(0.15, 0.25), b.between(0.4, 0.5), b.between(0.65, 0.75)} {
		b.wave(site, begin*b.nightS, 0)
	}
	b.usualLoad(nightUsers, demand{work: b.nightWork()})
}

// wave takes 30% of the pilots in a scaled minute, and brings them back later. The ways to go take turns, from the first given.
func (b *builder) wave(site []int, begin float64, first int) {
	minute := b.jobS / 75
	for k, i := range shuffled(b, site)[:int(math.Ceil(0.3*float64(len(site))))] {
		at, name := begin+b.between(0, minute), b.Pilots[i].Name
		away := b.between(0.3, 0.8) * b.jobS
		action := []string{scenario.Pause, scenario.Reclaim, scenario.Kill, scenario.Reclaim, scenario.Partition, scenario.Pause}[(first+k)%6]
		if e := b.event(at, action, scenario.KindPilot, name); e.Stops() {
			b.event(at+away, scenario.Join, scenario.KindPilot, name)
		} else {
			e.DurationS = ms(away)
		}
	}
}

// deepQueue runs a night under 400,000 queued jobs of 4,000 users.
func (b *builder) deepQueue() {
	b.layOut(b.unevenShares(b.regions))
	b.steadyReclaims(nil)
	b.usualLoad(allUsers, demand{work: b.nightWork(), shapes: true})
	b.addParked(int(400_000 * min(1, b.size.Scale)))
}
