package schedule

import (
	"cmp"
	"slices"
)

// link is what is known of the way into a region.
type link struct {
	limit float64 // the operator's cap; 0 is none
	// The rate is the bytes that arrived over the time that some were awaited. Both fade as that time passes.
	arrived, awaited float64
	// peak is the highest rate so far.
	peak    float64
	metered float64 // when that time was last counted

	outlet  *outlet // the way out
	uploads float64 // bytes a second of outputs that take it, lately

	flights []*flight
	flying  int64 // bytes still to come, of the flights that are not stuck

	wishes   []wishList // by outlet
	rounds   int        // of the sweep that have ended since it has had slots to stage for
	marginal float64    // the value of what it stages now; 0 while it has nothing to stage
	density  float64    // core-seconds per byte, of what it has staged for its value lately
	awaits   *outlet    // whose egress it waits for, if any
	bid      float64    // the value of what it would stage from there

	due        []*job
	completing *job    // the one that it last had a file for
	dueCredit  float64 // bytes that they may take before value has its turn again
	missLoad   float64 // bytes a second that jobs which are not ready will ask for

	orders Orders
}

// unknownRate is assumed of a link with no cap until it has been measured.
const unknownRate = 10e6

func (r *region) rate() float64 {
	if r.awaited == 0 {
		return cmp.Or(r.limit, unknownRate)
	}
	// A link that has carried nothing lately still gets an order or two, by which it is measured again.
	return min(max(r.arrived/r.awaited, 1000), cmp.Or(r.limit, never))
}

// top is what the link would draw from an origin that did not hold it back.
func (r *region) top() float64 { return cmp.Or(r.limit, r.peak, unknownRate) }

func (r *region) backlog() (bytes int64) {
	for _, c := range r.caches {
		bytes += c.backlog
	}
	return bytes
}

// meter counts the time since it was last called, and the bytes that arrived in it.
func (s *Scheduler) meter(r *region, bytes int64) {
	dt := s.now - r.metered
	r.metered = s.now
	if r.flying == 0 && r.backlog() == 0 {
		dt = 0
	}
	memory := max(s.cfg.Lease/10, 3)
	if r.awaited == 0 && dt > 0 { // the first moments say little, so they are weighed against the assumption
		r.arrived, r.awaited = r.rate()*memory/10, memory/10
	}
	fade := memory / (memory + dt)
	r.arrived, r.awaited = r.arrived*fade+float64(bytes), r.awaited*fade+dt
	if r.awaited > memory/2 && bytes > 0 {
		r.peak = max(r.peak, r.rate())
	}
}

// countLacking adds f to what must cross a link, once for each region that needs it to complete a job with no home.
func (p *planner) countLacking(f *file) {
	var few [8]*region
	needy := few[:0]
	for i := 0; i < len(f.readers); i += f.sample() {
		j := f.readers[i].job
		if r := j.nearest; j.home == nil && r != nil && p.ratio(j) == 1 && !slices.Contains(needy, r) && f.lacks(r) {
			from := p.originOf(f)
			if len(needy) > 0 || f.copied() { // another region can send it, so only the links bear it
				from = p.outletOf(r)
			}
			needy = append(needy, r)
			from.lacking += float64(f.bytes(^f.parts(r)))
		}
	}
}

// timeFetching works out how long the links or the busiest origin need for what this round has counted.
func (p *planner) timeFetching() {
	var bytes, rate float64
	p.fetching = 0
	for _, o := range p.outlets {
		if o.region == nil {
			t := o.lacking / cmp.Or(p.cfg.Egress[o.name], never)
			p.fetching, o.strain = max(p.fetching, t), min(t/p.horizon, 1)
		}
		bytes, o.lacking = bytes+o.lacking, 0
	}
	for _, r := range p.regions {
		if r.capacity > 0 {
			rate += r.rate()
		}
	}
	p.fetching = max(p.fetching, bytes/max(rate, 1))
}

// LinkRate returns what a region's link has been measured to carry while it was in use, or its cap until then.
func (s *Scheduler) LinkRate(region string) float64 {
	for _, r := range s.regions {
		if r.name == region && r.awaited > 0 {
			return r.rate()
		}
	}
	return s.cfg.Links[region]
}
