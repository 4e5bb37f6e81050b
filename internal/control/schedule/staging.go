package schedule

import (
	"cmp"
	"slices"
)

// A flight is a file that is on order.
type flight struct {
	file   *file
	region *region
	from   *outlet
	left   int64
	moved  float64 // when it was ordered, or last made progress
	stuck  bool    // it has made none for a long time, so the link goes on without it
}

const (
	// maxFlights bounds the orders of a link, and maxStuck those for one origin that may be stuck before it gets no more.
	maxFlights = 256
	maxStuck   = 8
	// leastLookahead covers the time from a file's landing to the next order's reaching the cache.
	leastLookahead = 0.4
	// keepShare is how much of a region's caches the planner fills with what waiting and running jobs need.
	keepShare = 0.88
)

// lookahead is how many seconds of its link a region has on order. Any more would only commit to older plans.
func (p *planner) lookahead() float64 { return max(leastLookahead, min(p.length/100, p.cfg.Lease)) }

// stage keeps each link full. The regions with least work choose first.
func (p *planner) stage() {
	p.meterOutlets()
	byLevel := slices.SortedStableFunc(slices.Values(p.regions), func(a, b *region) int { return cmp.Compare(a.level, b.level) })
	for _, r := range byLevel {
		p.meter(r, 0)
		p.watchFlights(r)
		for len(r.caches) > 0 && len(r.flights) < maxFlights && float64(r.flying) < r.rate()*p.lookahead() {
			f, from := p.next(r)
			if f == nil {
				break
			}
			p.order(f, r, from)
		}
	}
}

// next chooses the file for r's link. Jobs that are due and files of high value take turns, byte for byte.
func (p *planner) next(r *region) (*file, *outlet) {
	var best wish
	var from *outlet
	var list *wishList
	r.awaits, r.bid = nil, 0
	for i := range r.wishes {
		l := &r.wishes[i]
		if len(l.wishes) == 0 || l.wishes[0].value <= best.value || !r.roomy() {
			continue
		}
		w, ok := p.best(l, r)
		if !ok || w.value <= best.value {
			continue
		}
		if o := p.supplier(w.file, r, w.value); o != nil {
			best, from, list = w, o, l
		} else if o = p.originOf(w.file); w.value > r.bid && !r.shuns(o) {
			r.awaits, r.bid = o, w.value
		}
	}
	r.marginal = max(best.value, r.bid)
	if best.file == nil || r.dueCredit >= 0 {
		if f, from := p.nextDue(r); f != nil {
			r.dueCredit = max(r.dueCredit, 0) - float64(f.size)
			r.awaits = nil
			return f, from
		}
	}
	if r.bid > best.value*holdOut { // its turn at the other origin is worth waiting for
		return nil, nil
	}
	if f := best.file; f != nil {
		r.dueCredit = min(r.dueCredit+float64(f.size), r.rate()*p.length/4)
		r.awaits = nil
		list.taken++
		r.density += (float64(f.density) - r.density) / 3
	}
	return best.file, from
}

// roomy reports whether r's caches can keep more for jobs that wait. If none is placed there, they have to.
func (r *region) roomy() bool {
	var capacity int64
	for _, c := range r.caches {
		capacity += c.capacity
	}
	return float64(r.kept) < keepShare*float64(capacity) || r.homedCores == 0 && r.busy == 0
}

func (r *region) shuns(o *outlet) bool {
	stuck := 0
	for _, fl := range r.flights {
		if fl.stuck && fl.from == o {
			stuck++
		}
	}
	return stuck >= maxStuck
}

func (p *planner) order(f *file, r *region, from *outlet) {
	parts := ^f.parts(r)
	fl := &flight{file: f, region: r, from: from, left: f.bytes(parts), moved: p.now}
	f.stake(r).flight, f.staged = fl, true
	r.flights = append(r.flights, fl)
	r.flying, r.kept, r.keeping = r.flying+fl.left, r.kept+f.size, r.keeping+f.size
	order := Stage{File: f.id, Parts: parts}
	if from.region != nil {
		order.From = from.name
	} else {
		f.fetchedBy |= r.bit()
	}
	r.orders.Stage = append(r.orders.Stage, order)
	for _, rd := range f.readers {
		p.relack(rd.job, r, -fl.left)
	}
	p.level()

	// The other inputs of its readers are worth more now.
	const most = 24
	p.stamp++
	valued := 0
	for i := 0; i < len(f.readers); i += f.sample() {
		j, at := f.readers[i].job, int(f.readers[i].input)
		for _, in := range j.inputs[max(0, at-most):min(len(j.inputs), at+most)] {
			if next := in.file; next.stamp != p.stamp && valued < most && next.lacks(r) {
				next.stamp = p.stamp
				valued++
				p.wish(next, r)
			}
		}
	}
}

// progress notes that some bytes of a flight have landed, or, if they are negative, have been lost again.
func (p *planner) progress(fl *flight, bytes int64) {
	r := fl.region
	p.meter(r, 0)
	if fl.stuck {
		fl.stuck = false
		r.flying += fl.left
	}
	fl.left, fl.moved = fl.left-bytes, p.now
	r.flying -= bytes
	fl.from.sent += float64(max(bytes, 0))
	if bytes < 0 { // the order does not cover them
		p.cancel(fl)
	} else if fl.left == 0 {
		p.cancel(fl)
		p.rank(fl.file, r, NeededSoon)
	}
}

// cancel forgets a flight. The cache may still complete it.
func (p *planner) cancel(fl *flight) {
	r := fl.region
	if !fl.stuck {
		r.flying -= fl.left
	}
	r.flights = without(r.flights, fl)
	fl.file.stake(r).flight = nil
	if fl.left > 0 {
		for _, rd := range fl.file.readers {
			p.relack(rd.job, r, fl.left)
		}
	}
}

// watchFlights lets a link go on past orders that do not move, as when their origin is down or still hashing.
// Much later such an order is withdrawn, so that another region or another try may have the file; at once, if a region could send it.
func (p *planner) watchFlights(r *region) {
	patience := 3*p.lookahead() + float64(r.backlog())/r.top()
	var newest float64
	for i := 0; i < len(r.flights); i++ {
		fl := r.flights[i]
		newest = max(newest, fl.moved) // it may simply be waiting behind an earlier one
		slow := patience + float64(fl.file.size)/32/r.top()
		switch {
		case len(fl.file.readers) == 0 && fl.left == fl.file.size, fl.stuck && p.now-fl.moved > max(10*p.cfg.Lease, 10*slow),
			fl.stuck && fl.from.region == nil && p.lendable(fl.file, r):
			r.orders.Unstage = append(r.orders.Unstage, fl.file.id)
			p.cancel(fl)
			i--
		case !fl.stuck && p.now-newest > slow:
			fl.stuck = true
			r.flying -= fl.left
		}
	}
}

func (p *planner) unavailable(f *file) {
	for _, st := range f.stakes {
		if st.flight != nil {
			p.cancel(st.flight)
		}
	}
}

func (p *planner) reset(r *region) {
	for len(r.flights) > 0 { // their owners may have changed
		p.cancel(r.flights[0])
	}
}
