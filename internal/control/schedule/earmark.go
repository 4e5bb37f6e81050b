package schedule

import "math"

// A region with many slots behind one link can be fed only with the jobs that carry most work per byte. Every other
// region likes those best too, though it could do with less. So the densest jobs, as many as the needy regions
// can take, are earmarked for them: the others do not count on those, copy them last and run them last.
type earmarks struct {
	density  float64 // from which a job is earmarked
	firmness float64 // up to 1; 0 if the needy regions' links have room for other work too
	// work is the waiting core-seconds that the needy regions could take, by density, as this round has it so far.
	work [densitySteps]float64
}

// Densities are counted in quarters of an octave, around one core-second a megabyte.
const (
	densitySteps   = 256
	stepsPerOctave = 4
)

func densityStep(density float64) int {
	return int(min(max(densitySteps/2+stepsPerOctave*math.Log2(density*1e6), 0), densitySteps-1))
}

func stepDensity(step float64) float64 { return math.Exp2((step-densitySteps/2)/stepsPerOctave) / 1e6 }

// considerEarmark counts j toward this round, and earmarks it if it is dense enough. It leaves j without a home.
func (p *planner) considerEarmark(j *job) {
	p.setHome(j, nil)
	j.earmarked = false
	least := never
	for i, r := range p.regions {
		if r.needy && p.fits(j, r) {
			least = min(least, float64(j.spots[i].lack))
		}
	}
	if least == 0 || least == never {
		return
	}
	density := float64(j.density) * min(float64(j.bytes)/least, 2)
	p.earmarks.work[densityStep(density)] += j.work()
	j.earmarked = density >= p.earmarks.density && !j.express
}

// need is the work that each byte of r's link must bring, for r to be busy until the horizon, times the horizon.
func (p *planner) need(r *region) float64 {
	if len(r.caches) == 0 {
		return 0
	}
	return r.capacity * max(p.horizon-r.level, 0) / r.rate()
}

// reviewEarmarks finds the needy regions, and the density of the last job that would fill them or their links.
func (p *planner) reviewEarmarks() {
	var most, wanted, budget, bytes float64
	for _, r := range p.regions {
		most = max(most, p.need(r))
	}
	for _, r := range p.regions {
		if r.needy = p.need(r) > needyShare*most; r.needy {
			wanted, budget = wanted+r.capacity*(p.horizon-r.level), budget+r.rate()*p.horizon
		}
	}
	e := &p.earmarks
	e.density = never
	for step := densitySteps - 1; step >= 0 && wanted > 0 && bytes < budget; step-- {
		if work := e.work[step]; work > 0 {
			density := stepDensity(float64(step) + 0.5)
			taken := min(work, wanted, (budget-bytes)*density)
			e.density = stepDensity(float64(step))
			wanted, bytes = wanted-taken, bytes+taken/density
		}
	}
	e.firmness = p.slack * ramp(bytes/(budget+1), earmarkFrom, earmarkFull)
	clear(e.work[:])
}

// discount is the part of j's worth that r should not count on.
func (p *planner) discount(j *job, r *region) float64 {
	if j.earmarked && !r.needy {
		return earmarkDiscount * p.earmarks.firmness
	}
	return 0
}

// ownWork is the core-seconds whose home is r, less the discount on those that are earmarked.
func (p *planner) ownWork(r *region) float64 {
	return max(r.work-earmarkDiscount*p.earmarks.firmness*r.earmarked, 0)
}

// ramp rises from 0 where x is from to 1 where it is to.
func ramp(x, from, to float64) float64 { return min(max((x-from)/(to-from), 0), 1) }
