package staging

import (
	"slices"

	"example.org/tess/internal/control/schedule/state"
)

// While the caches have room, any waiting job may keep its inputs there. When a job that could start soon finds none, it becomes its region's
// claimant, and jobs of a lower standing yield to it one by one, until it has room. Their files may then be evicted, and are not ordered
// again until they can start soon themselves, or the region has long had no claimant. A job that has yielded still starts if it is ready.

const (
	// shortLeases is for how long a region counts as short of room after its last claim.
	shortLeases = 20
	// A claimant that fits no idle slot has waited for patientJobs times its own length, and patientLeases. Jobs that are next yield only after as many.
	patientJobs, patientLeases = 4, 5
)

// claimRoom makes j the claimant wherever it has the standing, and lacks room.
func (p *Stager) claimRoom(j *state.Job) {
	if j.Home != nil || !p.Planned() || p.Now-j.Entered < p.Config.Lease {
		return
	}
	for _, r := range p.Regions {
		if p.claims(j, r) {
			if p.Now > r.ShortUntil {
				r.ShortSince = p.Now
			}
			r.Claimant, r.ShortUntil = j, p.Now+shortLeases*p.Config.Lease
		}
	}
}

// claims reports whether j lacks room in r, and either fits an idle slot there or is next and has waited long.
func (p *Stager) claims(j *state.Job, r *state.Region) bool {
	if j == nil || !j.Waiting || j.Home != nil || !open(&j.Spots[r.Index], r) || !p.lacksRoom(j, r) || !p.Fits(j, r) {
		return false
	}
	patience := max(min(p.Overdue(), patientJobs*float64(j.Length)), patientLeases*p.Config.Lease)
	standing := p.Standing(j, r)
	return standing == state.Starting || standing == state.Next && r == j.Nearest && p.Now-j.Entered > patience
}

func (p *Stager) lacksRoom(j *state.Job, r *state.Region) bool {
	if j.Spots[r.Index].Overflows {
		return !mayPassAnother(r)
	}
	return !p.roomFor(r, loadOf(j, p.Ratio(j)), p.protected(r))
}

// yield decides where j leaves its room to others, and reports whether that has changed.
func (p *Stager) yield(j *state.Job) (changed bool) {
	for i, r := range p.Regions {
		sp := &j.Spots[i]
		yields := p.Now < r.ShortUntil && j.Bytes > 0 && p.givesWay(j, r)
		sp.Yields, changed = yields, changed || yields != sp.Yields
	}
	return changed
}

func (p *Stager) givesWay(j *state.Job, r *state.Region) bool {
	switch yielded := j.Spots[r.Index].Yields; p.Standing(j, r) {
	case state.Distant:
		wouldTake := j.Home != r && r.Claimant.Waiting && r.Claimant.Home == nil // the room that others leave
		return yielded || wouldTake || p.claims(r.Claimant, r)
	case state.Next:
		return p.Now-r.ShortSince > patientLeases*p.Config.Lease && !p.MayReserve(j, r) && p.claims(r.Claimant, r) && p.FitsIdle(r.Claimant, r)
	}
	return false
}

// Running jobs may pin only a part of a cache, so jobs with small inputs could keep one with large inputs out for ever.
// Room is therefore gathered as cores are: for one job at a time, and only while pilots ask for it. Jobs that should end first still start,
// and so do others while their inputs together are under one part in slightPart of that room.
const slightPart = 8

// beginPinning takes a job that has just been refused for want of room in r.
func (p *Stager) beginPinning(j *state.Job, r *state.Region) {
	if j.Unpinned == 0 {
		j.Unpinned = p.Now
	}
	if !j.Waiting || !j.Express && p.Now-j.Unpinned < p.Forecast.Typical() {
		return
	}
	switch {
	case !p.pinning(r):
		if r.Pinning != j { // on a full grid no pilot asks for long, and each lapse would lend the room again
			r.PinLent = 0
		}
		r.Pinning, r.PinSince = j, p.Now
	case r.Pinning != j || p.Now < r.PinAsked+p.Config.Lease/2:
		return
	}
	var runs []state.Ending
	for _, v := range p.Running {
		if v.Job.RanIn == r && (v.Started <= r.PinSince || p.Overran(v)) {
			runs = append(runs, state.Ending{Job: v.Job, Left: v.Left})
		}
	}
	lacks := j.Wants
	r.PinAsked, r.PinnedBy = p.Now, p.Now+state.Until(runs, func(ended *state.Job) bool {
		lacks -= ended.Wants
		return lacks <= 0
	})
}

func (p *Stager) pinning(r *state.Region) bool {
	return r.Pinning != nil && p.Now < r.PinAsked+2*p.Config.Lease
}

// delaysPinning reports whether j must leave alone the room that is being gathered for a larger job.
func (p *Stager) delaysPinning(j *state.Job, r *state.Region) bool {
	return p.takesGathered(j, r) && r.PinLent+j.Wants > r.Pinning.Wants/slightPart
}

// takesGathered reports whether j would still have some of that room when it is needed.
func (p *Stager) takesGathered(j *state.Job, r *state.Region) bool {
	if !p.pinning(r) || r.Busy == 0 || j.Wants >= r.Pinning.Wants || j.EndsWithin(r.PinnedBy-p.Now) {
		return false
	}
	return slices.ContainsFunc(j.Inputs, func(in state.Input) bool { return in.File.Size > 0 && !in.File.Find(r).Pinned() })
}

// endPinning takes a job that has left the window.
func (p *Stager) endPinning(j *state.Job) {
	for i := 0; j.Unpinned > 0 && i < len(p.Regions); i++ {
		if r := p.Regions[i]; r.Pinning == j {
			r.Pinning = nil
			r.Stir()
		}
	}
}
