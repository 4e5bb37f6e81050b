package schedule

import "slices"

// Value alone would leave small tasks, and work on data that little else reads, until last. Such jobs
// fall due instead: each is given to one region, whose link completes it with up to half its bytes.

// maxDue bounds the jobs that are due in one region, and maxDuePerUser those of one user in all.
const (
	maxDue        = 64
	maxDuePerUser = 12
)

// considerDue makes j due if no region has or has ordered its inputs, and it is in a hurry, or has waited too long.
func (p *stager) considerDue(j *job) {
	u := j.task.user
	hurried := j.hurried() && p.ratio(j) == 1 // one that reads little of its files will stream
	if j.home != nil || j.due || j.nearest == nil || !hurried && (u.due >= maxDuePerUser || p.now-j.entered < p.overdue()) {
		return
	}
	var best *region
	var soonest float64
	for _, r := range p.regions {
		if !p.mayStage(j, r) || len(r.due) >= maxDue && !hurried {
			continue
		}
		// Among regions that could have it about as soon, the one whose link has least else to do takes it.
		t := p.dueIn(j, r) * (1 + p.plan.Regions[r.index].Incoming/(r.capacity()*p.length+1))
		if r.cores == 0 {
			t += p.overdue()
		}
		if best == nil || t < soonest {
			best, soonest = r, t
		}
	}
	if best != nil {
		j.due = true
		u.due++
		best.due = append(best.due, j)
	}
}

// dueIn estimates how soon r could have j's inputs, were j due there.
func (p *stager) dueIn(j *job, r *region) float64 {
	bytes := j.spots[r.index].lack
	for _, other := range r.due[:min(len(r.due), maxDue)] {
		if other.due && other != j && (other.express || !j.express) {
			bytes += other.spots[r.index].lack
		}
	}
	return float64(bytes+r.ordered) / r.rate()
}

func (p *stager) undue(j *job) {
	if j.due {
		j.due = false
		j.task.user.due--
	}
}

// nextDue returns a file that r lacks for one of the jobs that are due there: small tasks first, and then
// the user who has had the fewest bytes this way.
func (p *stager) nextDue(r *region) (first *job, next *file, from *source) {
	r.due = slices.DeleteFunc(r.due, func(j *job) bool {
		if j.due && (j.home != nil || !p.mayStage(j, r)) {
			p.undue(j)
		}
		return !j.due
	})
	var least float64
	for _, j := range r.due {
		cost := j.task.user.linkBytes + float64(j.spots[r.index].lack)
		if first != nil && (first.express && !j.express || first.express == j.express && cost >= least) {
			continue
		}
		at := slices.IndexFunc(j.inputs, func(in input) bool { return in.file.lacks(r) })
		if at < 0 || j.task.user.delayed > 0 && !j.express && !j.inputs[at].file.copied() || !p.orderable(j.inputs[at].file) {
			continue
		}
		if o := p.supplier(j.inputs[at].file, r, never); o != nil {
			first, least, next, from = j, cost, j.inputs[at].file, o
		}
	}
	return first, next, from
}

// creditDue lets due jobs have as many bytes of r's link as others have just had.
func (p *stager) creditDue(r *region, bytes int64) {
	r.dueCredit = min(r.dueCredit+float64(bytes), r.rate()*p.length/4)
}

// orderDue orders f for j, which is due, once there is room for all of j.
func (p *stager) orderDue(j *job, f *file, r *region, from *source) bool {
	bytes := f.size
	if p.roomFor(r, j.inputs, j.bytes, 1, p.protected(r)) {
		if r.completing != j { // or f could push out the rest
			r.completing = j
			for _, in := range j.inputs {
				p.promote(in.file, r, NeededSoon)
			}
		}
		p.order(f, r, from)
	} else {
		bytes = j.spots[r.index].lack
		if !p.force(j, r) {
			return false
		}
	}
	j.task.user.linkBytes += float64(bytes)
	if !j.express && (p.thrift(j, r) < 1 || p.frugal(r)) {
		bytes *= 8 // completing jobs one by one is what causes refetches
	}
	r.dueCredit, r.drawing = max(r.dueCredit, 0)-float64(bytes), never
	return true
}
