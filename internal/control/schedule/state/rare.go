package state

import (
	"slices"

	"example.org/tess/internal/control/schedule/balance"
)

// A rarity is what few machines have and some classes of jobs need: GPUs, or some tags. Each has a market in every region.
type rarity struct {
	gpus    bool
	tags    Class   // only its tags count
	load    float64 // the part of the time that is left for which its waiting jobs would keep all those machines busy
	classes int
}

// rareBelow is the part of the grid's cores that a class must fit, not to need rare machines.
const rareBelow = 0.5

// units is what one of a shape's machines adds to the market.
func (y *rarity) units(sh *Shape) int {
	switch {
	case y.classes == 0 || !y.tags.TaggedBy(sh):
		return 0
	case y.gpus:
		return sh.Slot.GPUs
	}
	return sh.Slot.Cores
}

// reviewRarities gives a market to each class that needs rare machines, while there are markets to give.
func (s *Grid) reviewRarities() {
	var had [balance.Markets]bool
	for k := range s.rarities {
		y := &s.rarities[k]
		had[k], y.classes = y.classes > 0, 0
	}
	for _, c := range s.classList {
		gpus := c.Slot.GPUs > 0
		if !gpus && (len(c.Tags) == 0 || c.tagKey == PiecesTag || s.reach(c).cores >= rareBelow*s.Capacity) || len(c.Shapes) == 0 {
			c.rare = balance.AnyCore
			continue
		}
		if c.rare == balance.AnyCore {
			tags := slices.Sorted(slices.Values(Without(slices.Clone(c.Tags), PiecesTag)))
			for k := balance.Markets - 1; k >= balance.FirstRare; k-- {
				if y := &s.rarities[k]; !had[k] {
					c.rare = uint8(k)
				} else if y.gpus == gpus && slices.Equal(y.tags.Tags, tags) {
					c.rare = uint8(k)
					break
				}
			}
			if c.rare == balance.AnyCore {
				continue
			}
			y := &s.rarities[c.rare]
			y.gpus, y.tags.Tags, had[c.rare] = gpus, tags, true
		}
		s.rarities[c.rare].classes++
	}
	for k := balance.FirstRare; k < balance.Markets; k++ {
		s.rarities[k].load = s.Plan.Queue(k) / s.Remaining()
	}
}

// planMarkets tells the plan of r's cores. One that a factory could add counts as half.
func (s *Grid) planMarkets(r *Region, planned *balance.Region) {
	planned.Markets[balance.AnyCore].Cores = r.Capacity()
	for k := balance.Steady; k < balance.Markets; k++ {
		m, y := &planned.Markets[k], &s.rarities[k]
		m.Cores, m.Hunger = 0, 0
		for _, sh := range r.shapes {
			units := y.units(sh)
			if k == balance.Steady && sh.Site == nil {
				units = sh.Slot.Cores
			}
			m.Cores += float64(units) * (float64(sh.Pilots) + float64(sh.Potential)/2)
		}
		if m.Cores > 0 {
			m.Hunger = s.Weights.Hunger * min(y.load, 1) * max(0, 1-r.workByMarket[k]/m.Cores/s.Length/1)
		}
	}
}

// Kind is what j needs of a region, besides its inputs.
func (j *Job) Kind() balance.Kind {
	kind := balance.Kind{Steady: j.Confined(), Rare: j.Class.rare, Levels: j.Need.Band.Levels()}
	if kind.Rare != balance.AnyCore {
		if kind.Each = 1; j.Need.GPUs > 0 {
			kind.Each = float32(j.Need.GPUs) / float32(j.Need.Cores)
		}
	}
	return kind
}
