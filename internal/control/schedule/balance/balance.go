// Package balance divides the waiting work among regions, so that their slots finish together and their links keep up.
//
// That is a linear program: each core-second runs somewhere, and costs link bytes wherever its inputs are not. This
// package follows its dual. A region has a demand for work, which is higher the sooner it would finish, and its link
// has a toll, which rises until the bytes that the plan sends over it fit in the time that is left. Work goes to the regions
// in proportion to cores × exp(demand − toll × bytes). Being smooth, the plan converges in a few passes from the
// last one, and a second copy is always worth a little, since slots move.
//
// The plan is never carried out as such. It says what a copy is worth (Gain), and what a region should run first (Regret).
package balance

import (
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

// A Group is the waiting jobs that have the same cost in every region. There are far fewer groups than jobs.
type Group struct {
	Work  float64 // core-seconds, which the caller keeps up to date
	costs string
	jobs  int
	index int

	version      int // of the plan that the rest is for
	gain, regret []float32
}

// Region is what the plan is told of a region, and what it says.
type Region struct {
	Cores   float64
	Running float64 // core-seconds that its running jobs have left
	Rate    float64 // of its link

	Finish   float64 // when it will have done its part
	Incoming float64 // the core-seconds of that whose inputs it lacks

	demand, toll float64
	work, bytes  float64
	weights      [256]float64 // by cost; 0 until it is needed
}

// Plan is the division of the work.
type Plan struct {
	Regions []Region
	// Horizon is how long the slots need for all the work, or the links for the bytes that must cross them, if that is longer.
	Horizon float64
	// Fetching is the links' part of that.
	Fetching float64

	groups  []*Group
	byCosts map[string]*Group
	version int
}

// Move takes a job's work from one group, which may be nil, to that of its costs.
func (p *Plan) Move(from *Group, costs []Cost, work float64) *Group {
	if from != nil && from.costs == string(costs) {
		return from
	}
	p.Leave(from, work)
	g := p.byCosts[string(costs)]
	if g == nil {
		if p.byCosts == nil {
			p.byCosts = map[string]*Group{}
		}
		g = &Group{costs: string(costs), index: len(p.groups), version: -1}
		p.groups, p.byCosts[g.costs] = append(p.groups, g), g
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
		delete(p.byCosts, g.costs)
	}
}

// loss is what the link's toll takes off the region's demand for a job. It grows slowly past 300, where exp would soon underflow.
func (r *Region) loss(c Cost) float64 {
	if c == Free {
		return 0
	}
	loss := r.toll * bytesOf(c)
	if loss > 300 {
		return min(300+20*math.Log(loss/300), 600)
	}
	return loss
}

func (r *Region) weight(c Cost) float64 {
	if r.weights[c] == 0 && c != Impossible {
		r.weights[c] = max(r.Cores, 1e-3) * math.Exp(r.demand-r.loss(c))
	}
	return r.weights[c]
}

// maxGroups is how many groups stand for all of them in one pass, and tollRange how far a toll may go from its natural size.
const (
	maxGroups = 8192
	tollRange = 100
)

// Improve makes one pass. A region's demand is 0 if it would finish with the average, and falls by stiffness for each
// factor of e that it is later, and ever faster with convexity. Times count from lead before now.
// Links are given linkShare of the horizon.
func (p *Plan) Improve(stiffness, convexity, linkShare, lead float64) {
	work, unavoidable := p.divide()
	var cores, rate float64
	for i := range p.Regions {
		if r := &p.Regions[i]; r.Cores > 0 {
			cores, rate, work = cores+r.Cores, rate+r.Rate, work+r.Running
		}
	}
	mean := work / max(cores, 1)
	p.Fetching = unavoidable / max(rate, 1)
	p.Horizon = max(mean, p.Fetching)
	natural := max(cores, 1) / max(rate, 1) // the work that a byte must bring for the links to feed all the slots
	for i := range p.Regions {
		r := &p.Regions[i]
		r.Finish = (r.work + r.Running) / max(r.Cores, 1)
		late := math.Pow(min(max((r.Finish+lead)/(mean+lead), 0.1), 10), convexity)
		r.demand += (max(stiffness*(1-late)/convexity, -80) - r.demand) / (1 + min(stiffness*max(late, 1), 100))
		load := (r.bytes + 1) / (r.Rate*max(linkShare*(mean+lead), p.Fetching) + 1)
		if r.toll == 0 {
			r.toll = natural
		}
		r.toll = min(max(r.toll*math.Pow(min(max(load, 0.5), 2), 0.2), natural/tollRange), natural*tollRange)
		clear(r.weights[:])
	}
	p.version++
}

// divide adds up each region's part of the work and of the bytes. It returns all the work, and the bytes that no plan avoids.
func (p *Plan) divide() (work, unavoidable float64) {
	for i := range p.Regions {
		r := &p.Regions[i]
		r.work, r.bytes, r.Incoming = 0, 0, 0
	}
	stride := len(p.groups)/maxGroups + 1
	for at := p.version % stride; at < len(p.groups); at += stride {
		g := p.groups[at]
		sum, least := 0.0, Impossible
		for i, c := range []byte(g.costs) {
			sum, least = sum+p.Regions[i].weight(c), min(least, c)
		}
		if least == Impossible {
			continue
		}
		w := max(g.Work, 0) * float64(stride)
		work += w
		if least != Free {
			unavoidable += w * bytesOf(least)
		}
		for i, c := range []byte(g.costs) {
			r := &p.Regions[i]
			part := r.weights[c] / sum * w
			r.work += part
			if c != Free && part > 0 {
				r.Incoming, r.bytes = r.Incoming+part, r.bytes+part*bytesOf(c)
			}
		}
	}
	return work, unavoidable
}

// alone stands for the gain and the regret of a job that can run in only one region.
const alone = 10

// evaluate compares each region with all the others, for the jobs of g.
func (p *Plan) evaluate(g *Group) {
	n := len(p.Regions)
	if len(g.gain) != n {
		g.gain, g.regret = make([]float32, n), make([]float32, n)
	}
	g.version = p.version
	best, heaviest := -1, -1
	var top, second, rest float64 = math.Inf(-1), math.Inf(-1), 0
	for i, c := range []byte(g.costs) {
		r := &p.Regions[i]
		if c == Impossible {
			continue
		}
		if net := r.demand - r.loss(c); net > top {
			best, top, second = i, net, top
		} else {
			second = max(second, net)
		}
		// The heaviest is left out of the sum, which it could swamp.
		if heaviest < 0 {
			heaviest = i
		} else if w := p.Regions[heaviest].weight(g.costs[heaviest]); r.weight(c) > w {
			heaviest, rest = i, rest+w
		} else {
			rest += r.weight(c)
		}
	}
	for i, c := range []byte(g.costs) {
		r, other, others := &p.Regions[i], top, rest
		if c == Impossible {
			g.gain[i], g.regret[i] = 0, 0
			continue
		}
		if i == best {
			other = second
		}
		if i != heaviest {
			others = max(rest-r.weight(c), 0) + p.Regions[heaviest].weight(g.costs[heaviest])
		}
		g.regret[i] = float32(min(r.demand-other, alone))
		if others == 0 {
			g.gain[i] = float32(alone + 2*r.loss(c))
		} else {
			g.gain[i] = float32(max(math.Log1p(r.weight(Free)/others), 1e-30))
		}
	}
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
