package schedule

import (
	"cmp"
	"slices"
)

// preempter decides which running jobs give up their slots, or their unstarted steps.
type preempter struct {
	*grid
	matcher *matcher
	trims   []Trim
}

// newPreempter returns a preempter that makes room for the jobs that a matcher has posted.
func newPreempter(m *matcher) *preempter { return &preempter{grid: m.grid, matcher: m} }

// maxPreempted is how often one job may have to give way.
const maxPreempted = 4

// mayLeave reports whether v could save and leave for little. One that streams would have to win its share of the link again.
func mayLeave(v *run) bool {
	j := v.job
	return v.movable && !j.express && j.streamed == nil && j.preempted < maxPreempted
}

// worst is how long v may have left.
func (p *preempter) worst(v *run) float64 {
	j := v.job
	return p.forecast.Worst(&j.task.runTimes, p.forecast.Length(&j.task.runTimes, j.features)*float64(j.share), j.done+p.now-v.started)
}

// roomOn returns the runs, least urgent first, whose leaving would let j start on pl, if there are such.
func (p *preempter) roomOn(pl *pilot, j *job, givesWay func(*run) bool) (leaving []*run) {
	for _, v := range pl.runs {
		if mayLeave(v) && givesWay(v) {
			leaving = append(leaving, v)
		}
	}
	slices.SortStableFunc(leaving, func(a, b *run) int { return cmp.Compare(p.worst(a), p.worst(b)) })
	free := pl.free
	free.time, free.life = p.timeLeft(pl), p.life(pl.shape)
	for i, v := range leaving {
		free.cores, free.memory = free.cores+v.job.need.cores, free.memory+v.job.need.memory
		if j.need.fits(free) {
			return leaving[:i+1]
		}
	}
	return nil
}

// makeRoom shortens the wait of a pilot that is reserved for a wide job. It returns narrower runs that should leave at once,
// if that is enough. Otherwise it has those that are divisible end with their present steps.
func (p *preempter) makeRoom(pl *pilot) (leaving []*run) {
	j := pl.reserved
	if j == nil || pl.gone || !p.planned() || j.need.fits(pl.free) || !p.matcher.takes(pl, j) {
		return nil
	}
	narrower := func(v *run) bool { return p.width(v.job) < p.width(j) }
	leaving = p.roomOn(pl, j, narrower)
	if leaving != nil {
		return leaving
	}
	free := pl.free
	for _, v := range pl.runs {
		if !j.need.fits(free) && narrower(v) && !v.job.express && v.left > p.length/5 && p.trim(v, 0) {
			free.cores, free.memory = free.cores+v.job.need.cores, free.memory+v.job.need.memory
		}
	}
	return nil
}

// reviewRun has v give up steps if it would end well after the other work of the regions that could take them.
// If v can leave, it returns a waiting job that would otherwise end the night, and the runs that should give way to that.
func (p *preempter) reviewRun(v *run) (successor *job, leaving []*run) {
	j, pl, r := v.job, v.pilot, v.pilot.shape.region
	switch {
	case !p.planned():
	case j.divisible() && v.left > 2*p.shortest(j):
		var pool pool
		for _, other := range p.regions {
			if other == r || len(j.inputs) == 0 || j.inputs[len(j.inputs)-1].file.heldIn(other) {
				pool.add(p.grid, other)
			}
		}
		if pool.idle > 0 && v.left > p.w.Trim*pool.finish() {
			p.trim(v, max(pool.finish(), p.shortest(j)))
		}
	case pl.reserved != nil:
		return pl.reserved, p.makeRoom(pl)
	case mayLeave(v):
		successor = p.matcher.mostUrgent(pl)
		if successor == nil || float64(successor.urgency) < p.w.Preempt*max(p.remaining(), r.queued()) {
			return nil, nil
		}
		limit := float64(successor.urgency) - p.length/3
		return successor, p.roomOn(pl, successor, func(o *run) bool {
			u := o.job.task.user
			return p.worst(o) < limit && p.width(o.job) < p.width(successor)+0.25 && (u == successor.task.user || !p.favoured(u))
		})
	}
	return nil, nil
}

// trim asks v to give up the steps that it would not reach in so many seconds, and reports whether there are any.
func (p *preempter) trim(v *run, keep float64) bool {
	j := v.job
	if !j.divisible() || v.trimming || !v.pilot.machine.Pieces || v.left <= 0 {
		return false
	}
	step := max(v.step, j.next)
	end := j.cutAfter(step, j.part(step, j.end)*keep/v.left)
	if end < j.end {
		v.trimming, p.trims = true, append(p.trims, Trim{ID: j.id, End: end})
	}
	return end < j.end
}

// takeTrims returns those that have been decided since the last call.
func (p *preempter) takeTrims() (trims []Trim) {
	trims, p.trims = p.trims, nil
	return trims
}
