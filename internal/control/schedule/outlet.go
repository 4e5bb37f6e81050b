package schedule

import "slices"

// An outlet is where staged bytes come from: an origin's egress, or the way out of a region whose caches hold them.
// All links share it.
type outlet struct {
	name        string
	region      *region // nil for an origin
	index       int     // of its wish list in each region
	strain      float64 // how long it needs for what only it has, over the horizon
	sent, asked float64 // bytes, lately
	lacking     float64 // bytes that must come from it, as this round has it so far
}

func (p *planner) newOutlet(name string, r *region) *outlet {
	o := &outlet{name: name, region: r, index: len(p.outlets)}
	p.outlets = append(p.outlets, o)
	return o
}

func (p *planner) originOf(f *file) *outlet {
	if f.origin != nil {
		return f.origin
	}
	name := p.source.Origin(f.id)
	if at := slices.IndexFunc(p.outlets, func(o *outlet) bool { return o.region == nil && o.name == name }); at >= 0 {
		f.origin = p.outlets[at]
	} else {
		f.origin = p.newOutlet(name, nil)
	}
	return f.origin
}

func (p *planner) outletOf(r *region) *outlet {
	if r.outlet == nil {
		r.outlet = p.newOutlet(r.name, r)
	}
	return r.outlet
}

// shelf returns the outlet under which wishes for f are listed, so that a busy one hides no file that another could send.
func (p *planner) shelf(f *file) *outlet {
	for _, h := range f.held {
		if h.parts == Whole {
			return p.outletOf(h.cache.region)
		}
	}
	return p.originOf(f)
}

// uploadMemory is for how many leases outputs are remembered. They come in waves, which should not each stop the lending.
const uploadMemory = 5

// Uploaded counts the bytes of an output that has left a region.
func (s *Scheduler) Uploaded(region string, bytes int64) {
	s.region(region).uploads += float64(bytes) / (uploadMemory * s.cfg.Lease)
}

// egress is the rate at which o can send; 0 is no known limit. A region lends only what its outputs leave.
func (p *planner) egress(o *outlet) float64 {
	if o.region != nil {
		return max(o.region.top()-o.region.uploads, o.region.top()/100)
	}
	return p.cfg.Egress[o.name]
}

// copied reports whether some cache holds all of f.
func (f *file) copied() bool {
	return slices.ContainsFunc(f.held, func(h holding) bool { return h.parts == Whole })
}

// borrowed reports whether r should wait for another region's copy of f, so that origins send little twice:
// it has evicted f, or f only follows jobs that were interrupted.
func (f *file) borrowed(r *region) bool {
	return f.evicted(r) != 0 || !slices.ContainsFunc(f.readers, func(rd reader) bool { return !rd.job.interrupted() })
}

// supplier returns the outlet that should send f to r fastest now, or nil if none has room.
//
// The origin is preferred, since a region's way out also carries its outputs, unless it is needed for what only it has.
func (p *planner) supplier(f *file, r *region, value float64) (best *outlet) {
	var most float64
	consider := func(o *outlet, preference float64) {
		pace := p.pace(o, r)
		if limit := p.egress(o); limit > 0 {
			pace = min(pace, limit/(p.drawn(o, r)+r.top()))
		}
		if pace*preference > most && !r.shuns(o) && p.spares(o, r, value) {
			best, most = o, pace*preference
		}
	}
	origin, lenders := p.originOf(f), false
	for _, h := range f.held {
		if h.parts == Whole && h.cache.region != r {
			o := p.outletOf(h.cache.region)
			if p.egress(o) > leastLoan*o.region.top() || r.shuns(origin) || f.evicted(r) != 0 && !r.ledger.thrifty() {
				lenders = lenders || !r.shuns(o)
				consider(o, 1)
			}
		}
	}
	switch {
	case lenders && f.borrowed(r):
	case origin.strain < originNeeded:
		consider(origin, originFirst)
	default:
		consider(origin, originLast)
	}
	return best
}

// lendable reports whether r would now be sent f by another region.
func (p *planner) lendable(f *file, r *region) bool {
	o := p.supplier(f, r, r.marginal)
	return o != nil && o.region != nil
}

// paceMemory is for how many lookaheads an outlet's pace is remembered.
const paceMemory = 20

// pace is the part of what links have lately asked of o that it has sent. That shows a limit which no cap
// states: an origin's, or a region's way out being full of outputs. It only chooses between outlets and
// never leaves a link idle, since a slow link would make a good outlet look slow too.
func (p *planner) pace(o *outlet, r *region) float64 {
	trust := r.top() * p.lookahead() * paceMemory / 8
	return min((o.sent+trust)/(o.asked+trust), 1)
}

// meterOutlets counts what each link has asked of them since the last call. Old counts fade, so a slow outlet is tried again.
func (p *planner) meterOutlets() {
	dt, memory := p.now-p.metered, paceMemory*p.lookahead()
	if p.metered = p.now; dt == 0 {
		return
	}
	fade := memory / (memory + dt)
	for _, o := range p.outlets {
		o.sent, o.asked = o.sent*fade, o.asked*fade
	}
	for _, r := range p.regions {
		r.uploads /= 1 + dt/(uploadMemory*p.cfg.Lease)
		if r.backlog() > 0 { // readers go first, so a slow order says nothing of its outlet
			continue
		}
		for _, fl := range r.flights {
			fl.from.asked += r.top() * dt / float64(len(r.flights))
		}
	}
}

// draws reports whether r's link has an order with o that is moving.
func (r *region) draws(o *outlet) bool {
	return slices.ContainsFunc(r.flights, func(fl *flight) bool { return !fl.stuck && fl.from == o })
}

// drawn is what links other than r's take from o.
func (p *planner) drawn(o *outlet, r *region) (rate float64) {
	for _, other := range p.regions {
		if other != r && other.draws(o) {
			rate += other.top()
		}
	}
	return rate
}

// spares reports whether o has egress for r's link. Links that shared it would all be slow, and the one that
// matters most with them. So they take turns, and the best use goes first: the more valuable, in the region
// with less work. One more link may take what the others leave, unless that slows a much better use.
func (p *planner) spares(o *outlet, r *region, value float64) bool {
	limit := p.egress(o)
	if limit == 0 {
		return true
	}
	claim := func(r *region, value float64) float64 { return value / r.level / r.level }
	own, best, taken := claim(r, value), 0.0, 0.0
	for _, other := range p.regions {
		if other != r && (other.draws(o) || other.awaits == o && claim(other, other.bid) > own) {
			taken, best = taken+other.top(), max(best, claim(other, other.marginal))
		}
	}
	need := 0.95 * r.top()
	if best < holdOut*own {
		need = 0.2 * r.top()
	}
	return taken == 0 || taken+need <= limit
}

// egressPrice is the value of the best use that waits for o's egress.
func (p *planner) egressPrice(o *outlet) (price float64) {
	for _, r := range p.regions {
		if r.awaits == o {
			price = max(price, r.bid)
		}
	}
	return price
}
