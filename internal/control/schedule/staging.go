package schedule

import (
	"cmp"
	"slices"
)

// A flight is a file that is on order.
type flight struct {
	file   *file
	region *region
	cache  *cache // that it is counted against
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
			if !p.next(r) {
				break
			}
		}
	}
}

// next gives r's link its next order, if there is one to give. Jobs that are due and files of high value take turns, byte for byte.
func (p *planner) next(r *region) bool {
	var best, blocked wish
	var from *outlet
	var list, blockedList *wishList
	r.awaits, r.bid = nil, 0
	if p.lingers(r) {
		j, f, from := p.nextDue(r, true)
		if j == nil {
			r.unblocked = p.now
		}
		return j != nil && p.orderDue(j, f, r, from)
	}
	for i := range r.wishes {
		l := &r.wishes[i]
		if len(l.wishes) == 0 || l.wishes[0].value <= best.value {
			continue
		}
		w, unfit := p.bestThatFits(l, r)
		if unfit.value > blocked.value {
			blocked, blockedList = unfit, l
		}
		if w.value <= best.value {
			continue
		}
		if o := p.supplier(w.file, r, w.value); o != nil {
			best, from, list = w, o, l
		} else if o = p.originOf(w.file); w.value > r.bid && !r.shuns(o) && (!w.file.copied() || !w.file.borrowed(r)) {
			r.awaits, r.bid = o, w.value
		}
	}
	if blocked.value > best.value*holdOut { // what fits would only take the room that it waits for
		best = wish{}
	}
	r.marginal = max(best.value, r.bid)
	if best.file == nil && blocked.file == nil || r.dueCredit >= 0 {
		if j, f, from := p.nextDue(r, false); j != nil {
			return p.orderDue(j, f, r, from)
		}
	}
	var whole *job // to be ordered at once
	if l := cmp.Or(list, blockedList); l != nil && p.frugal(r) {
		whole = p.leanest(r, l)
	}
	switch f := best.file; {
	case r.bid > best.value*holdOut: // its turn at the other origin is worth waiting for
	case whole != nil:
		return p.forceInTurn(whole, r, whole.spots[r.index].lack)
	case f != nil:
		p.creditDue(r, f.size)
		r.awaits = nil
		list.taken++
		r.density += (float64(f.density) - r.density) / 3
		p.order(f, r, from)
		return true
	case blocked.file != nil:
		return p.forceInTurn(p.closest(blocked.file, r), r, blocked.file.size)
	}
	r.unblocked = p.now
	return false
}

// creditDue lets due jobs have as many bytes of r's link as others have just had.
func (p *planner) creditDue(r *region, bytes int64) {
	r.dueCredit = min(r.dueCredit+float64(bytes), r.rate()*p.length/4)
}

// forceInTurn is force, for a job that is not due.
func (p *planner) forceInTurn(j *job, r *region, bytes int64) bool {
	forced := p.force(j, r)
	if forced {
		p.creditDue(r, bytes)
	}
	return forced
}

// orderDue orders f for j, which is due, once there is room for all of j.
func (p *planner) orderDue(j *job, f *file, r *region, from *outlet) bool {
	bytes := f.size
	if p.roomFor(r, j.inputs, j.bytes, 1, p.spared(r)) {
		if r.completing != j { // or f could push out the rest
			r.completing = j
			for _, in := range j.inputs {
				p.promote(in.file, r, NeededSoon)
			}
		}
		p.order(f, r, from)
	} else if bytes = j.spots[r.index].lack; !p.force(j, r) {
		return false
	}
	j.task.user.linkBytes += float64(bytes)
	if !j.express && (j.thrift(r) < 1 || p.frugal(r)) {
		bytes *= dueRefetchCost
	}
	r.dueCredit, r.awaits = max(r.dueCredit, 0)-float64(bytes), nil
	return true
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
	fl := &flight{file: f, region: r, cache: p.owner(f, r), from: from, left: f.bytes(parts), moved: p.now}
	st := f.stake(r)
	st.flight, f.staged = fl, true
	st.feed(-st.fed)
	r.flights = append(r.flights, fl)
	r.flying, fl.cache.ordered, r.unblocked = r.flying+fl.left, fl.cache.ordered+fl.left, p.now
	p.promote(f, r, NeededSoon)
	order := Stage{File: f.id, Parts: parts}
	if from.region != nil {
		order.From = from.name
		p.promote(f, from.region, NeededSoon)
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
	fl.cache.ordered -= bytes
	fl.from.sent += float64(max(bytes, 0))
	if bytes < 0 { // the order does not cover them
		p.cancel(fl)
	} else if fl.left == 0 {
		p.cancel(fl)
		p.rerank(fl.file)
	}
}

// cancel forgets a flight. The cache may still complete it.
func (p *planner) cancel(fl *flight) {
	r := fl.region
	if !fl.stuck {
		r.flying -= fl.left
	}
	fl.cache.ordered -= fl.left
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
