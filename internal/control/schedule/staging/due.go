package staging

import (
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/spec"
	"example.org/tess/internal/control/schedule/state"
)

// Value alone would leave small tasks, and work on data that little else reads, until last. Such jobs
// fall due instead: each is given to one region, whose link completes it with up to half its bytes.

// maxDue bounds the jobs that are due in one region, and maxDuePerUser those of one user in all.
const (
	maxDue        = 64
	maxDuePerUser = 12
)

// considerDue makes j due if no region has or has ordered its inputs, and it is in a hurry, or has waited too long.
// If it is due already, it moves to a region that lacks less and would have them in half the time. The first choice may
// have been made before that region's pilots or caches were heard from, or while its link was busy.
func (p *Stager) considerDue(j *state.Job) {
	u := j.Task.Owner
	hurried := j.Hurried() && p.Ratio(j) == 1 // one that reads little of its files will stream
	if j.Home != nil || j.Nearest == nil || j.Due == nil && !hurried && (u.Due >= maxDuePerUser || p.Now-j.Entered < p.patience(j)) {
		return
	}
	var best *state.Region
	soonest, most := state.Never, int64(math.MaxInt64)
	if r := j.Due; r != nil {
		if most = j.Spots[r.Index].Lack; j.Spots[j.Nearest.Index].Lack >= most {
			return
		}
		soonest = p.dueCost(j, r) / 2
	}
	for _, r := range p.Regions {
		if j.Spots[r.Index].Lack >= most || !p.mayStage(j, r) || len(r.Due) >= maxDue && !hurried {
			continue
		}
		if t := p.dueCost(j, r); t < soonest {
			best, soonest = r, t
		}
	}
	if best != nil {
		if j.Due != nil {
			j.Due.Due = state.Without(j.Due.Due, j)
			p.undue(j)
		}
		j.Due = best
		u.Due++
		best.Due = append(best.Due, j)
	}
}

// patience is how long j waits for its inputs to be worth their place on a link. In a task that is in turn, and whose inputs are
// little for the link, that is about as long as they all take. It grows with the square of that, so larger tasks soon gain nothing.
func (p *Stager) patience(j *state.Job) float64 {
	if !p.InTurn(j.Task) || p.Ratio(j) < 1 {
		return p.Overdue()
	}
	takes := float64(j.Task.Jobs) * float64(j.Spots[j.Nearest.Index].Lack) / j.Nearest.Rate()
	return min(p.Overdue(), takes*(1+takes/p.Length))
}

// dueCost is the time by which regions are compared. Among those that could have j about as soon, the one whose link has least else to do takes it.
func (p *Stager) dueCost(j *state.Job, r *state.Region) float64 {
	t := p.DueIn(j, r) * (1 + p.Plan.Regions[r.Index].Incoming/(r.Capacity()*p.Length+1))
	t += notNearest * p.Plan.LinkBound * float64(max(j.Spots[r.Index].Lack-j.Spots[j.Nearest.Index].Lack, 0)) / r.Rate()
	if r.Cores == 0 {
		t += p.Overdue()
	}
	return t
}

// DueIn estimates how soon r could have j's inputs, were j due there.
func (p *Stager) DueIn(j *state.Job, r *state.Region) float64 {
	bytes := j.Spots[r.Index].Lack
	for _, other := range r.Due[:min(len(r.Due), maxDue)] {
		if other.Due == r && other != j && (other.Express || !j.Express) {
			bytes += other.Spots[r.Index].Lack
		}
	}
	return float64(bytes+r.Ordered) / r.Rate()
}

// dueElsewhere reports whether r should leave j to the region where it is due, whose link is moving.
func dueElsewhere(j *state.Job, r *state.Region) bool {
	return j.Due != nil && j.Due != r && len(j.Due.Stalled) == 0
}

func (p *Stager) undue(j *state.Job) {
	if j.Due != nil {
		j.Due = nil
		j.Task.Owner.Due--
	}
}

// nextDue returns a file that r lacks for one of the jobs that are due there: small tasks first, and then
// the user who has had the fewest bytes this way.
func (p *Stager) nextDue(r *state.Region) (first *state.Job, next *state.File, from *state.Source) {
	r.Due = slices.DeleteFunc(r.Due, func(j *state.Job) bool {
		if j.Due == r && (j.Home != nil || !p.mayStage(j, r)) {
			p.undue(j)
		}
		return j.Due != r
	})
	var least float64
	for _, j := range r.Due {
		cost := j.Task.Owner.LinkBytes + float64(j.Spots[r.Index].Lack)
		if first != nil && (first.Express && !j.Express || first.Express == j.Express && cost >= least) {
			continue
		}
		at := nextLacking(j, r)
		want := j.Columns.Want()
		if at < 0 || j.Task.Owner.Delayed > 0 && !j.Express && !j.Inputs[at].File.Copied(want) || !p.orderable(j.Inputs[at].File, want) {
			continue
		}
		if o := p.supplier(j.Inputs[at].File, want, r, state.Never); o != nil {
			first, least, next, from = j, cost, j.Inputs[at].File, o
		}
	}
	return first, next, from
}

// nextLacking returns the index of an input that r has yet to order, or -1. For a wide job it goes on from the last that it found.
func nextLacking(j *state.Job, r *state.Region) int {
	for i := range j.Inputs {
		if at := (int(j.Sought) + i) % len(j.Inputs); j.Inputs[at].File.Lacks(r, j.Columns) {
			if j.ManyInputs() {
				j.Sought = int32(at)
			}
			return at
		}
	}
	return -1
}

// creditDue lets due jobs have as many bytes of r's link as others have just had.
func (p *Stager) creditDue(r *state.Region, bytes int64) {
	r.DueCredit = min(r.DueCredit+float64(bytes), r.Rate()*p.Length/4)
}

// orderDue orders f for j, which is due, once there is room for all of j.
func (p *Stager) orderDue(j *state.Job, f *state.File, r *state.Region, from *state.Source) bool {
	bytes := state.Blocks{}.Lack(f, j.Columns)
	if p.roomFor(r, loadOf(j, 1), p.protected(r)) {
		if r.Completing != j { // or f could push out the rest
			r.Completing = j
			for _, in := range j.Inputs {
				p.promote(in.File, r, spec.NeededSoon)
			}
		}
		p.order(f, j.Columns.Want(), r, from)
	} else {
		bytes = j.Spots[r.Index].Lack
		if !p.force(j, r) {
			return false
		}
	}
	j.Task.Owner.LinkBytes += float64(bytes)
	if !j.Express && (p.thrift(j, r) < 1 || p.frugal(r)) {
		bytes *= 8 // completing jobs one by one is what causes refetches
	}
	r.DueCredit, r.Drawing = max(r.DueCredit, 0)-float64(bytes), state.Never
	return true
}
