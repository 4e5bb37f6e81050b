package balance

import "math"

// A Kind is what some jobs need of a region, besides their inputs.
type Kind struct {
	Steady bool    // cores that are never reclaimed
	Rare   uint8   // the market of the only machines that can run them, or AnyCore
	Each   float32 // what each of their cores takes of that market
	Levels Levels
}

// The markets of a region. Any but AnyCore is scarce: only some machines are in it, so its jobs may queue while the others idle.
const (
	AnyCore   = iota
	Steady    // the cores that are never reclaimed
	FirstRare // it and the rest stand for whatever the caller likes, such as GPUs or the cores that have a tag
	Markets   = FirstRare + 14
)

// A Market is the cores of one kind in one region, or its GPUs.
type Market struct {
	Cores float64
	// Hunger is what any copy for its jobs gains, since it is running dry while they queue elsewhere or wait for data.
	Hunger float64

	Work float64 // its part of the plan

	// premium is taken off the region's demand, for the jobs that need this kind. It is 0 while they would end with the rest.
	premium float64
	step    stride
	size    float64 // the logarithm of the cores
}

// charge moves a scarce market's premium by one pass. Its queue must end a tail before the night does, since its last jobs have nowhere else to go.
func (m *Market) charge(s Shape, end, lead float64) {
	finish := m.Work/max(m.Cores, 1) + min(s.Tail, m.Work)
	m.premium += m.step.toward(max(-s.demand(finish+lead, end+lead), 0)-m.premium, 0.05, s.Stiffness/4)
}

// Queue is how long a market's waiting work would take, over all regions.
func (p *Plan) Queue(market int) float64 {
	var work, cores float64
	for i := range p.Regions {
		m := &p.Regions[i].Markets[market]
		work, cores = work+m.Work, cores+m.Cores
	}
	return work / max(cores, 1)
}

// bid returns what is left of r's demand for jobs of a kind once they have paid its premiums, and the logarithm of the cores that they can have.
func (r *Region) bid(kind Kind) (demand, size float64) {
	m := &r.Markets[kind.Rare]
	demand, size = r.demand-m.premium, m.size
	if m = &r.Markets[Steady]; kind.Steady {
		demand, size = demand-m.premium, min(size, m.size)
	}
	return demand, size
}

// take gives r some of g's work.
func (r *Region) take(g *Group, work float64) {
	kind := &g.kind
	r.Markets[AnyCore].Work += work
	if kind.Steady {
		r.Markets[Steady].Work += work
	}
	if kind.Rare != AnyCore {
		r.Markets[kind.Rare].Work += work * float64(kind.Each)
	}
	for i := range r.Pipes {
		p := &r.Pipes[i]
		p.bytes += work * g.flows[p.Flow]
	}
}

// demand is that of cores which would finish at a time, when the night does at end.
func (s Shape) demand(finish, end float64) float64 {
	return s.Stiffness * (1 - math.Pow(min(finish/end, 4), s.Convexity)) / s.Convexity
}
