package generate

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"example.org/tess/internal/bench/scenario"
)

// dailyDrift is the deviation of the logarithm of a dataset's popularity from one night to the next.
const dailyDrift = 0.7

// addEarlierNights puts ordinary nights before the one that has been drawn, a day apart. That one stays as it
// is, so it can be compared with itself alone. They are drawn backwards, as popularity walks away from the last night's.
//
// What is new in a night enters the catalogue during the day before, with as much again that nobody reads.
func (b *builder) addEarlierNights() error {
	inUse := slices.DeleteFunc(slices.Clone(b.datasets), func(d *dataset) bool { return d.popularity == 0 || d.cold })
	if len(inUse) < 2 {
		return errors.New("this scenario has no popular datasets, and so no earlier nights")
	}
	b.rng = rand.New(rand.NewPCG(b.seed, uint64(len(b.Jobs))))
	dayS, fresh, added := 288*b.CheckpointIntervalS, b.unheld(), map[scenario.Label]float64{}
	b.ScoredFromS = ms(float64(b.size.Days-1) * dayS)
	b.LimitS += b.ScoredFromS
	for i := range b.Events {
		b.Events[i].TimeS = ms(b.Events[i].TimeS + b.ScoredFromS)
	}
	lives := map[string]scenario.Span{}
	for _, p := range b.Pilots {
		if p.OnlineAtStart {
			lives[p.Name] = scenario.Span{To: b.ScoredFromS}
		}
	}
	b.steadyReclaims(lives)

	var newBytes float64 // each night
	for _, d := range fresh {
		if d.cold {
			newBytes += d.bytes
		}
	}
	var later []scenario.Job
	for night := b.size.Days - 1; ; night-- {
		dusk := ms(float64(night) * dayS)
		for i := range b.Jobs {
			b.Jobs[i].SubmitS = ms(b.Jobs[i].SubmitS + dusk)
		}
		later, b.Jobs = append(b.Jobs, later...), nil
		for _, d := range fresh {
			added[d.files[0].Dataset] = 0
			if night > 0 {
				added[d.files[0].Dataset] = ms(dusk - b.between(1, 14)/24*dayS)
				added[b.newDataset(d.bytes).files[0].Dataset] = ms(dusk - b.between(1, 14)/24*dayS)
			}
		}
		if night == 0 {
			break
		}
		b.datasets, fresh = inUse, b.renew(inUse, newBytes)
		b.usualNight()
		b.settle()
		inUse = slices.DeleteFunc(slices.Clone(inUse), func(d *dataset) bool { return d.cold })
	}
	b.Jobs = later
	late := map[string]bool{}
	for i := range b.Files {
		if at, ok := added[b.Files[i].Dataset]; ok {
			b.Files[i].AddedS, late[b.Files[i].Name] = at, true
		}
	}
	b.Warm = slices.DeleteFunc(b.Warm, func(w scenario.Warm) bool { return late[w.File] })
	return nil
}

// unheld returns the datasets that are new in the last night: those of which no region holds the first file.
func (b *builder) unheld() []*dataset {
	held := map[string]bool{}
	for _, d := range b.datasets {
		held[d.files[0].Name] = false
	}
	for _, w := range b.Warm {
		if _, first := held[w.File]; first {
			held[w.File] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(b.datasets), func(d *dataset) bool { return !d.cold && (d.popularity > 0 || held[d.files[0].Name]) })
}

// renew steps popularity back by a day, and chooses the datasets that were new then: up to so many bytes, and at most half.
func (b *builder) renew(inUse []*dataset, bytes float64) (fresh []*dataset) {
	for _, d := range shuffled(b, inUse) {
		d.popularity *= math.Exp(dailyDrift * b.rng.NormFloat64())
		if d.bytes <= bytes && 2*len(fresh) < len(inUse)-2 {
			d.cold, fresh, bytes = true, append(fresh, d), bytes-d.bytes
		}
	}
	return fresh
}

// plainNight is the load of an ordinary night on the pilots that start online.
func (b *builder) plainNight() {
	online := 0.0
	for _, p := range b.Pilots {
		if p.OnlineAtStart {
			online += float64(p.Slots)
		}
	}
	b.addDemand(demand{work: b.nightWork() * online / b.slots})
	b.addSmallAndBroken()
}
