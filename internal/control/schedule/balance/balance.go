// Package balance divides the waiting work among regions, so that their slots finish together and their links keep up.
//
// That is nearly a linear program: each core-second runs somewhere, and costs link bytes wherever its inputs are not. This
// package follows its dual. A region has a demand for work, which is higher the sooner it would finish, and its link
// has a toll, which is higher the longer it would need for the bytes that the plan sends over it. Work goes to the regions
// in proportion to cores × exp(demand − toll × bytes). Being smooth, the plan converges in a few passes from the
// last one, and a second copy is always worth a little, since slots move. Jobs that need a scarce kind of core
// pay a premium where they would queue for it, and go in proportion to those cores alone.
//
// The plan is never carried out as such. It says what a copy is worth (Gain), and what a region should run first (Regret).
package balance

import (
	"cmp"
	"math"
	"slices"
)

// A Cost is the bytes that must cross a region's link for each core-second of a job to run there, in half octaves.
type Cost = byte

// The costs that are no number of bytes.
const (
	Free       Cost = 0
	Impossible Cost = 255
)

const costBias = 2*127 - 40 // the top ten bits of a float32 are its sign, its exponent plus 127, and a half

// CostOf rounds a positive number of bytes.
func CostOf(bytes float64) Cost {
	return Cost(min(max(int(math.Float32bits(float32(bytes))>>22)-costBias, 1), 254))
}

func bytesOf(c Cost) float64 {
	return float64(math.Float32frombits((uint32(c)+costBias)<<22 | 1<<21))
}

type groupKey struct {
	kind  Kind
	costs string
}

// A Group is the waiting jobs that need the same kind of core, and have the same cost in every region. There are far fewer groups than jobs.
type Group struct {
	Work float64 // core-seconds, which the caller keeps up to date
	groupKey
	flows [Flows]float64 // the bytes of its kind's levels
	jobs  int
	index int

	version      int // of the plan that the rest is for
	gain, regret []float32
}

// Of reports whether g's jobs are of a kind.
func (g *Group) Of(kind Kind) bool { return g.kind == kind }

// Region is what the plan is told of a region, and what it says.
type Region struct {
	Markets [Markets]Market
	Pipes   [Pipes]Pipe
	Running float64 // core-seconds that its running jobs have left
	Rate    float64 // of its link

	Finish   float64 // when it will have done its part
	Incoming float64 // the core-seconds of that whose inputs it lacks

	demand, toll         float64
	bytes                float64
	demandStep, tollStep stride
}

// Plan is the division of the work.
type Plan struct {
	Regions []Region
	// Horizon is how long the slots need for all the work, or the links for the bytes that must cross them, if that is longer.
	Horizon float64
	// Fetching is the links' part of that.
	Fetching float64
	// LinkBound goes from 0, while that is under half of what the slots need, to 1 once it is as much.
	LinkBound float64
	// UsualToll is that of a link which needs its share of the horizon.
	UsualToll float64

	groups  []*Group
	byKey   map[groupKey]*Group
	sample  sample
	version int
	parts   []float64 // of one group
}

// Move takes a job's work from one group, which may be nil, to that of its kind and costs.
func (p *Plan) Move(from *Group, kind Kind, costs []Cost, work float64) *Group {
	if from != nil && from.kind == kind && from.costs == string(costs) {
		return from
	}
	p.Leave(from, work)
	g := p.byKey[groupKey{kind, string(costs)}]
	if g == nil {
		if p.byKey == nil {
			p.byKey = map[groupKey]*Group{}
		}
		g = &Group{groupKey: groupKey{kind, string(costs)}, index: len(p.groups), version: -1}
		for f, l := range kind.Levels {
			g.flows[f] = l.Bytes()
		}
		p.groups, p.byKey[g.groupKey] = append(p.groups, g), g
	}
	g.jobs, g.Work = g.jobs+1, g.Work+work
	return g
}

// Leave takes a job's work out of its group, which may be nil.
func (p *Plan) Leave(g *Group, work float64) {
	if g == nil {
		return
	}
	g.jobs, g.Work = g.jobs-1, g.Work-work
	if g.jobs == 0 {
		last := len(p.groups) - 1
		p.groups[g.index], p.groups[last].index = p.groups[last], g.index
		p.groups = slices.Delete(p.groups, last, last+1)
		delete(p.byKey, g.groupKey)
	}
}

// loss is what the link's toll takes off the region's demand for a job.
func (r *Region) loss(c Cost) float64 {
	switch c {
	case Free:
		return 0
	case Impossible:
		return math.Inf(1)
	}
	return r.toll * bytesOf(c)
}

// share sets p.parts to the part of g that each region gets, and returns the least of its costs.
// Work whose bytes must cross some link is spread more evenly, or it would all follow the least difference in tolls.
func (p *Plan) share(g *Group) (least Cost) {
	least, p.parts = Impossible, p.parts[:0]
	top, spread := math.Inf(-1), 1.0
	for i, c := range []byte(g.costs) {
		r := &p.Regions[i]
		if c == Impossible {
			p.parts = append(p.parts, math.Inf(-1))
			continue
		}
		demand, size := r.bid(g.kind)
		loss := r.loss(c) + r.dues(&g.flows)
		net := demand + size - loss
		if net > top {
			top, spread = net, 1+loss/8
		}
		least, p.parts = min(least, c), append(p.parts, net)
	}
	var sum float64
	for i, net := range p.parts {
		p.parts[i] = 0
		if x := (net - top) / spread; x > -12 {
			p.parts[i] = math.Exp(x)
			sum += p.parts[i]
		}
	}
	for i := range p.parts {
		p.parts[i] /= sum
	}
	return least
}

// Shape is the plan's weights.
type Shape struct {
	Stiffness float64 // how fast a region's demand falls as it would finish later than the average
	Convexity float64 // how much faster it falls for the latest
	LinkShare float64 // the part of the horizon that links are expected to need
	Toll      float64 // of a link that needs that part, for the bytes that would feed an average region, over the stiffness
	Tail      float64 // how long before the night's end the queue for a scarce kind of core should end
}

// Improve makes one pass. Times count from lead before now. Slots are priced against the horizon, and not against
// each other: while the links end the night, a region whose slots would end before them is not worth bytes to relieve.
func (p *Plan) Improve(s Shape, lead float64) {
	work, unavoidable := p.divide()
	var cores, rate float64
	for i := range p.Regions {
		if r := &p.Regions[i]; r.Markets[AnyCore].Cores > 0 {
			cores, rate, work = cores+r.Markets[AnyCore].Cores, rate+r.Rate, work+r.Running
		}
	}
	mean := work / max(cores, 1)
	p.Fetching = unavoidable / max(rate, 1)
	p.Horizon = max(mean, p.Fetching)
	p.LinkBound = min(max(2*p.Fetching/(mean+lead)-1, 0), 1)
	p.UsualToll = s.Toll * s.Stiffness * max(cores, 1) / max(rate, 1)
	var ends [Markets]float64 // rare machines that must work on after the others are compared with each other
	for k := range ends {
		if ends[k] = p.Horizon; k >= FirstRare {
			ends[k] = max(p.Horizon, p.Queue(k))
		}
	}
	for i := range p.Regions {
		r := &p.Regions[i]
		r.Finish = (r.Markets[AnyCore].Work + r.Running) / max(r.Markets[AnyCore].Cores, 1)
		r.demand += r.demandStep.toward(s.demand(r.Finish+lead, p.Horizon+lead)-r.demand, 0.05, s.Stiffness/4)
		for k := range r.Markets {
			m := &r.Markets[k]
			if k != AnyCore && m.Work+m.premium > 0 {
				m.charge(s, ends[k], lead)
			}
			m.size = math.Log(max(m.Cores, 1e-3))
		}
		load := r.bytes / (r.Rate*max(s.LinkShare*(mean+lead), p.Fetching) + 1)
		r.toll = cmp.Or(r.toll, Amount(p.UsualToll))
		r.toll *= math.Exp(r.tollStep.toward(math.Log(p.UsualToll/r.toll)+s.Convexity*math.Log(min(max(load, 0.2), 4)), 0.002, 0.3))
	}
	p.chargePipes(s, lead)
	p.version++
}

// Amount returns x, or 0 if that is negative, infinite or no number. A sum that took in either of the last would never lose it.
func Amount(x float64) float64 {
	if x > 0 && x <= math.MaxFloat64 {
		return x
	}
	return 0
}

// A stride is a price's last change. It grows while the price moves one way and halves when it turns, since the
// work may answer to a price hardly at all, or all at once.
type stride float64

// toward returns the next change of a price that is so far from where the last pass would put it.
// If that is no number the price stays, since every later pass begins from it.
func (s *stride) toward(gap, least, most float64) float64 {
	if Amount(math.Abs(gap)) == 0 {
		gap = 0
	}
	size := math.Abs(float64(*s)) / 2
	if gap*float64(*s) > 0 {
		size *= 2.5
	}
	*s = stride(math.Copysign(min(max(size, least), most, math.Abs(gap)), gap))
	return float64(*s)
}

// divide adds up each region's part of the work and of the bytes. It returns all the work, and the bytes that no plan avoids.
func (p *Plan) divide() (work, unavoidable float64) {
	for i := range p.Regions {
		r := &p.Regions[i]
		r.bytes, r.Incoming, r.Running = 0, 0, Amount(r.Running)
		for kind := range r.Markets {
			r.Markets[kind].Work = 0
		}
		for k := range r.Pipes {
			r.Pipes[k].bytes = 0
		}
	}
	for g, times := range p.sample.of(p.groups) {
		least := p.share(g)
		if least == Impossible {
			continue
		}
		w := Amount(g.Work) * times
		work += w
		if least != Free {
			unavoidable += w * bytesOf(least)
		}
		for i, c := range []byte(g.costs) {
			r := &p.Regions[i]
			part := p.parts[i] * w
			if part == 0 {
				continue
			}
			if r.take(g, part); c != Free {
				r.Incoming, r.bytes = r.Incoming+part, r.bytes+part*bytesOf(c)
			}
		}
	}
	return work, unavoidable
}

// alone stands for the gain and the regret of a job that can run in only one region.
const alone = 1000

// evaluate compares each region with all the others, for the jobs of g.
func (p *Plan) evaluate(g *Group) {
	n := len(p.Regions)
	if len(g.gain) != n {
		g.gain, g.regret = make([]float32, n), make([]float32, n)
	}
	g.version = p.version
	none := rivals{-1, math.Inf(-1), math.Inf(-1)}
	demand, appeal := none, none
	for i, c := range []byte(g.costs) {
		r := &p.Regions[i]
		bid, size := r.bid(g.kind)
		bid -= r.dues(&g.flows) + r.loss(c)
		demand.add(i, bid)
		appeal.add(i, bid+size)
	}
	for i, c := range []byte(g.costs) {
		r := &p.Regions[i]
		bid, size := r.bid(g.kind)
		bid -= r.dues(&g.flows)
		switch other := appeal.best(i); {
		case c == Impossible:
			g.gain[i], g.regret[i] = 0, 0
		case math.IsInf(other, -1):
			g.gain[i], g.regret[i] = float32(alone+2*r.loss(c)), alone
		default:
			g.gain[i], g.regret[i] = float32(softPlus(bid+size-other)+r.Markets[g.kind.Rare].Hunger), float32(bid-demand.best(i))
		}
	}
}

// softPlus is about x if that is large, and falls toward 0 but never to it.
func softPlus(x float64) float64 {
	if x > 16 {
		return x
	}
	return math.Log1p(math.Exp(max(x, -60)))
}

// rivals are the two highest of the regions' bids.
type rivals struct {
	leader        int
	first, second float64
}

func (v *rivals) add(region int, bid float64) {
	if bid > v.first {
		*v = rivals{region, bid, v.first}
	} else {
		v.second = max(v.second, bid)
	}
}

// best returns the highest bid of the other regions.
func (v *rivals) best(region int) float64 {
	if region == v.leader {
		return v.second
	}
	return v.first
}

// Gains says, for each region, what it is worth for each core-second of g that the region have its inputs.
func (p *Plan) Gains(g *Group) []float32 {
	if g.version != p.version || len(g.gain) != len(p.Regions) {
		p.evaluate(g)
	}
	return g.gain
}

// Regret is what would be lost for each core-second if a region that has g's inputs left it to the next best region.
// It is negative if the plan would rather have it there.
func (p *Plan) Regret(g *Group, region int) float64 {
	p.Gains(g)
	return float64(g.regret[region])
}

// Toll is what the bytes that a region lacks cost for each core-second of g. The plan counts on the copies that gain as much.
func (p *Plan) Toll(g *Group, region int) float64 { return p.Regions[region].loss(g.costs[region]) }
