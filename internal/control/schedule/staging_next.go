package schedule

import (
	"cmp"
	"slices"
)

// maxTransfers bounds the orders of a link that are moving.
const maxTransfers = 256

// lookahead is how many seconds of its link r has on order. It covers the time from a file's landing to the first
// byte of the next order, and any more would only commit to older plans.
func (p *stager) lookahead(r *region) float64 {
	return max(0.4, 0.2+6*r.roundTrip, min(p.length/100, p.cfg.Lease))
}

// stage keeps each link full, and returns the orders that have gathered.
func (p *stager) stage() (orders []Orders) {
	if p.now == p.metered || p.now >= p.metered+stagePeriod {
		p.fillLinks()
	}
	for _, r := range p.regions {
		if o := r.orders; p.planned() && len(o.Stage)+len(o.Unstage)+len(o.Ranks) > 0 {
			o.Region = r.name
			orders = append(orders, o)
		}
		r.orders = Orders{}
	}
	return orders
}

// stagePeriod is the least time between two looks at the links. The scheduler may be called far more often.
const stagePeriod = 0.015

// fillLinks gives each link its next orders. The regions with least work choose first.
func (p *stager) fillLinks() {
	p.meterPaths()
	var needy []*region
	for _, r := range p.regions {
		p.meter(r, 0)
		p.watch(r)
		if p.planned() && len(r.caches) > 0 && !p.full(r) && (p.now >= r.restUntil || len(r.due) > 0) {
			needy = append(needy, r)
		}
	}
	slices.SortStableFunc(needy, func(a, b *region) int {
		return cmp.Compare(p.plan.Regions[a.index].Finish, p.plan.Regions[b.index].Finish)
	})
	for _, r := range needy {
		for !p.full(r) {
			if !p.next(r) {
				r.restUntil = p.now + min(p.lookahead(r)/8, 1)
				break
			}
		}
	}
}

// full reports whether r's link has enough on order. A slow source fills only the part of it that it can send.
func (p *stager) full(r *region) bool {
	ahead := r.top() * p.lookahead(r)
	if len(r.transfers) >= maxTransfers || float64(r.ordered) < ahead {
		return len(r.transfers) >= maxTransfers
	}
	var covered float64
	for i, t := range r.transfers {
		if !slices.ContainsFunc(r.transfers[:i], func(o *transfer) bool { return o.from == t.from }) {
			covered += min(orderedFrom(r, t.from)/ahead, p.pace(t.from, r))
		}
	}
	return covered >= goodPace
}

// next gives r's link its next order, if there is one to give. Jobs that are due and files of high value take turns, byte for byte.
func (p *stager) next(r *region) bool {
	var best, blocked candidate
	var from *source
	var list, blockedList *candidates
	for i := range r.paths {
		l := &r.paths[i].candidates
		if len(l.files) == 0 || l.files[0].value <= best.value {
			continue
		}
		c, unfit := p.bestThatFits(l, r)
		if unfit.value > blocked.value {
			blocked, blockedList = unfit, l
		}
		if c.value > best.value {
			if o := p.supplier(c.file, r, c.value); o != nil {
				best, from, list = c, o, l
			}
		}
	}
	if blocked.value > 4*best.value { // what fits would only take the room that it waits for
		best = candidate{}
	}
	r.marginal = best.value
	if best.file == nil && blocked.file == nil || r.dueCredit >= 0 {
		if j, f, from := p.nextDue(r); j != nil {
			return p.orderDue(j, f, r, from)
		}
	}
	var whole *job // to be ordered at once
	if l := cmp.Or(list, blockedList); l != nil && p.frugal(r) {
		whole = p.leanest(r, l)
	}
	switch {
	case whole != nil:
	case best.file != nil:
		p.creditDue(r, best.file.size)
		list.taken++
		r.drawing = best.value
		p.order(best.file, r, from)
		return true
	case blocked.file != nil:
		whole = p.closest(blocked.file, r)
	default:
		r.unblocked = p.now
	}
	if whole == nil {
		return false
	}
	bytes := whole.spots[r.index].lack
	if !p.force(whole, r) {
		return false
	}
	p.creditDue(r, bytes)
	return true
}
