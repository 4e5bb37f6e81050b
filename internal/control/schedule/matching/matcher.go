package matching

import (
	"cmp"
	"slices"

	"example.org/tess/internal/control/schedule/staging"
	"example.org/tess/internal/control/schedule/state"
)

// Matcher decides which job a free slot gets, and how much of it.
type Matcher struct {
	*state.Grid
	stager  *staging.Stager
	triages []triage            // by region
	stirred [][state.Tiers]bool // by region, the boards that this Match has found changed
}

// New returns a matcher that binds only what a stager admits.
func New(p *staging.Stager) *Matcher { return &Matcher{Grid: p.Grid, stager: p} }

// Match calls bind for each job that a free pilot should start, and reports whether it should be called again at once.
//
// Every region is served at one tier before any is served at the next, so a job that is warm in one
// region does not go to a free slot in another. Pilots whose network is full are served after all that.
func (m *Matcher) Match(bind func(*state.Job, *state.Pilot)) (more bool) {
	m.stirred = append(m.stirred[:0], make([][state.Tiers]bool, len(m.Regions))...)
	for t := range state.Tiers {
		for _, r := range m.Regions {
			m.matchBoard(r, t, bind)
		}
	}
	for i, r := range m.Regions {
		served := len(r.Fresh) // any that become fresh from here on have yet to see every tier
		for t := range state.Tiers {
			for _, p := range r.Fresh[:served] {
				if p.Congested {
					m.serve(p, t, bind)
				}
			}
			if m.stirred[i][t] {
				m.matchOffers(r, t, true, bind)
			}
		}
		for _, p := range r.Fresh[:served] {
			if p.IsFresh = false; p.Again {
				p.Again = false
				m.Refresh(p)
			} else if !p.Gone && p.Free.Cores > 0 && p.Reserved == nil {
				m.JoinOffer(p)
			}
		}
		r.Fresh = slices.Delete(r.Fresh, 0, served)
	}
	return slices.ContainsFunc(m.Regions, func(r *state.Region) bool { return len(r.Fresh) > 0 || slices.Contains(r.Stirred[:], true) })
}

func (m *Matcher) matchBoard(r *state.Region, t state.Tier, bind func(*state.Job, *state.Pilot)) {
	for i := 0; i < len(r.Fresh); i++ {
		if p := r.Fresh[i]; !p.Congested || p.Reserved != nil {
			m.serve(p, t, bind)
		}
	}
	if r.Stirred[t] {
		r.Stirred[t], m.stirred[r.Index][t] = false, true
		m.matchOffers(r, t, false, bind)
	}
}

// Thousands of pilots may have cores left and no memory for them. In a region with over fewOffers, one such pilot
// asks for all of its shape. They differ in time, disk and host, so each asks for itself once in crampedTurns.
const (
	fewOffers    = 32
	crampedTurns = 61
)

// matchOffers serves r's idle pilots whose network is full, or the others.
func (m *Matcher) matchOffers(r *state.Region, t state.Tier, congested bool, bind func(*state.Job, *state.Pilot)) {
	b := &r.Boards[t]
	if b.Root == nil || congested && r.Congested == 0 {
		return
	}
	r.PruneOffers()
	var spurned []*state.Shape // whose cramped pilots no job would have make room
	for _, o := range r.Offers {
		for misses := 0; o.Congested == congested && misses < min(len(o.Pilots), 2) && b.Root != nil; {
			o.Turn++
			p := o.Pilots[o.Turn%len(o.Pilots)]
			cramped := o.Turn%crampedTurns != 0 && len(r.Offers) > fewOffers && o.Cramped(b)
			if cramped && slices.Contains(spurned, p.Shape) {
				break
			}
			if m.serve(p, t, bind); p.Offer == nil {
				continue
			}
			if misses++; cramped {
				spurned = append(spurned, p.Shape)
			}
		}
	}
}

// serve gives p as many jobs from one board as fit.
func (m *Matcher) serve(p *state.Pilot, t state.Tier, bind func(*state.Job, *state.Pilot)) {
	reposts := map[*state.Job]int{}
	for !p.Gone && p.Free.Cores > 0 {
		j := m.choose(p, t)
		if j == nil {
			return
		}
		if reposts[j] < mostReposts && m.repost(j, p) {
			reposts[j]++
			continue
		}
		jumps := m.Jumps(j, p.Shape.Region)
		j = m.highest(p, m.spread(p, t, m.reread(p, t, j)))
		j.Jumped = jumps
		bind(j, p)
	}
}

// mostReposts is more than a job needs to settle, which is once for each reason. One that still comes first is bound,
// so that two rules which disagree cost some time, and cannot stop the leader.
const mostReposts = 8

// repost posts j again, and reports that, if what it was posted by is out of date.
func (m *Matcher) repost(j *state.Job, p *state.Pilot) bool {
	r := p.Shape.Region
	switch {
	case m.Planned() && p.Reserved != j && j.Outranked() && j.Spots[r.Index].Lane.Seat.Board.Tier() == state.UrgentTier:
		m.PlaceIn(j, r) // it was posted before the job that outranks it came
	case p.Reserved != j && m.Jumps(j, r) && !m.MayJump(j):
		m.PlaceIn(j, r) // or before its user's lead was spent
	case m.outgrown(j, p) || m.JudgeWaysOut(j): // or outputs have piled up or drained since it was posted
		m.stager.ReviewJob(j)
		m.Place(j)
	default:
		return false
	}
	return true
}

// outgrown reviews j if its task has shown, since j was posted, that it writes more than p takes now.
// The sweep would come too late, since short jobs start by the hundred in one of its rounds.
func (m *Matcher) outgrown(j *state.Job, p *state.Pilot) bool {
	takes := m.WritingBand(p)
	if !j.Need.Band.Within(takes) || takes == (state.Band{}) || m.BandOf(j).Within(takes) {
		return false
	}
	m.Review(j)
	return true
}

// Takes reports whether p may start j now, if j fits. That it fits does not say that p has its tags, of which a Size has only a filter.
func (m *Matcher) Takes(p *state.Pilot, j *state.Job) bool {
	return j.Class.TaggedBy(p.Shape) && p.Serves(j) && j.Task.KeptUntil <= m.Now && !j.Task.Owner.Capped &&
		!m.Avoids(j, p) && !m.TooSlow(j, p) && m.stager.Admits(j, p.Shape.Region)
}

// choose returns the job that p should start now, if any.
//
// Narrow jobs would fill every gap and keep a wide one waiting for ever. So when the job that is first
// in line for the whole machine does not fit its free part, and its lane has been overtaken like that
// for a while, the pilot is reserved for it (reserve.go). Any other pilot may still take the job.
func (m *Matcher) choose(p *state.Pilot, t state.Tier) *state.Job {
	r := p.Shape.Region
	p.Free = m.Room(p)
	if p.Reserved != nil {
		return m.chooseReserved(p, t)
	}
	b := &r.Boards[t]
	if b.Root == nil {
		return nil
	}
	takes := func(j *state.Job) bool { return m.Takes(p, j) }
	q := &state.Query{Free: m.Vacant(p), Spare: p.Free, Shape: p.Shape, User: p.Only, Takes: takes, Choosy: m.Slow(p)}
	var band state.Band
	if t != state.UrgentTier {
		band = m.PilotBand(p)
	}
	if p.Free.GPUs == 0 { // cores that stood idle would not free one
		q.Free.GPUs = 0
	}
	q.Free.Band = band
	first := b.First(q)
	if first == nil {
		return nil
	}
	q.Free = p.Free
	q.Free.Band = band
	if j := m.wider(r, t, q, first); j != nil {
		return j
	}
	if first.Need.Fits(p.Free) {
		return m.mix(p, t, *q, m.tenant(p, t, *q, first))
	}
	l := first.Spots[r.Index].Lane
	l.Starved = cmp.Or(l.Starved, m.Now)
	if first.Overtaken = l.Starved; !m.reserves(first, t, m.Now-l.Starved) || followsItsLike(first, p) || !m.MakesRoom(p, first) {
		return b.First(q)
	}
	m.Reserve(p, first)
	return nil
}

// wider returns a job that few slots fit in place of first, if there is room for one whose turn has about come.
// Once other jobs have the room, it can only be had again by leaving slots idle.
func (m *Matcher) wider(r *state.Region, t state.Tier, q *state.Query, first *state.Job) *state.Job {
	if !m.Planned() || t < state.TurnTier || t > state.MobileTier ||
		(first.Need.Tags&state.NarrowBit == 0 || first.Task.Small()) && first.Need.Fits(q.Free) {
		return nil
	}
	wide := *q
	wide.Free.Tags &^= state.NarrowBit
	for t := state.TurnTier; t <= state.MobileTier; t++ {
		j := r.Boards[t].First(&wide)
		switch {
		case j == nil || j.Outranked():
		case t == state.TurnTier && (j.Task.Turn < 2*first.Task.Turn || m.Pressure(j) > m.Weights.Critical):
			return j
		case !m.InTurn(first.Task) && (t == state.TurnTier || j.Task.Owner.Share <= max(first.Task.Owner.Share, m.Waterline)):
			return j
		}
	}
	return nil
}

// MostUrgent returns the most urgent job that could have p if it were empty, of those that are first on their boards.
func (m *Matcher) MostUrgent(p *state.Pilot) (best *state.Job) {
	takes := func(j *state.Job) bool { return m.Takes(p, j) }
	q := &state.Query{Free: m.Vacant(p), Shape: p.Shape, User: p.Only, Takes: takes, Choosy: m.Slow(p)}
	for _, t := range []state.Tier{state.UrgentTier, state.TurnTier} {
		if j := p.Shape.Region.Boards[t].First(q); j != nil && (best == nil || j.Urgency > best.Urgency) {
			best = j
		}
	}
	return best
}
