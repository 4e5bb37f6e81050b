package schedule

import "slices"

// Value alone would leave small tasks, and work on data that little else reads, until last. Such jobs
// fall due instead: each is given to one region, whose link completes it with up to half its bytes.

// maxDue bounds the jobs that are due in one region, and maxDuePerUser those of one user in all.
const (
	maxDue        = 64
	maxDuePerUser = 12
)

// smallWork is the most core-seconds that a task may hold and still count as small.
func (p *planner) smallWork() float64 { return max(4, p.capacity/250) * p.length }

func (p *planner) small(j *job) bool {
	return j.task.small() && float64(j.task.Jobs)*j.work() <= p.smallWork()
}

// greet deals with a job that has just entered the window.
//
// A small task goes before everything else, out of an allowance that lets a user have about a hundredth
// of the grid that way. Splitting a large task into small ones therefore gains almost nothing.
func (p *planner) greet(j *job) {
	if u := j.task.user; p.small(j) {
		u.rushed = max(0, u.rushed-(p.now-u.rushedAt)*p.capacity/100)
		if u.rushedAt = p.now; u.rushed <= 2*p.smallWork() {
			u.rushed += j.work()
			j.express = true
			p.place(j)
		}
	}
	if j.home == nil {
		if p.considerThin(j); j.thin != nil {
			p.level()
			p.place(j)
			return
		}
		p.considerDue(j)
	}
	if j.home == nil || j.home.tight() {
		for _, in := range j.inputs {
			if p.rerank(in.file); j.home == nil {
				p.hurry(in.file)
			}
		}
	}
}

// overdue is the wait after which a job is due, whatever it is worth.
func (p *planner) overdue() float64 { return min(statedWait*p.length, 240*p.cfg.Lease) }

// hurried reports whether j is of a small task, or has run before.
func (j *job) hurried() bool { return j.express || j.id.Attempt > 1 }

// considerDue makes j due if no region has or has ordered its inputs, and it is in a hurry, or has waited too long.
func (p *planner) considerDue(j *job) {
	u, waited, hurried := j.task.user, p.now-j.entered, j.hurried()
	if j.home != nil || j.due || j.nearest == nil {
		return
	}
	if !hurried && (u.due >= maxDuePerUser || waited < p.overdue()) {
		return
	}
	var best *region
	var soonest float64
	for _, r := range p.regions {
		if !p.fits(j, r) || len(r.caches) == 0 || j.spots[r.index].overflows || j.spots[r.index].barred || len(r.due) >= maxDue && !hurried {
			continue
		}
		// Among regions that could have it about as soon, the one whose link has least else to do takes it.
		t := p.dueIn(j, r) * (1 + hungerPenalty*max(0, 1-r.level/p.horizon))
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
func (p *planner) dueIn(j *job, r *region) float64 {
	bytes := j.spots[r.index].lack
	for _, other := range r.due[:min(len(r.due), maxDue)] {
		if other.due && other != j && (other.express || !j.express) {
			bytes += other.spots[r.index].lack
		}
	}
	return float64(bytes+r.flying) / r.rate()
}

func (p *planner) undue(j *job) {
	if j.due {
		j.due = false
		j.task.user.due--
	}
}

// nextDue returns a file that r lacks for one of the jobs that are due there: small tasks first, and then
// the user who has had the fewest bytes this way. A link that lingers takes only those that are in a hurry.
func (p *planner) nextDue(r *region, lingers bool) (first *job, next *file, from *outlet) {
	r.due = slices.DeleteFunc(r.due, func(j *job) bool {
		if j.due && (j.home != nil || !p.fits(j, r) || j.spots[r.index].barred || j.spots[r.index].overflows) {
			p.undue(j)
		}
		return !j.due
	})
	var least float64
	for _, j := range r.due {
		cost := j.task.user.linkBytes + float64(j.spots[r.index].lack)
		if lingers && !j.hurried() || first != nil && (first.express && !j.express || first.express == j.express && cost >= least) {
			continue
		}
		at := slices.IndexFunc(j.inputs, func(in input) bool { return in.file.lacks(r) })
		if at < 0 {
			continue
		}
		bid := max(r.marginal, r.bonus)
		if j.express {
			bid *= 1e6
		}
		if o := p.supplier(j.inputs[at].file, r, bid); o != nil {
			first, least, next, from = j, cost, j.inputs[at].file, o
		}
	}
	return first, next, from
}
