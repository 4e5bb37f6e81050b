package dispatch

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/prefetch"
)

const (
	// silentLeases is how long a pilot's lease lasts while no relay of its region is heard either.
	silentLeases = 5
	// hangupLeases is how long it lasts after its connection broke. A pilot that lives is back long before that.
	hangupLeases = 1.0 / 2
	// orphanLeases is how long after a pilot was last heard its attempts are given up even if nobody else has taken them, while its region is heard.
	orphanLeases = 5
)

// leasesPerTurn bounds the time that a turn spends on leases.
const leasesPerTurn = 2000

// sweepLeases decides how many leases to check next: all of a small fleet's, and
// enough of a large one's to go round sweepsPerLease times a lease.
func (r *reconciler) sweepLeases() {
	if len(r.backlog.tasks) == 0 && len(r.attempts) == 0 {
		r.lastProgress = r.now
	}
	share := min(1, (r.now-r.lastSweep)*sweepsPerLease/r.lease())
	r.toCheck = min(len(r.roll), r.toCheck+leasesPerTurn+int(share*float64(len(r.roll))))
	r.lastSweep = r.now
}

func (r *reconciler) checkLeases() {
	for i := range min(r.toCheck, leasesPerTurn) {
		r.toCheck--
		r.cursor %= len(r.roll)
		if i%prefetch.Size == 0 {
			r.fetch.leases(r.roll[r.cursor:])
		}
		if p := r.roll[r.cursor]; !p.expired || len(p.attempts) > 0 || !p.gone(r.generation) {
			r.checkLease(p)
			r.cursor++
		} else {
			r.forget(p)
			last := len(r.roll) - 1
			r.roll[r.cursor] = r.roll[last]
			r.roll = slices.Delete(r.roll, last, last+1)
		}
	}
	if r.toCheck > 0 {
		r.again()
	}
}

func (r *reconciler) checkLease(p *pilot) {
	switch {
	case !p.expired && r.now >= r.deadline(p):
		r.expire(p)
	case !p.expired:
		if p.enrolled && (p.relay.broken || p.relay.silent(r)) {
			r.disenrol(p) // until its next request, by whichever relay
		}
		p.site.lent += (r.now - p.checked) * float64(p.cores)
		if p.health.RestsAt(p.checked) {
			r.recount(p)
		}
	case r.now >= (returns{r}).hopeUntil(p):
		for _, a := range p.attempts {
			if a.logged && r.now >= a.vouchedUntil {
				r.abort(a, api.Cause_CAUSE_LOST, "its pilot fell silent")
			}
		}
	default:
		r.orphan(p) // bindings that were on their way to the log when the lease ran out
	}
	p.checked = r.now
}

func (r *reconciler) forget(p *pilot) {
	delete(r.pilots, p.id)
	delete(p.site.namesakes, p)
	if p.site.pilots[p.name] == p {
		p.site.forget(p)
	}
}

// deadline is when p's lease runs out. It is early by one sweep, so that no job waits longer than a lease.
func (r *reconciler) deadline(p *pilot) float64 {
	lease := r.lease()
	end := p.heard + lease*(1-1.0/sweepsPerLease)
	if p.hungUp > 0 && p.site.pilots[p.name] != p { // it has been started again
		return p.hungUp
	}
	switch region := r.contact[p.region]; {
	case p.hungUp > 0:
		end = min(end, p.hungUp+hangupLeases*lease)
	case region == nil || region.silent(r):
		end = p.heard + silentLeases*lease
	case region.back > p.heard:
		end = min(region.back+lease, p.heard+silentLeases*lease)
	case p.relay != nil && p.relay.silent(r):
		end += lease / 2 // to notice, and turn to another relay
	}
	return max(end, r.graceUntil)
}

func (r *reconciler) expire(p *pilot) {
	p.expired, p.open = true, false
	r.health.Silent(&p.health)
	r.disenrol(p)
	if len(p.attempts) > 0 {
		r.metrics.expired.Inc()
		if region := r.contact[p.region]; region != nil && !region.silent(r) { // or it says nothing of how long the site's machines last
			r.sched.Reclaimed(p.site.name)
		}
	}
	r.orphan(p)
}

// orphan makes an expired pilot's jobs eligible again, but logs nothing: if the pilot returns before they are
// bound elsewhere, it carries on.
func (r *reconciler) orphan(p *pilot) {
	for _, a := range p.attempts {
		if a.stall.Sites != nil { // there is no output left to keep, so any site will do
			a.stall.Sites = nil
			r.withdrawOffer(a)
		}
		r.orphanAttempt(a)
	}
}

func (r *reconciler) orphanAttempt(a *attempt) {
	if !a.logged || a.ending || r.orphans[a.id.JobID] == a || r.now < a.vouchedUntil {
		return
	}
	if a.rival != nil { // its job has been bound elsewhere already. If that attempt is ending, the next call finds a alone.
		if (races{r}).stopDependant(a); !a.rival.ending {
			r.giveUp(a)
		}
		return
	}
	r.pins.pin(a)
	r.sched.End(a.id, nil)
	r.orphans[a.id.JobID] = a
	r.offerOrphan(a, r.job(a.id.JobID))
}

// offerOrphans is for a task that has been read afresh, which finds only the jobs that wait in the log.
func (r *reconciler) offerOrphans(task uint64) {
	for id, a := range r.orphans {
		if id.Task == task {
			r.offerOrphan(a, r.job(id))
		}
	}
}

func (r *reconciler) offerOrphan(a *attempt, j *queue.Job) {
	if j != nil && j.State == queue.Running {
		spec := r.backlog.waitingUnit(a.id.Task, j.Piece(a.id.Piece, a.end))
		spec.CutFrom = spec.End // its place is taken as a whole
		spec.Done = max(spec.Done, a.usage.GetSavedS())
		if a.pilot.expired && a.pilot.hungUp == 0 {
			spec.Region = a.pilot.region
		}
		if a.stall.Sites != nil {
			tag := api.SitesTag(a.stall.Sites)
			r.backlog.admitJobSites(a.id.Task, &api.Needs{Tags: []string{tag}})
			if !slices.Contains(spec.Needs.Tags, tag) {
				spec.Needs.Tags = append(slices.Clip(spec.Needs.Tags), tag)
			}
		}
		r.backlog.sched.Offer(spec)
	}
}

// withdrawOffer takes back the offer of an orphan's job.
func (r *reconciler) withdrawOffer(a *attempt) {
	if r.orphans[a.id.JobID] == a {
		delete(r.orphans, a.id.JobID)
		r.backlog.sched.Withdraw(a.id.JobID)
	}
}
