package schedule

import (
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/balance"
)

// mayFetch reports whether r may fetch what it lacks of j's inputs, by any means.
func (p *stager) mayFetch(j *job, r *region) bool {
	sp := &j.spots[r.index]
	return sp.lack > 0 && !sp.barred && len(r.caches) > 0 && p.fits(j, r)
}

// mayStage reports whether r may make j ready by ordering what it lacks.
func (p *stager) mayStage(j *job, r *region) bool {
	return j.streamed == nil && !j.spots[r.index].overflows && p.mayFetch(j, r)
}

// locate works out afresh where j can run, and at what cost.
func (p *stager) locate(j *job) {
	var newest novelty
	if len(j.avoid) > 0 {
		newest = p.newest(j, nil)
	}
	for i, r := range p.regions {
		sp := &j.spots[i]
		sp.overflows, sp.avoided = p.overflows(j, r), newest > samePilot && p.newest(j, r) < newest
	}
	own, cost := j.work()/float64(j.bytes+1), 1e-9
	for _, in := range j.inputs {
		cost += float64(in.file.size) / max(float64(in.file.density), own)
	}
	j.density = float32(float64(j.bytes) / cost)
	j.scattered = p.scattered(j)
	p.rehome(j)
	if p.ration(j) {
		p.rehome(j)
	}
}

// scattered reports whether j could be run in pieces with no copying, but not whole.
func (p *stager) scattered(j *job) bool {
	if !j.divisible() || len(j.inputs) < 2 || j.stride() > j.inputs[0].end-j.inputs[0].first || j.inputs[0].end == j.inputs[1].end || j.cutFrom > j.inputs[0].end {
		return false
	}
	runs := func(r *region) bool { return r.cores > 0 && p.fits(j, r) && !j.spots[r.index].overflows }
	return !slices.ContainsFunc(p.regions, func(r *region) bool { return j.spots[r.index].lack == 0 && runs(r) }) &&
		!slices.ContainsFunc(j.inputs, func(in input) bool {
			return !slices.ContainsFunc(in.file.held, func(h holding) bool { return h.parts == Whole && runs(h.cache.region) })
		})
}

// relack changes what r has neither got nor ordered of f, for all its readers.
func (p *stager) relack(f *file, r *region, change int64) {
	for _, rd := range f.readers {
		rd.job.spots[r.index].lack += change
		p.rehome(rd.job)
	}
}

// rehome gives j its group in the plan, and counts it toward the least loaded region where it is placed.
func (p *stager) rehome(j *job) {
	var home *region
	var lowest float64
	j.nearest, p.costs = nil, p.costs[:0]
	perByte := min(1/float64(j.density+1e-20), p.ratio(j)*float64(j.bytes)/j.work()) / float64(j.bytes+1)
	for i, r := range p.regions {
		sp, cost := &j.spots[i], balance.Impossible
		switch {
		case p.fits(j, r) && (sp.lack == 0 || j.streamed == r || j.scattered && int(sp.absent) < len(j.inputs)):
			cost = balance.Free
			load := r.work
			if r != j.home {
				load += j.work()
			}
			load /= max(r.capacity(), 1)
			if home == nil || load < lowest {
				home, lowest = r, load
			}
		case p.mayFetch(j, r):
			cost = balance.CostOf(float64(sp.lack) * perByte)
			if j.nearest == nil || sp.lack < j.spots[j.nearest.index].lack {
				j.nearest = r
			}
		}
		p.costs = append(p.costs, cost)
	}
	j.setHome(home)
	j.group = p.plan.Move(j.group, p.costs, j.work())
}

// nearness is 1 in the region that lacks least of a job with no home, and falls fast in the others.
func (p *stager) nearness(j *job, r *region) float64 {
	return math.Pow(float64(j.spots[j.nearest.index].lack)/float64(j.spots[r.index].lack), p.w.Near)
}
