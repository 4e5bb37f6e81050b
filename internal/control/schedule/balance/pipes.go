package balance

import "math"

// A Flow is some of the bytes that a job moves wherever it runs, unlike those that must be brought to its region first.
type Flow uint8

// The flows.
const (
	Read      Flow = iota // from caches
	Written               // as its output
	Delivered             // the same, if that must leave even a region that could keep it
	Flows
)

// A Level is the bytes of a flow for each core-second, in octaves. At 0 they are too few to matter.
type Level int8

// TopLevel is the highest.
const TopLevel Level = 62

// LevelOf rounds bytes for each core-second.
func LevelOf(bytes float64) Level {
	return Level(min(math.Ilogb(max(bytes*math.Sqrt2, 1)), int(TopLevel)))
}

// Bytes undoes LevelOf.
func (l Level) Bytes() float64 { return float64(int64(1) << (l & 63) &^ 1) }

// Levels are a job's, by flow.
type Levels [Flows]Level

// A region's pipes.
const (
	Serving = iota // from its caches to its pilots
	WayOut
	Pipes
)

// A Pipe carries one flow of all the jobs that run in a region.
type Pipe struct {
	Flow Flow
	Rate float64 // 0 is no known limit
	Owed float64 // bytes of jobs that run or have run, which it has yet to carry

	// Load is the time that it needs for those and for its part of the plan, over the time that the grid needs.
	Load float64

	bytes float64
	price float64 // for each byte of a core-second, off the region's demand
	step  stride
}

// dues is what r's pipes take off its demand for jobs that move so many bytes of each flow.
func (r *Region) dues(flows *[Flows]float64) (dues float64) {
	for i := range r.Pipes {
		p := &r.Pipes[i]
		dues += p.price * flows[p.Flow]
	}
	return dues
}

// A job that takes an even share of a pipe whose Load is 1 pays fullPrice times the stiffness. The price goes with the Load to the power of steepness.
const (
	fullPrice = 0.1
	steepness = 6
)

// chargePipes moves the pipes' prices by one pass. A price is next to nothing while the pipe has time to spare. It rises
// steeply as the pipe would finish after the slots or, if all such pipes would, after those on average.
func (p *Plan) chargePipes(s Shape, lead float64) {
	for k := range Pipes {
		var bytes, rate float64
		for i := range p.Regions {
			r := &p.Regions[i]
			if pipe := &r.Pipes[k]; r.Markets[AnyCore].Cores > 0 && pipe.Rate == 0 {
				rate = math.Inf(1)
			} else if r.Markets[AnyCore].Cores > 0 {
				bytes, rate = bytes+pipe.bytes+pipe.Owed, rate+pipe.Rate
			}
		}
		horizon := max(p.Horizon, bytes/max(rate, 1)) + lead
		for i := range p.Regions {
			r := &p.Regions[i]
			pipe := &r.Pipes[k]
			if pipe.Rate == 0 {
				pipe.Load, pipe.price = 0, 0
				continue
			}
			pipe.Load = (pipe.bytes + pipe.Owed) / pipe.Rate / horizon
			price := fullPrice * s.Stiffness * max(r.Markets[AnyCore].Cores, 1) / pipe.Rate * math.Pow(min(max(pipe.Load, 0.2), 2), steepness)
			if pipe.price == 0 {
				pipe.price = Amount(price)
			}
			pipe.price *= math.Exp(pipe.step.toward(math.Log(price/pipe.price), 0.002, 0.5))
		}
	}
}
