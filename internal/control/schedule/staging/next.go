package staging

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// maxTransfers bounds the orders of a link that are moving.
const maxTransfers = 256

// lookahead is how many seconds of its link r has on order. It covers the time from a file's landing to the first
// byte of the next order, and any more would only commit to older plans.
func (p *Stager) lookahead(r *state.Region) float64 {
	return max(0.4, 0.2+6*r.RoundTrip, min(p.Length/100, p.Config.Lease))
}

// Stage keeps each link full, and returns the orders that have gathered.
func (p *Stager) Stage(then func()) (orders []spec.Orders) {
	clear(p.owners)
	if p.Now == p.metered || p.Now >= p.metered+stagePeriod {
		p.fillLinks()
		then()
	}
	for _, r := range p.Regions {
		if o := r.Orders; p.Planned() && len(o.Stage)+len(o.Unstage)+len(o.Ranks) > 0 {
			o.Region = r.Name
			orders = append(orders, o)
		}
		r.Orders = spec.Orders{}
	}
	return orders
}

// stagePeriod is the least time between two looks at the links. The scheduler may be called far more often.
const stagePeriod = 0.015

// fillLinks gives each link its next orders. The regions with least work choose first.
func (p *Stager) fillLinks() {
	later := p.Now > p.metered
	p.meterPaths()
	var needy []*state.Region
	for _, r := range p.Regions {
		p.Meter(r, 0)
		if later {
			p.watch(r)
		}
		if p.Planned() && len(r.Caches) > 0 && !p.full(r) && (p.Now >= r.RestUntil || len(r.Due) > 0) {
			needy = append(needy, r)
		}
	}
	slices.SortStableFunc(needy, func(a, b *state.Region) int {
		return cmp.Compare(a.Queued(), b.Queued())
	})
	for _, r := range needy {
		for !p.full(r) {
			if !p.next(r) {
				r.RestUntil = p.Now + min(p.lookahead(r)/8, 1)
				break
			}
		}
	}
}

// A link that draws on mirrors has so many files on order, if they take no more than so many lookaheads.
// Each file comes from one mirror, and the link would stand idle whenever that one is busy.
const abreast = 4

// full reports whether r's link has enough on order. A slow source fills only the part of it that it can send.
func (p *Stager) full(r *state.Region) bool {
	ahead := r.Top() * p.lookahead(r)
	mirrored := func(t *state.Transfer) bool { return t.From.Mirrored }
	if len(r.Transfers) < abreast && float64(r.Ordered) < abreast*ahead && slices.ContainsFunc(r.Transfers, mirrored) {
		return false
	}
	if len(r.Transfers) >= maxTransfers || float64(r.Ordered) < ahead {
		return len(r.Transfers) >= maxTransfers
	}
	var covered float64
	for _, o := range p.sources {
		if ordered := orderedFrom(r, o); ordered > 0 {
			covered += min(ordered/ahead, p.pace(o, r))
		}
	}
	return covered >= goodPace
}

// next gives r's link its next order, if there is one to give. Jobs that are due and files of high value take turns, byte for byte.
func (p *Stager) next(r *state.Region) bool {
	var best, blocked choice
	var from *state.Source
	var marginal float64 // also of a file whose source is busy, or streaming jobs would crowd in there
	var list, blockedList *state.Candidates
	for i := range r.Paths {
		l := &r.Paths[i].Candidates
		if len(l.Files) == 0 || l.Files[0].Value <= best.Value {
			continue
		}
		c, unfit := p.bestThatFits(l, r)
		if unfit.Value > blocked.Value {
			blocked, blockedList = unfit, l
		}
		marginal = max(marginal, c.Value)
		if c.Value > best.Value {
			if o := p.supplier(c.File, c.want, r, c.Value); o != nil {
				best, from, list = c, o, l
			}
		}
	}
	if blocked.Value > 4*best.Value { // what fits would only take the room that it waits for
		best = choice{}
	}
	r.Marginal = marginal
	if best.File == nil && blocked.File == nil || r.DueCredit >= 0 {
		if j, f, from := p.nextDue(r); j != nil {
			return p.orderDue(j, f, r, from)
		}
	}
	var whole *state.Job // to be ordered at once
	if l := cmp.Or(list, blockedList); l != nil && p.frugal(r) {
		whole = p.leanest(r, l)
	}
	switch {
	case whole != nil:
	case best.File != nil:
		p.creditDue(r, best.bytes)
		list.Taken++
		r.Drawing = best.Value
		p.order(best.File, best.want, r, from)
		return true
	case blocked.File != nil:
		whole = p.closest(blocked.File, r)
	default:
		r.Unblocked = p.Now
	}
	if whole == nil {
		return false
	}
	bytes := whole.Spots[r.Index].Lack
	if !p.force(whole, r) {
		return false
	}
	p.creditDue(r, bytes)
	return true
}
