package schedule

import "cmp"

// link is what is known of the way into a region.
type link struct {
	limit float64 // the operator's cap; 0 is none
	// The rate is the bytes that arrived over the time that some were awaited. Both fade as that time passes.
	arrived, awaited float64
	metered          float64 // when that time was last counted

	flights []*flight
	flying  int64 // bytes still to come, of the flights that are not stuck

	wishes   []wishList // by origin
	marginal float64    // the value of what it stages now; 0 while it has nothing to stage
	drawsOn  *origin    // where that comes from

	due       []*job
	dueCredit float64 // bytes that they may take before value has its turn again
	missLoad  float64 // bytes a second that jobs which are not ready will ask for

	kept, keeping int64 // bytes that the caches should not evict, as of the last round and so far in this one
	orders        Orders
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
		r.arrived, r.awaited = r.arrived+r.rate()*memory/10, memory/10
	}
	fade := memory / (memory + dt)
	r.arrived, r.awaited = r.arrived*fade+float64(bytes), r.awaited*fade+dt
}

// overflows reports whether j's inputs are too large for r's caches to keep until it runs.
func (r *region) overflows(j *job) bool {
	var capacity int64
	for _, c := range r.caches {
		if capacity += c.capacity; j.largest > c.capacity/2 {
			return true
		}
	}
	return j.bytes > capacity/3
}

// An origin's egress is shared by all links.
type origin struct {
	name  string
	index int
}

func (p *planner) originOf(f *file) *origin {
	if f.origin != nil {
		return f.origin
	}
	name := p.source.Origin(f.id)
	for _, o := range p.origins {
		if o.name == name {
			f.origin = o
			return o
		}
	}
	f.origin = &origin{name: name, index: len(p.origins)}
	p.origins = append(p.origins, f.origin)
	return f.origin
}

// spares reports whether o has egress left for r, once the links with more valuable uses for it are full.
func (p *planner) spares(o *origin, r *region, value float64) bool {
	limit, taken := p.cfg.Egress[o.name], 0.0
	for _, other := range p.regions {
		if other != r && other.drawsOn == o && other.flying > 0 && other.marginal >= value {
			taken += cmp.Or(other.limit, other.rate())
		}
	}
	return limit == 0 || taken == 0 || taken+cmp.Or(r.limit, r.rate()) <= limit*originSlack
}
