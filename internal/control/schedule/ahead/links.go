package ahead

import (
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// An errand is a link's copying of one lot.
type errand struct {
	next, end uint64 // the files that it has yet to order
	orders    []order
	moved     float64 // when some of those last landed, or the first was given
	rests     bool    // it found nothing worth copying since the last survey
	shunned   []shun
}

// A shun keeps a link off the lot of a file that did not come. It may be gone, or on tape.
type shun struct {
	file  uint64
	until float64
}

func (e *errand) shuns(l *lot) bool {
	return slices.ContainsFunc(e.shunned, func(s shun) bool { return l.first <= s.file && s.file < l.end })
}

type order struct {
	file       uint64
	size, left int64
	from       *state.Region // nil is the origin
}

// maxOrders bounds those of one link.
const maxOrders = 256

// busy has the sources that jobs draw on, with nil for the origins.
type busy []*state.Region

func (p *Planner) busySources() (sources busy) {
	add := func(from *state.Region) {
		if !slices.Contains(sources, from) {
			sources = append(sources, from)
		}
	}
	for _, r := range p.grid.Regions {
		for _, t := range r.Transfers {
			add(t.From.Region)
		}
		if r.Backlog() > 0 {
			add(nil)
		}
		if r.Uploads > r.Top()/4 || p.grid.Leaving(r) > r.Top() {
			add(r)
		}
	}
	return sources
}

func idle(r *state.Region) bool { return len(r.Caches) > 0 && r.Ordered == 0 && r.Backlog() == 0 }

// lacking returns the parts of a file that r does not hold, and their size.
func (p *Planner) lacking(r *state.Region, id uint64, size int64) (parts uint64, bytes int64) {
	var held state.Blocks
	if f := p.grid.Files[id]; f != nil {
		held = f.In(r)
	}
	return ^held.Parts, held.Lack(&state.File{Size: size}, nil)
}

// ordered reports whether r fetches a file for some job.
func (p *Planner) ordered(r *state.Region, id uint64) bool {
	f := p.grid.Files[id]
	return f != nil && f.Transfer(r) != nil
}

// giveWay forgets the orders that have landed, and withdraws those that hold up a job or do not move.
func (p *Planner) giveWay(sources busy) {
	g := p.grid
	for i, r := range g.Regions {
		e := &p.regions[i].errand
		if len(e.orders) == 0 {
			continue
		}
		stuck := g.Now-e.moved > g.Config.Lease+4*float64(r.Ahead)/r.Top()
		if r.Ahead = 0; stuck {
			e.shunned = append(e.shunned, shun{e.orders[0].file, p.after(0.25)})
			e.end = 0
		}
		kept := e.orders[:0]
		for _, o := range e.orders {
			_, left := p.lacking(r, o.file, o.size)
			if left < o.left {
				e.moved, o.left = g.Now, left
			}
			switch {
			case left == 0 || p.ordered(r, o.file):
			case stuck || !idle(r) || slices.Contains(sources, o.from):
				r.Orders.Unstage, e.next = append(r.Orders.Unstage, o.file), min(e.next, o.file)
			default:
				kept, r.Ahead = append(kept, o), r.Ahead+left
			}
		}
		e.orders = kept
	}
}

// eachLot calls fn with those whose middles are among some files, or else with the one that has the first.
func (p *Planner) eachLot(first, end uint64, fn func(*lot)) {
	for _, l := range p.lots {
		if middle := (l.first + l.end) / 2; first < end && (first <= middle && middle < end || l.first <= first && first < l.end) {
			fn(l)
		}
	}
}

// countErrands has new lots count what links have been sent for.
func (p *Planner) countErrands() {
	for i := range p.regions {
		e := &p.regions[i].errand
		e.rests, e.shunned = false, slices.DeleteFunc(e.shunned, func(s shun) bool { return s.until < p.grid.Now })
		p.eachLot(e.next, e.end, func(l *lot) { l.held[i] = 1 })
	}
}

func (p *Planner) fillLinks(sources busy) {
	for i, r := range p.grid.Regions {
		e := &p.regions[i].errand
		if !idle(r) || e.rests || e.next >= e.end && !p.choose(r, sources) {
			continue
		}
		for ; e.next < e.end && len(e.orders) < maxOrders && float64(r.Ahead) < r.Top()*p.grid.Lookahead(r); e.next++ {
			p.order(r, e.next, sources)
		}
	}
}

// choose gives r's link the lot that gains most for its time, and reports whether there is one.
func (p *Planner) choose(r *state.Region, sources busy) bool {
	own := &p.regions[r.Index]
	if float64(r.Ahead) >= r.Top()*p.grid.Lookahead(r) {
		return false
	}
	paces, fromOrigin := make([]float64, len(p.regions)), p.pace(nil, r, sources)
	for i, from := range p.grid.Regions {
		paces[i] = p.pace(from, r, sources)
	}
	var best *lot
	var most float64
	for _, l := range p.lots {
		worth := p.worth(l, r.Index, p.reach(l))
		if l.held[r.Index] > 0.999 || worth <= margin*own.bar {
			continue
		}
		pace := fromOrigin * (1 - slices.Max(l.held))
		for i, held := range l.held {
			pace = max(pace, held*paces[i])
		}
		if worth *= pace; worth > most && !own.errand.shuns(l) {
			best, most = l, worth
		}
	}
	if own.errand.rests = best == nil; best == nil {
		return false
	}
	own.errand.next, own.errand.end, best.held[r.Index] = best.first, best.end, 1
	return true
}

// pace is the part of r's link that a source could fill, beside the other errands that draw on it.
func (p *Planner) pace(from, r *state.Region, sources busy) float64 {
	if from == r || slices.Contains(sources, from) {
		return 0
	} else if from == nil {
		return 1
	}
	drawn := r.Top()
	for i, other := range p.grid.Regions {
		if other != r && slices.ContainsFunc(p.regions[i].errand.orders, func(o order) bool { return o.from == from }) {
			drawn += other.Top()
		}
	}
	return min(1, from.Top()/drawn)
}

// order has r fetch a file, if it should and can. An origin sends only what no region has.
func (p *Planner) order(r *state.Region, id uint64, sources busy) {
	o := order{file: id, size: p.history.size(id)}
	parts, left := p.lacking(r, id, o.size)
	if o.left = left; left == 0 || p.ordered(r, id) || !r.HasRoom(r.Ahead+o.size, spec.Wanted) {
		return
	}
	stage, best := spec.Stage{File: id, Parts: parts}, p.pace(nil, r, sources)
	if f := p.grid.Files[id]; f != nil && f.Copied(nil) {
		best = 0
		f.EachRegion(func(from *state.Region, held state.Blocks) {
			if pace := p.pace(from, r, sources); held.Covers(nil) && pace > best {
				best, o.from, stage.From = pace, from, from.Name
			}
		})
	}
	if best == 0 {
		return
	}
	e := &p.regions[r.Index].errand
	if len(e.orders) == 0 {
		e.moved = p.grid.Now
	}
	e.orders, r.Ahead, r.Orders.Stage = append(e.orders, o), r.Ahead+left, append(r.Orders.Stage, stage)
}
