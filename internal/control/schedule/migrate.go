package schedule

import "slices"

// When one region has slots that no waiting job is ready for and another has a queue, a running job whose
// inputs both hold can change sides. That puts an idle slot to work for the price of one checkpoint on the link.

// migrate gives a job that waits in r the slot of a run that an idle region could take over, if it finds one.
func (p *planner) migrate(r *region) (Binding, bool) {
	if r.busy == 0 || !slices.ContainsFunc(r.boards[:], func(b board) bool { return b.root != nil }) {
		return Binding{}, false
	}
	var idle []*region
	for _, to := range p.regions {
		if p.now >= to.expectedUntil {
			to.expected = 0
		}
		if to != r && to.cores-to.busy > to.expected+to.homedCores/2 {
			idle = append(idle, to)
		}
	}
	for n := 0; len(idle) > 0 && n < min(runsSampled, len(r.movable)); n++ {
		v := r.nextMovable()
		if v.job.express || !p.cheapToRestart(v) || v.pilot.reserved != nil || p.left(v) < migrateLeft*p.length {
			continue
		}
		at := slices.IndexFunc(idle, func(to *region) bool { return p.worthCarrying(v, to) && p.couldTake(to, v.job) })
		if at < 0 {
			continue
		}
		if j := p.successor(v); j != nil {
			to := idle[at]
			to.expected, to.expectedUntil = to.expected+v.job.need.cores, p.now+max(p.cfg.Lease/4, p.length/50)
			p.evict([]*run{v})
			return p.bind(j, v.pilot), true
		}
	}
	return Binding{}, false
}

// worthCarrying reports whether v's save would cross r's link quickly, and bring more work than what it delays there.
func (p *planner) worthCarrying(v *run, r *region) bool {
	bytes, left := float64(v.saveBytes), p.left(v)
	return bytes <= r.rate()*left/8 && (r.marginal == 0 || left*float64(v.job.need.cores) > bytes*r.density)
}

// couldTake reports whether r holds the inputs of j, which is running, and has an idle pilot for it.
func (p *planner) couldTake(r *region, j *job) bool {
	if slices.ContainsFunc(j.inputs, func(in input) bool { return in.file.size > 0 && in.file.parts(r) != Whole }) {
		return false
	}
	return slices.ContainsFunc(r.offers, func(o *offer) bool {
		return len(o.pilots) > 0 && j.need.fits(o.pilots[0].free) && j.class.taggedBy(o.shape) && p.serves(o.pilots[0], j)
	})
}

// successor returns the job that would get v's slot.
func (p *planner) successor(v *run) *job {
	pl := v.pilot
	q := query{free: pl.free, shape: pl.shape, user: pl.only, takes: func(j *job) bool { return p.takes(pl, j) }}
	q.free.cores, q.free.memory, q.free.time = q.free.cores+v.job.need.cores, q.free.memory+v.job.need.memory, p.timeLeft(pl)
	for t := range tiers {
		if j := pl.shape.region.boards[t].first(&q); j != nil {
			return j
		}
	}
	return nil
}
