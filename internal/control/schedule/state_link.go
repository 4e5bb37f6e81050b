package schedule

import "cmp"

// link is what is known of the way into a region.
type link struct {
	limit     float64 // the operator's cap; 0 is none
	roundTrip float64
	// The rate is the bytes that arrived over the time that some were awaited. Both fade as that time passes.
	arrived, awaited float64
	peak             float64 // the highest rate so far
	metered          float64 // when that time was last counted

	out     *source // the way out
	uploads float64 // bytes a second of outputs that take it, lately

	transfers []*transfer // that are moving
	stalled   []*transfer // that are stuck or delayed, so that the link goes on without them
	restUntil float64     // it had nothing to order, and does not look again before this
	watchAt   float64     // when those are next looked at
	ordered   int64       // bytes still to come, of those that are moving
	paths     []path      // by source
	rounds    int         // of the sweep that have ended since it has had slots to stage for
	drawing   float64     // the value of its latest order
	marginal  float64     // the value of what it stages now; 0 while it has nothing to stage

	due        []*job
	completing *job    // the due job that it last had a file for
	dueCredit  float64 // bytes that they may take before value has its turn again
	missLoad   float64 // bytes a second that streaming jobs will ask for

	ledger ledger
	orders Orders
}

// A source is where staged bytes come from: an origin, or a region whose caches hold them. All links share its egress.
type source struct {
	name   string
	region *region // nil for an origin
	index  int     // of its path in each link
}

// A path is one source, as one link sees it.
type path struct {
	sent, asked float64 // bytes, lately
	stuck       int     // transfers
	candidates  candidates
}

// path returns the way from o to the link.
func (l *link) path(o *source) *path {
	for len(l.paths) <= o.index {
		l.paths = append(l.paths, path{})
	}
	return &l.paths[o.index]
}

// A transfer is a file that is on order.
type transfer struct {
	file    *file
	region  *region
	cache   *cache // that it is counted against
	from    *source
	left    int64
	moved   float64 // when it was ordered, or last made progress
	stuck   bool    // it has made none for a long time
	delayed *user   // its archive has yet to send it, as from tape, and it counts against this reader
}

// unknownRate is assumed of a link with no cap until it has been measured.
const unknownRate = 10e6

// rate is what the link carries while it is in use.
func (r *region) rate() float64 {
	if r.awaited == 0 {
		return cmp.Or(r.limit, unknownRate)
	}
	// A link that has carried nothing lately still gets an order or two, by which it is measured again.
	return min(max(r.arrived/r.awaited, 1000), cmp.Or(r.limit, never))
}

// top is what the link would draw from an origin that did not hold it back.
func (r *region) top() float64 {
	if r.limit > 0 {
		return r.limit
	}
	return cmp.Or(r.peak, unknownRate)
}

// backlog is the bytes that readers wait for.
func (r *region) backlog() (bytes int64) {
	for _, c := range r.caches {
		bytes += c.backlog
	}
	return bytes
}

// meter counts the time since it was last called, and the bytes that arrived in it.
func (s *grid) meter(r *region, bytes int64) {
	dt := s.now - r.metered
	r.metered = s.now
	if r.ordered == 0 && r.backlog() == 0 {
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
