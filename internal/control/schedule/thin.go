package schedule

import "slices"

// Some jobs are better fed as they read than staged for: those that stream a small part of each file,
// and those whose inputs would not fit in the caches. They are let into one region without being ready,
// as far as the misses that they are measured to cause fit in a share of its link.

// thinRatio is the share of its inputs' bytes that a job may fetch and still be worth feeding that way.
const thinRatio = 0.6

// rounding is the bytes that caches fetch for each that is read, since they take whole blocks, and a little ahead.
const rounding = 1.5

// appetite is what a streaming task's jobs have been seen to do.
type appetite struct {
	read, of       float64 // bytes that they read, and that their inputs had for the same stretch of their runs
	missed, lacked float64 // bytes that crossed the link for finished jobs, and that their regions lacked
}

// Observe learns from an attempt that is still running.
func (s *Scheduler) Observe(id AttemptID, u Usage) {
	r := s.runs[id]
	if r == nil || r.observed || !r.job.task.Streams {
		return
	}
	if done := u.Computed / s.expected(r.job); done > 0.2 || u.Computed > s.cfg.Lease*saveLeases {
		r.observed = true
		t := &r.job.task.appetite
		t.read, t.of = t.read+float64(u.Read), t.of+float64(r.job.bytes)*min(done, 1)
	}
}

func (s *Scheduler) learnReading(j *job, u *Usage) {
	t := &j.task.appetite
	t.read, t.of = t.read+float64(u.Read), t.of+float64(j.bytes)
	if j.lacked > j.bytes/2 && u.Missed > 0 {
		t.missed, t.lacked = t.missed+float64(u.Missed), t.lacked+float64(j.lacked)
	}
}

// ratio returns the share of what a region lacks that j would fetch, or 1 if its files should be staged whole.
func (p *planner) ratio(j *job) float64 {
	const unseen = 0.3 // a task that has not been seen yet gets the benefit of the doubt
	t, ratio := &j.task.appetite, unseen
	switch {
	case !j.task.Streams:
		return 1
	case t.lacked > 0:
		ratio = max(t.missed/t.lacked, min(t.read/(t.of+1), thinRatio)/2)
	case t.of > 0:
		ratio = rounding * t.read / t.of
	}
	if ratio >= 1 || ratio > thinRatio && !j.deferred { // a refetch is held to what is read
		return 1
	}
	return max(ratio, 1e-3)
}

// missBudget is the rate of misses that r's link is asked to bear. Without a cap the measured rate may
// only show how little was asked, so the budget goes beyond it.
func (r *region) missBudget() float64 {
	if r.limit == 0 {
		return 1.25 * r.rate()
	}
	if r.marginal == 0 {
		return idleMissShare * r.rate()
	}
	return missShare * r.rate()
}

// considerThin lets j into the region where feeding it is worth most, if that beats what the link is staging.
func (p *planner) considerThin(j *job) {
	if j.home == nil && j.nearest == nil {
		return
	}
	ratio := p.ratio(j)
	if ratio == 1 && !slices.ContainsFunc(j.spots, func(sp spot) bool { return sp.overflows }) || len(j.inputs) == 0 {
		return
	}
	staged, late := ratio < 1 && p.stagedAnyway(j), float64(j.urgency) > p.remaining() || p.now-j.entered > p.overdue()
	egress := p.egressPrice(p.originOf(j.inputs[0].file))
	var best *region
	var most, load float64
	for i, r := range p.regions {
		lack := float64(j.spots[i].lack)
		if !p.fits(j, r) || lack == 0 || len(r.caches) == 0 || ratio == 1 && !j.spots[i].overflows || j.spots[i].barred {
			continue
		}
		if !j.hurried() && p.lingers(r) {
			continue
		}
		if r.rounds < 2 && ratio < 1 && !j.express { // what else its link could carry is not known yet
			continue
		}
		rate := ratio * lack / float64(j.length)
		if r.missLoad > 1 && r.missLoad+rate > r.missBudget() {
			continue
		}
		if j.spots[i].overflows && r.through > 0 && !r.spares(0, Wanted) || // one at a time may wait for room to gather
			!j.spots[i].overflows && (staged && r.tight() && !j.express || !p.roomFor(r, j.inputs, j.bytes, ratio, p.sacred(r, j.express))) {
			continue
		}
		value, toBeat := p.gain(j, r, p.lag(j.task.user))*j.work()/(ratio*lack), max(r.marginal, egress)
		switch {
		case j.home != nil && (r.cores-r.busy <= r.homedCores || j.home.level <= r.level):
			continue // a stall is only better than an idle slot
		case j.home == nil && (j.express || late):
			value += toBeat + r.bonus
		case j.home == nil && !staged:
			value += 1.25 * r.bonus
		case p.now-j.entered < 2*sweepPeriod: // the links have not had its files offered yet
			continue
		}
		if !j.express && !late {
			value *= j.thrift(r)
		}
		if r.cores == 0 {
			value /= 4
		}
		if value-toBeat > most {
			best, most, load = r, value-toBeat, rate
		}
	}
	if best != nil {
		j.thin, j.load = best, float32(load)
		if j.spots[best.index].overflows {
			j.through = int64(passingShare * float64(best.space))
		}
		best.missLoad, best.through = best.missLoad+float64(j.load), best.through+j.through
		p.rehome(j)
	}
}

// appetite is the share of each input that j needs room for, which may all be new. Until its task has shown otherwise, that is all.
func (p *planner) appetite(j *job) float64 {
	t := &j.task.appetite
	if t.of == 0 {
		return 1
	}
	return min(max(p.ratio(j), rounding*t.read/t.of), 1)
}

// stagedAnyway reports whether jobs that read all of j's first input are waiting for it too.
func (p *planner) stagedAnyway(j *job) bool {
	f := j.inputs[0].file
	for i := 0; i < len(f.readers); i += f.sample() {
		if other := f.readers[i].job; p.ratio(other) == 1 && other != j {
			return true
		}
	}
	return false
}

func (p *planner) unthin(j *job) {
	if j.thin != nil {
		j.thin.missLoad -= float64(j.load)
		j.thin.through -= j.through
		j.thin, j.through = nil, 0
	}
}
