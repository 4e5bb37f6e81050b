package ahead

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// The copies are chosen to raise the sum, over all lots, of the work times the logarithm of the cores that could read it:
// doubling those is worth the same wherever that is done. A first copy is worth more, since it would have to be fetched.

const (
	// coldCores stands for what can still be fetched when the jobs come, as a part of all cores.
	coldCores = 0.02
	// toll is the worth of each byte that links need not carry when the jobs come.
	toll = 5
	// keptShare is the part of a region's caches that is planned. The rest is for what nobody foresaw.
	keptShare = 0.85
	// margin is how many times the bar a new copy must be worth, so that links do not trade copies back and forth.
	margin = 2
)

// A reach is the cores of all who hold a lot, and how many copies they have.
type reach struct{ cores, copies float64 }

func (p *Planner) reach(l *lot) (sum reach) {
	for i, held := range l.held {
		sum = reach{sum.cores + p.regions[i].cores*(held+coldCores), sum.copies + held}
	}
	return sum
}

// without is l's reach if region i had none of it.
func (p *Planner) without(l *lot, i int, all reach) reach {
	return reach{all.cores - p.regions[i].cores*l.held[i], all.copies - l.held[i]}
}

// worth is that of a whole copy of l in region i, for each byte.
func (p *Planner) worth(l *lot, i int, all reach) float64 {
	others := p.without(l, i, all)
	return (l.work*math.Log1p(p.regions[i].cores/others.cores) + toll*l.likely*max(0, 1-others.copies)) / l.bytes
}

// reprice follows a survey.
func (p *Planner) reprice() {
	for i, r := range p.grid.Regions { // machines that leave for the day are expected back
		own := &p.regions[i]
		own.cores = max(r.Capacity(), 1, own.cores*(1-math.Ln2/surveysPerHalfLife))
	}
	reaches := make([]reach, len(p.lots))
	for at, l := range p.lots {
		reaches[at] = p.reach(l)
	}
	for i, r := range p.grid.Regions {
		p.regions[i].bar = p.bar(r, reaches)
	}
}

// bar returns the worth of the best copy in r that does not fit its planned room, or 0 if all do.
func (p *Planner) bar(r *state.Region, reaches []reach) float64 {
	type kept struct{ worth, bytes float64 }
	var copies []kept
	for at, l := range p.lots {
		if held := l.held[r.Index]; held > 0 {
			copies = append(copies, kept{p.worth(l, r.Index, reaches[at]), held * l.bytes})
		}
	}
	slices.SortFunc(copies, func(a, b kept) int { return cmp.Compare(b.worth, a.worth) })
	room := keptShare * float64(r.Space)
	for _, c := range copies {
		if room -= c.bytes; room < 0 {
			return c.worth
		}
	}
	return 0
}

// surplus returns the regions whose copies of l are below their bars. Each that is given up makes the others worth more.
func (p *Planner) surplus(l *lot) (regions []*state.Region) {
	all := p.reach(l)
	for {
		worst, least := -1, 1.0
		for i, held := range l.held {
			if bar := p.regions[i].bar; held > 0 && bar > 0 && !slices.Contains(regions, p.grid.Regions[i]) && p.worth(l, i, all) <= least*bar {
				worst, least = i, p.worth(l, i, all)/bar
			}
		}
		if worst < 0 {
			return regions
		}
		regions, all = append(regions, p.grid.Regions[worst]), p.without(l, worst, all)
	}
}
