package schedule

import (
	"slices"
)

func (p *stager) newSource(name string, r *region) *source {
	o := &source{name: name, region: r, index: len(p.sources)}
	p.sources = append(p.sources, o)
	return o
}

func (p *stager) originOf(f *file) *source {
	if f.origin != nil {
		return f.origin
	}
	name := p.source.Origin(f.id)
	if at := slices.IndexFunc(p.sources, func(o *source) bool { return o.region == nil && o.name == name }); at >= 0 {
		f.origin = p.sources[at]
	} else {
		f.origin = p.newSource(name, nil)
	}
	return f.origin
}

func (p *stager) wayOut(r *region) *source {
	if r.out == nil {
		r.out = p.newSource(r.name, r)
	}
	return r.out
}

// listing returns the source under which f is listed, so that a busy one hides no file that another could send.
func (p *stager) listing(f *file) *source {
	for _, h := range f.held {
		if h.parts == Whole {
			return p.wayOut(h.cache.region)
		}
	}
	return p.originOf(f)
}

// uploadMemory is for how many leases outputs are remembered. They come in waves, which should not each stop the copying.
const uploadMemory = 5

// uploaded counts the bytes of an output that has left r.
func (p *stager) uploaded(r *region, bytes int64) {
	r.uploads += float64(bytes) / (uploadMemory * p.cfg.Lease)
}

// egress is the rate at which o can send; 0 is no known limit. A region sends only what its outputs leave.
func (p *stager) egress(o *source) float64 {
	if o.region != nil {
		return max(o.region.top()-o.region.uploads, o.region.top()/100)
	}
	return p.cfg.Egress[o.name]
}

// secondHand reports whether r should wait for another region's copy of f, so that origins send little twice:
// it has evicted f, or f only follows jobs that were interrupted.
func secondHand(f *file, r *region) bool {
	return f.evicted(r) != 0 || !slices.ContainsFunc(f.readers, func(rd reader) bool { return !rd.job.interrupted() })
}

// maxStuck is how many of a link's orders with one source may be stuck before that gets no more.
const maxStuck = 8

func givesUpOn(r *region, o *source) bool { return r.path(o).stuck >= maxStuck }

// leastSpare is the part of a region's way out that its outputs must leave for it to send files too.
const leastSpare = 0.4

// supplier returns the source that should send f to r fastest now, or nil if none has room for a file of that value.
// Of equals it prefers the origin, since a region's way out also carries its outputs.
func (p *stager) supplier(f *file, r *region, value float64) (best *source) {
	var most float64
	consider := func(o *source, preference float64) {
		pace := p.pace(o, r)
		if givesUpOn(r, o) || pace < goodPace && orderedFrom(r, o) >= pace*r.top()*p.lookahead(r) {
			return
		}
		if share, ok := p.egressFor(o, r, value); ok && min(pace, share)*preference > most {
			best, most = o, min(pace, share)*preference
		}
	}
	origin, others := p.originOf(f), false
	for _, h := range f.held {
		if h.parts == Whole && h.cache.region != r {
			o := p.wayOut(h.cache.region)
			if p.egress(o) > leastSpare*o.region.top() || givesUpOn(r, origin) || f.evicted(r) != 0 && !p.thrifty(r) {
				others = others || !givesUpOn(r, o)
				consider(o, 1)
			}
		}
	}
	if !others || !secondHand(f, r) {
		consider(origin, 1/goodPace)
	}
	return best
}

// egressFor returns the part of r's link that o could fill beside the links that draw on it now, and whether r may join them.
// Links that shared it would all be slow, so r may only if those whose files are worth more leave it room. The others then
// turn elsewhere at their next file.
func (p *stager) egressFor(o *source, r *region, value float64) (share float64, ok bool) {
	limit := p.egress(o)
	if limit == 0 {
		return 1, true
	}
	var drawn, ahead float64
	for _, other := range p.regions {
		if other != r && orderedFrom(other, o) > 0 {
			drawn += other.top()
			if other.drawing*p.w.Turns >= value {
				ahead += other.top()
			}
		}
	}
	return limit / (drawn + r.top()), ahead == 0 || ahead < limit-r.top()/10
}

// orderedFrom is the bytes that r awaits from o, of orders that are moving.
func orderedFrom(r *region, o *source) (bytes float64) {
	for _, t := range r.transfers {
		if t.from == o {
			bytes += float64(t.left)
		}
	}
	return bytes
}

// copyable reports whether r would now be sent f by another region.
func (p *stager) copyable(f *file, r *region) bool {
	if !f.copied() {
		return false
	}
	o := p.supplier(f, r, r.marginal)
	return o != nil && o.region != nil
}

const (
	// paceMemory is for how many lookaheads a path's pace is remembered, and goodPace is one that fills a link well enough.
	paceMemory = 200
	goodPace   = 0.7
)

// pace is the part of what r has lately asked of o that it has sent. That shows a limit which no cap states: an origin's, or that
// of the network between two regions. It never leaves a link idle, since a slow link makes a good source look slow too.
func (p *stager) pace(o *source, r *region) float64 {
	path, trust := r.path(o), 2*r.top()*p.lookahead(r)
	return min((path.sent+trust)/(path.asked+trust), 1)
}

// meterPaths counts what each link has asked of its sources since the last call. Old counts fade, so a slow source is tried again.
func (p *stager) meterPaths() {
	dt := p.now - p.metered
	if dt == 0 {
		return
	}
	p.metered = p.now
	for _, r := range p.regions {
		fade := 1 / (1 + dt/(paceMemory*p.lookahead(r)))
		for i := range r.paths {
			r.paths[i].sent *= fade
			r.paths[i].asked *= fade
		}
		r.uploads /= 1 + dt/(uploadMemory*p.cfg.Lease)
		if r.backlog() > 0 { // readers go first, so a slow order says nothing of its source
			continue
		}
		for _, t := range r.transfers {
			r.path(t.from).asked += r.top() * dt / float64(len(r.transfers))
		}
	}
}
