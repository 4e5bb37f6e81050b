package schedule

import (
	"cmp"
	"slices"
)

// matcher decides which job a free slot gets, and how much of it.
type matcher struct {
	*grid
	stager *stager
}

// newMatcher returns a matcher that binds only what a stager admits.
func newMatcher(p *stager) *matcher { return &matcher{p.grid, p} }

// match calls bind for each job that a free pilot should start, and reports whether it should be called again at once.
//
// Every region is served at one tier before any is served at the next, so a job that is warm in one
// region does not go to a free slot in another. Pilots whose network is full are served after all that.
func (m *matcher) match(bind func(*job, *pilot)) (more bool) {
	for t := range tiers {
		for _, r := range m.regions {
			m.matchBoard(r, t, bind)
		}
	}
	for _, r := range m.regions {
		for _, p := range r.fresh {
			p.isFresh = false
			if !p.gone && p.free.cores > 0 && p.reserved == nil {
				m.joinOffer(p)
			}
		}
		clear(r.fresh)
		r.fresh = r.fresh[:0]
	}
	for _, r := range m.regions {
		for t := range tiers {
			m.matchOffers(r, t, true, bind)
		}
		more = more || len(r.fresh) > 0 || slices.Contains(r.stirred[:], true)
	}
	return more
}

func (m *matcher) matchBoard(r *region, t tier, bind func(*job, *pilot)) {
	for i := 0; i < len(r.fresh); i++ {
		if p := r.fresh[i]; !p.congested || p.reserved != nil {
			m.serve(p, t, bind)
		}
	}
	if r.stirred[t] {
		r.stirred[t] = false
		m.matchOffers(r, t, false, bind)
	}
}

// matchOffers serves r's idle pilots whose network is full, or the others.
func (m *matcher) matchOffers(r *region, t tier, congested bool, bind func(*job, *pilot)) {
	b := &r.boards[t]
	if b.root == nil || congested && r.congested == 0 {
		return
	}
	r.pruneOffers()
	for _, o := range r.offers {
		for misses := 0; o.congested == congested && misses < min(len(o.pilots), 2) && b.root != nil; {
			o.turn++
			p := o.pilots[o.turn%len(o.pilots)]
			m.serve(p, t, bind)
			if p.offer != nil {
				misses++
			}
		}
	}
}

// serve gives p as many jobs from one board as fit.
func (m *matcher) serve(p *pilot, t tier, bind func(*job, *pilot)) {
	for !p.gone && p.free.cores > 0 {
		j := m.choose(p, t)
		if j == nil {
			return
		}
		bind(j, p)
	}
}

// takes reports whether p may start j now, if j fits.
func (m *matcher) takes(p *pilot, j *job) bool {
	u, r := j.task.user, p.shape.region
	whole := j.spots[r.index].absent == 0 || j.streamed == r || !m.planned()
	return !u.capped && (p.only == nil || p.only == u) && (whole || p.machine.Pieces) && !m.avoids(j, p) && m.stager.admits(j, r)
}

// choose returns the job that p should start now, if any.
//
// Narrow jobs would fill every gap and keep a wide one waiting for ever. So when the job that is first
// in line for the whole machine does not fit its free part, and its class has been overtaken like that
// for a while, the pilot is reserved for it and takes nothing else. Any other pilot may still take the job.
func (m *matcher) choose(p *pilot, t tier) *job {
	r := p.shape.region
	p.free.time, p.free.life = m.timeLeft(p), m.life(p.shape)
	if j := p.reserved; j != nil {
		if j.need.time > p.free.time || j.need.life > p.free.life {
			m.unreserve(j)
		} else if j.need.fits(p.free) && m.takes(p, j) {
			return j
		}
		return nil
	}
	b := &r.boards[t]
	if b.root == nil || t == partialTier && m.planned() && !p.machine.Pieces {
		return nil
	}
	takes := func(j *job) bool { return (j.reserved == nil || j.need.fits(p.free)) && m.takes(p, j) }
	first := b.first(&query{free: m.vacant(p), shape: p.shape, user: p.only, takes: takes})
	if first == nil {
		return nil
	}
	q := &query{free: p.free, shape: p.shape, user: p.only, takes: takes}
	if j := m.overtake(r, t, q, first); j != nil {
		return j
	}
	if first.need.fits(p.free) {
		return m.tenant(p, t, *q, first)
	}
	first.class.starved = cmp.Or(first.class.starved, m.now)
	if !m.reserves(first, t) {
		return b.first(q)
	}
	p.reserved, first.reserved, r.reserving = first, p, append(r.reserving, p)
	m.charge(first.task.user, 0, first.need.cores)
	m.leaveOffer(p)
	return nil
}

// reserves reports whether a pilot should make room for j, which is first in line on a board.
func (m *matcher) reserves(j *job, t tier) bool {
	if m.planned() && t >= surplusTier {
		return false
	}
	return m.now-j.class.starved >= m.w.Starve*m.forecast.Typical() || m.planned() && (j.express || j.merge() || m.lag(j.task.user) > m.w.Lag)
}

// overtake returns a job that goes before the first of a board, if there is one.
//
// A favoured user goes before others' jobs of an earlier tier, so that shortening the night only reorders the work of those
// who have most. And room for a job that few slots fit goes to one, if its user's turn has about come: once other
// jobs have the room, it can only be had again by leaving slots idle.
func (m *matcher) overtake(r *region, t tier, q *query, first *job) *job {
	if !m.planned() || t < criticalTier || t > mobileTier {
		return nil
	}
	u := first.task.user
	for later := t + 1; later <= mobileTier; later++ {
		if j := r.boards[later].first(q); j != nil && j.task.user.share < u.share && m.favoured(j.task.user) {
			return j
		}
	}
	if (first.need.tags&narrowBit == 0 || first.task.small()) && first.need.fits(q.free) {
		return nil
	}
	wide := *q
	wide.free.tags &^= narrowBit
	for t := criticalTier; t <= mobileTier; t++ {
		if j := r.boards[t].first(&wide); j != nil && (t == criticalTier || j.task.user.share <= max(u.share, m.waterline)) {
			return j
		}
	}
	return nil
}

// mostUrgent returns the most urgent job that could have p if it were empty, of those that are first on their boards.
func (m *matcher) mostUrgent(p *pilot) (best *job) {
	takes := func(j *job) bool { return j.reserved == nil && m.takes(p, j) }
	q := &query{free: m.vacant(p), shape: p.shape, user: p.only, takes: takes}
	for _, t := range []tier{urgentTier, criticalTier} {
		if j := p.shape.region.boards[t].first(q); j != nil && (best == nil || j.urgency > best.urgency) {
			best = j
		}
	}
	return best
}
