package schedule

import (
	"cmp"
	"math"
	"slices"
)

// The planner's boards.
const (
	expressTier  tier = iota // interrupted jobs and small tasks, by fair share
	criticalTier             // jobs that would be the night's tail, most urgent first
	plainTier                // by fair share
	yieldedTier              // better run elsewhere, but not worth an idle slot; hardest to move first
)

func (p *planner) ranked(t tier) bool { return t == criticalTier || t == yieldedTier }

// post ranks a user's plain jobs so: small tasks, then those under pressure, and then those that are
// hardest to move. What is easy to move is kept for the end, to fill whichever region then runs dry.
func (p *planner) post(j *job, r *region) (tier, float64) {
	if j.spots[r.index].missing > 0 && (j.thin != r || j.spots[r.index].overflows && !r.spares(0, p.sacred(r, j.express))) {
		return unposted, 0
	}
	if j.express || j.interrupted() || j.displaced > 0 && p.remaining() > endgameRuns*p.length {
		return expressTier, float64(j.task.ID)
	}
	yields, anchor := p.yields(j, r)
	pressure := p.pressure(j)
	yields = yields && pressure < pressureNoYield
	switch {
	case j.thin == r && r.missLoad > r.missBudget()/2: // it holds a share of the link that others wait for
		return criticalTier, -coarse(float64(j.urgency) + p.length)
	case pressure > pressureCritical && !yields && p.light(j.task.user): // or being late would put it behind longer jobs of others
		return criticalTier, -coarse(float64(j.urgency) + lightLead*p.remaining())
	case pressure > pressureCritical && !yields:
		return criticalTier, -coarse(float64(j.urgency))
	case yields && p.lag(j.task.user) < lagNoYield:
		return yieldedTier, -coarse(anchor)
	case p.small(j):
		return plainTier, -never
	case pressure > pressureFirst || j.task.scout == j:
		return plainTier, -coarse(float64(j.urgency))
	}
	return plainTier, coarse(1 / (anchor + 1e-9))
}

// coarse rounds x to a few digits, so that a rank does not change with every sweep.
func coarse(x float64) float64 { return math.Float64frombits(math.Float64bits(x) &^ (1<<47 - 1)) }

// weigh works out how long before the night's end j should be first in line.
func (p *planner) weigh(j *job) {
	length := float64(j.length)
	urgency := p.worst(j, j.done) + ageWeight*(p.now-j.entered) + widthWeight*p.length*min(p.width(j)-1, 2)
	if fit := p.reach(j.class).cores; fit > 0 && fit < p.capacity { // the queue for the few machines that fit it
		urgency += p.scarce[fit] / fit * (1 - fit/p.capacity)
	}
	if !j.saves {
		urgency += unsavedWeight * length
	}
	t := j.task
	if t.finished == 0 {
		urgency += unknownWeight * length
		if t.started { // its task's first job is still running, so they are at least as long as that has taken
			urgency += min(max(0, 1.3*(p.now-t.startedAt)-length), 2*length)
		}
	}
	if float64(t.begun) < scouts && j.home != nil && (t.scout == nil || t.scout.home == nil) {
		t.scout = j
	}
	if t.scout == j && int(t.Jobs) > teachers*(t.begun+1) {
		urgency += scoutWeight * p.length
	}
	j.urgency = float32(urgency)
}

func (p *planner) pressure(j *job) float64 { return float64(j.urgency) / p.remaining() }

func (p *planner) pressed(j *job) bool { return !j.class.steady || p.pressure(j) > pressureRisk }

// lag is the part of its due that u has not had, if u has so much work that one region could not make that up.
func (p *planner) lag(u *user) float64 {
	return max(0, 1-u.share/(p.waterline+1e-9)) * min(1, max(0, u.waiting/(p.work+1)*lagFrom-0.5))
}

func (p *planner) light(u *user) bool { return u.claim() < lightClaim*p.meanClaim }

// favoured reports whether u asks for little, or lags. Such a user's jobs do not give way to cut the tail.
func (p *planner) favoured(u *user) bool {
	return p.light(u) || p.lag(u) > lagFirst
}

// overtake changes the order of a board in two ways.
//
// A user who asks for little, or lags, goes before the critical jobs of others, so that cutting the tail only reorders
// the work of those who have most. And room for a job that few slots fit goes to one, if its user's turn has
// about come: once other jobs have the room, it can only be had again by leaving slots idle.
func (p *planner) overtake(r *region, t tier, q *query, first *job) *job {
	if t != criticalTier && t != plainTier {
		return nil
	}
	if t == criticalTier {
		if j := r.boards[plainTier].first(q); j != nil && p.favoured(j.task.user) {
			return j
		}
	}
	if (first.need.tags&narrowBit == 0 || p.small(first)) && first.need.fits(q.free) {
		return nil
	}
	wide := *q
	wide.free.tags &^= narrowBit
	if j := r.boards[criticalTier].first(&wide); j != nil {
		return j
	}
	if j := r.boards[plainTier].first(&wide); j != nil && j.task.user.share <= max(first.task.user.share, p.waterline)*turnMargin {
		return j
	}
	return nil
}

// drains reports whether the pilot should stand idle until j fits. That is worth more, the later j is.
func (p *planner) drains(pl *pilot, j *job) bool {
	pressure := p.pressure(j)
	if j.express { // a small task cannot wait for its class to starve
		pressure = max(pressure, pressureDrain+10*(p.now-j.entered)/p.length)
	}
	if p.lag(j.task.user) > lagFirst {
		pressure = max(pressure, lagPressure)
	} else if pressure < pressureDrain {
		return false
	}
	ends := slices.SortedStableFunc(slices.Values(pl.runs), func(a, b *run) int { return cmp.Compare(p.left(a), p.left(b)) })
	free, waste, at := pl.free, 0.0, 0.0
	for _, r := range ends {
		if j.need.cores <= free.cores && j.need.memory <= free.memory {
			break
		}
		waste, at = waste+float64(free.cores)*(p.left(r)-at), p.left(r)
		free.cores, free.memory = free.cores+r.job.need.cores, free.memory+r.job.need.memory
	}
	return waste < drainWaste*pressure*pressure*p.length*float64(j.need.cores)
}

// left is how much longer r is expected to run.
func (p *planner) left(r *run) float64 {
	return max(r.started+float64(r.job.length)-p.now, float64(r.job.length)/8)
}
