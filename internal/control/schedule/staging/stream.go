package staging

import (
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// Some jobs are better fed as they read than staged for: those that stream a small part of each file, if it is not known
// which, and those whose inputs would not fit in the caches. They are let into one region without being ready,
// as far as the misses that they are measured to cause fit in a share of its link.

// sparse is the share of its inputs' bytes that a job may fetch and still be worth feeding that way.
const sparse = 0.6

// rounding is the bytes that caches fetch for each that is read, since they take whole blocks, and a little ahead.
const rounding = 1.5

// Ratio returns the share of what a region lacks that j would fetch, or 1 if all that should be staged.
func (p *Stager) Ratio(j *state.Job) float64 {
	const unseen = 0.3 // a task that has not been seen yet gets the benefit of the doubt
	t, ratio := &j.Task.Appetite, unseen
	switch {
	case j.Starved, j.Columns != nil, !p.Streams(j):
		return 1
	case t.Lacked > 0:
		ratio = max(t.Missed/t.Lacked, min(t.Read/(t.Of+1), sparse)/2)
	case t.Of > 0:
		ratio = rounding * t.Read / t.Of
	}
	if ratio >= 1 || ratio > sparse && !j.Deferred { // a refetch is held to what is read
		return 1
	}
	return max(ratio, 1e-3)
}

// missBudget is the rate of misses that r's link is asked to bear. Without a cap the measured rate may
// only show how little was asked, so the budget goes beyond it.
func (p *Stager) missBudget(r *state.Region) float64 {
	switch {
	case r.Limit == 0:
		return 1.25 * r.Rate()
	case r.Marginal == 0:
		return 0.8 * r.Rate()
	}
	return p.Weights.Misses * r.Rate()
}

// considerStreaming lets j into the region where fetching what it reads is worth most, if that beats what the link is staging.
// One that cannot wait goes where it would be fed fastest.
func (p *Stager) considerStreaming(j *state.Job) {
	ratio := p.Ratio(j)
	if j.Nearest == nil || !p.Planned() || ratio == 1 && !slices.ContainsFunc(j.Spots, func(sp state.Spot) bool { return sp.Overflows }) {
		return
	}
	own := min(j.ExpectedBytes()/float64(j.Bytes+1), 1) // a piece may have only a part of a file
	staged := ratio < 1 && p.stagedAnyway(j)
	pressed := j.Home == nil && (j.Express || p.Pressure(j) > 1 || p.Now-j.Entered > p.Overdue())
	origin := p.originOf(j.Inputs[0].File)
	var best *state.Region
	var most, load float64
	var booked state.Standing
	for i, r := range p.Regions {
		lack := ratio * own * float64(j.Spots[i].Lack)
		rate := lack / float64(j.Length)
		overflows := j.Spots[i].Overflows
		if !p.mayFetch(j, r) || ratio == 1 && !overflows {
			continue
		}
		standing := p.Standing(j, r)
		switch taken, egress := r.Misses.Before(standing), p.egress(origin); {
		case taken > 1 && (!j.Express || overflows) && taken+rate > p.missBudget(r):
			continue
		case egress > 0 && origin.Misses.Before(standing) > egress/2 && !j.Express: // misses go before all staging, on every link
			continue
		case r.Rounds < 2 && ratio < 1 && !j.Express: // what else its link could carry is not known yet
			continue
		case j.Home != nil && (r.Idle() <= 0 || j.Home.Queued() <= r.Queued()): // a stall is only better than an idle slot
			continue
		case overflows && !mayPassAnother(r):
			continue
		case !overflows && (staged && r.Tight() && !j.Express || !p.roomFor(r, loadOf(j, ratio), p.untouchable(r, j.Express))):
			continue
		}
		// The plan's gain is highest where slots lack work, so by itself it would pile jobs up behind the slowest link.
		value := r.Rate() / (r.Misses.Before(standing) + rate)
		if !pressed {
			value = min(value, 1) * (float64(p.Plan.Gains(j.Group)[i]) + 1e-9) * p.worth(j) / lack
		}
		if r.Cores == 0 {
			value /= 4
		}
		if !pressed {
			value = value*p.thrift(j, r) - r.Marginal
		}
		if value > most {
			best, most, load, booked = r, value, rate, standing
		}
	}
	if best != nil {
		j.Streamed, j.Origin, j.Load, j.Booked = best, origin, float32(load), booked
		if j.Spots[best.Index].Overflows {
			j.Through = best.Space / passingShare
		}
		book(j, 1)
		p.rehome(j)
	}
}

// passingShare is the part of a region's caches that is set aside for a job whose inputs pass through them.
const passingShare = 4

// mayPassAnother reports whether r may set room aside for one more such job. The first may wait for room to gather.
// Later ones must find their own, or they would keep it from starting. The last share is left to other jobs.
func mayPassAnother(r *state.Region) bool {
	return r.Through == 0 || r.Through+2*(r.Space/passingShare) <= r.Space &&
		!slices.ContainsFunc(r.Caches, func(c *state.Cache) bool { return c.Spare(spec.Wanted) <= c.Capacity/passingShare })
}

// StreamLike lets a piece that was cut from j stream where j may.
func (p *Stager) StreamLike(piece, j *state.Job) {
	if j.Streamed != nil {
		piece.Streamed, piece.Origin, piece.Load = j.Streamed, j.Origin, j.Load
		book(piece, 1)
	}
}

// MayRun reports whether j may start in r though it is not ready there.
func (p *Stager) MayRun(j *state.Job, r *state.Region) bool {
	return j.Streamed == r && (!j.Spots[r.Index].Overflows || r.Busy == 0 || r.HasRoom(0, p.untouchable(r, j.Express)))
}

// appetite is the share of each input that j needs room for, which may all be new. Until its task has shown otherwise, that is all.
func (p *Stager) appetite(j *state.Job) float64 {
	t := &j.Task.Appetite
	if t.Of == 0 {
		return 1
	}
	return min(max(p.Ratio(j), rounding*t.Read/t.Of), 1)
}

// stagedAnyway reports whether jobs that read all of j's first input are waiting for it too.
func (p *Stager) stagedAnyway(j *state.Job) bool {
	f := j.Inputs[0].File
	for i := 0; i < len(f.Readers); i += f.Sample() {
		if other := f.Readers[i].Job; p.Ratio(other) == 1 && other.Columns == nil && other != j {
			return true
		}
	}
	return false
}

func (p *Stager) unstream(j *state.Job) {
	if j.Streamed != nil {
		book(j, -1)
		j.Streamed, j.Through = nil, 0
	}
}

// book counts what j asks of the region that it streams in, or with a sign of -1 takes it off.
func book(j *state.Job, sign int64) {
	j.Streamed.Misses[j.Booked] += float64(sign) * float64(j.Load)
	j.Origin.Misses[j.Booked] += float64(sign) * float64(j.Load)
	j.Streamed.Through += sign * j.Through
}
