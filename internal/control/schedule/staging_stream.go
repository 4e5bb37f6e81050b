package schedule

import "slices"

// Some jobs are better fed as they read than staged for: those that stream a small part of each file,
// and those whose inputs would not fit in the caches. They are let into one region without being ready,
// as far as the misses that they are measured to cause fit in a share of its link.

// sparse is the share of its inputs' bytes that a job may fetch and still be worth feeding that way.
const sparse = 0.6

// rounding is the bytes that caches fetch for each that is read, since they take whole blocks, and a little ahead.
const rounding = 1.5

// ratio returns the share of what a region lacks that j would fetch, or 1 if its files should be staged whole.
func (p *stager) ratio(j *job) float64 {
	const unseen = 0.3 // a task that has not been seen yet gets the benefit of the doubt
	t, ratio := &j.task.appetite, unseen
	switch {
	case !j.task.Streams:
		return 1
	case t.lacked > 0:
		ratio = max(t.missed/t.lacked, min(t.read/(t.of+1), sparse)/2)
	case t.of > 0:
		ratio = rounding * t.read / t.of
	}
	if ratio >= 1 || ratio > sparse && !j.deferred { // a refetch is held to what is read
		return 1
	}
	return max(ratio, 1e-3)
}

// missBudget is the rate of misses that r's link is asked to bear. Without a cap the measured rate may
// only show how little was asked, so the budget goes beyond it.
func (p *stager) missBudget(r *region) float64 {
	switch {
	case r.limit == 0:
		return 1.25 * r.rate()
	case r.marginal == 0:
		return 0.8 * r.rate()
	}
	return p.w.Misses * r.rate()
}

// considerStreaming lets j into the region where fetching what it reads is worth most, if that beats what the link is staging.
func (p *stager) considerStreaming(j *job) {
	ratio := p.ratio(j)
	if j.nearest == nil || !p.planned() || ratio == 1 && !slices.ContainsFunc(j.spots, func(sp spot) bool { return sp.overflows }) {
		return
	}
	own := min(j.expectedBytes()/float64(j.bytes+1), 1) // a piece may have only a part of a file
	staged := ratio < 1 && p.stagedAnyway(j)
	pressed := j.home == nil && (j.express || p.pressure(j) > 1 || p.now-j.entered > p.overdue())
	var best *region
	var most, load float64
	for i, r := range p.regions {
		lack := ratio * own * float64(j.spots[i].lack)
		rate := lack / float64(j.length)
		switch overflows := j.spots[i].overflows; {
		case !p.mayFetch(j, r), ratio == 1 && !overflows, r.missLoad > 1 && (!j.express || overflows) && r.missLoad+rate > p.missBudget(r):
			continue
		case r.rounds < 2 && ratio < 1 && !j.express: // what else its link could carry is not known yet
			continue
		case j.home != nil && (r.idle() <= 0 || j.home.queued() <= r.queued()): // a stall is only better than an idle slot
			continue
		case overflows && r.through > 0 && !r.hasRoom(0, Wanted): // one at a time may wait for room to gather
			continue
		case !overflows && (staged && r.tight() && !j.express || !p.roomFor(r, j.inputs, j.bytes, ratio, p.untouchable(r, j.express))):
			continue
		}
		value := (float64(p.plan.Gains(j.group)[i]) + 1e-9) * p.worth(j) / lack
		if r.cores == 0 {
			value /= 4
		}
		if !pressed {
			value = value*p.thrift(j, r) - r.marginal
		}
		if value > most {
			best, most, load = r, value, rate
		}
	}
	if best != nil {
		j.streamed, j.load = best, float32(load)
		if j.spots[best.index].overflows {
			j.through = best.space / 4
		}
		best.missLoad, best.through = best.missLoad+float64(j.load), best.through+j.through
		p.rehome(j)
	}
}

// streamLike lets a piece that was cut from j stream where j may.
func (p *stager) streamLike(piece, j *job) {
	if j.streamed != nil {
		piece.streamed, piece.load = j.streamed, j.load
		piece.streamed.missLoad += float64(piece.load)
	}
}

// mayRun reports whether j may start in r though it is not ready there.
func (p *stager) mayRun(j *job, r *region) bool {
	return j.streamed == r && (!j.spots[r.index].overflows || r.hasRoom(0, p.untouchable(r, j.express)))
}

// appetite is the share of each input that j needs room for, which may all be new. Until its task has shown otherwise, that is all.
func (p *stager) appetite(j *job) float64 {
	t := &j.task.appetite
	if t.of == 0 {
		return 1
	}
	return min(max(p.ratio(j), rounding*t.read/t.of), 1)
}

// stagedAnyway reports whether jobs that read all of j's first input are waiting for it too.
func (p *stager) stagedAnyway(j *job) bool {
	f := j.inputs[0].file
	for i := 0; i < len(f.readers); i += f.sample() {
		if other := f.readers[i].job; p.ratio(other) == 1 && other != j {
			return true
		}
	}
	return false
}

func (p *stager) unstream(j *job) {
	if j.streamed != nil {
		j.streamed.missLoad -= float64(j.load)
		j.streamed.through -= j.through
		j.streamed, j.through = nil, 0
	}
}
