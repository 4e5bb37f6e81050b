package dispatch

// Leases
//
// A pilot holds one lease for all its attempts. While it lasts, their jobs are given to nobody else. A lease decides only
// when to try elsewhere: attempt numbers keep results right, so a wrong verdict wastes work and never changes an answer.
// But wrong verdicts breed. Each stops a sound job, whose new start loads the links and servers that were already late.
//
// So the invariant is: a lease runs out only if the pilot has not called, and never because word of its call is late.
//
// A pilot calls a relay of its region at least three times a lease. The leader learns of a call in one of two ways:
//
//   - The relay pushes the request. That takes hundreds of bytes, and may wait behind any number of others.
//   - The relay vouches for the pilot (Alive), in ten bytes that say how long ago it called. Twelve times a lease it does so
//     for every call that no push has yet got through, on a connection that carries nothing large.
//
// Vouches can be late too, and so can this loop. So silence is no evidence until the relays have confirmed it. Each answer to a
// vouch has the leader's time, which the relay returns once it has told of every call until then. A region's leases run on a clock
// that stops a quarter of a lease after the oldest such time among its relays, since a pilot may have turned to any of them.
// No two machines' clocks are compared. A relay of release 0.8 vouches for nobody, and holds no clock back.
//
// A pilot is in one of four states:
//
//	heard     It has called within a lease. If its relay has fallen silent, it gets half a lease more to turn to another.
//	          If all its region's have, it gets five leases, and then all the time until the region is back (regions.go).
//	          Five is also the most that late vouches give.
//	hung up   Its connection broke. It gets no work, and has half a lease at most to call again.
//	expired   Its jobs are offered to others, but nothing is logged. If it calls before another takes one, it keeps that one.
//	forgotten It has no attempts left. If it calls, it is told to stop what it runs.
//
// A new leader has no leases. It finds the pilots in the log, and gives each a whole one. What still goes wrong is told by lapses.go.

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/prefetch"
)

const (
	// silentLeases is how long a pilot's lease lasts while no relay of its region is heard either.
	silentLeases = 5
	// hangupLeases is how long it lasts after its connection broke. A pilot that lives is back long before that.
	hangupLeases = 1.0 / 2
	// orphanLeases is how long after a pilot was last heard its attempts are given up even if nobody else has taken them, while its region is heard.
	orphanLeases = 5
	// unconfirmedLeases is how far a lease runs beyond what the relays have accounted for. It is past the time of two vouches.
	unconfirmedLeases = 1.0 / 4
)

// Alive implements api.DispatchHandler.
func (s *Service) Alive(ctx context.Context, req *api.AliveRequest) (*api.AliveResponse, error) {
	if len(req.GetIncarnations()) != len(req.GetAgoMs()) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("incarnations and times differ in length"))
	}
	return ask(ctx, s, func(r *reconciler) *api.AliveResponse {
		rel := r.relay(auth.Caller(ctx), req.GetRelaySession())
		for i, incarnation := range req.GetIncarnations() {
			called := r.now - float64(req.GetAgoMs()[i])/1000
			if p := r.pilots[incarnation]; p != nil && p.region == rel.region {
				r.vouch(p, called)
			}
			if last, doubted := r.contact[rel.region].doubted[incarnation]; doubted {
				r.contact[rel.region].doubted[incarnation] = max(last, called)
			}
		}
		if req.GetOwes() && !rel.owes { // it has been alone, whether or not it has been missed
			rel.back = r.now
			returns{r}.expectOthers()
		}
		rel.owes = req.GetOwes()
		if to := req.GetCompleteTo(); to.GetGeneration() == r.id {
			if rel.accounted = max(rel.accounted, to.GetNowS()); !rel.owes {
				rel.cleared = max(rel.cleared, to.GetNowS())
			}
		}
		returns{r}.review(rel.region)
		return &api.AliveResponse{Generation: r.id, NowS: r.now}
	})
}

// vouch takes a relay's word that p has called. Only a request says what it has room for, so an expired pilot just keeps its jobs until one comes.
func (r *reconciler) vouch(p *pilot, called float64) {
	if called <= max(p.heard, p.hungUp) {
		return
	}
	if p.heard, p.hungUp = called, 0; !p.expired {
		return
	}
	for _, a := range p.attempts {
		a.vouchedUntil = max(a.vouchedUntil, called+r.lease()/2)
		r.withdrawOffer(a)
	}
}

// setLeaseClocks holds each region's back to what its relays have confirmed.
func (r *reconciler) setLeaseClocks() {
	for _, region := range r.contact {
		region.behind = 0
	}
	for _, rel := range r.relays {
		if region := r.contact[rel.region]; rel.vouches && !rel.silent(r) {
			region.behind = max(region.behind, r.now-rel.accounted-unconfirmedLeases*r.lease())
		}
	}
}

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
	if r.toCheck > 0 {
		r.setLeaseClocks()
	}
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
	case !p.expired && r.now >= r.deadline(p) && !(returns{r}).awaits(p):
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
			if a.logged && !r.spokenFor(a) {
				r.abortForSilence(a)
			}
		}
	default:
		r.orphan(p) // bindings that were on their way to the log when the lease ran out
	}
	p.checked = r.now
}

// spokenFor reports whether a relay has told of a, or may be about to, so that its pilot's silence is no reason to give it up.
func (r *reconciler) spokenFor(a *attempt) bool {
	return r.now < a.vouchedUntil || slices.ContainsFunc(a.keepers, returns{r}.keeps) || a.pilot.expired && (returns{r}).awaits(a.pilot)
}

func (r *reconciler) abortForSilence(a *attempt) {
	if a.pilot.expired && !a.ending {
		r.lapses.givenUp[a.pilot.id] = r.now
	}
	r.abort(a, api.Cause_CAUSE_LOST, "its pilot fell silent")
}

func (r *reconciler) forget(p *pilot) {
	r.lapses.await(p, false)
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
	region := r.contact[p.region]
	switch {
	case p.hungUp > 0:
		end = min(end, p.hungUp+hangupLeases*lease)
	case region == nil || region.silent(r):
		end = p.heard + silentLeases*lease
	case region.back > p.heard:
		end = min(region.back+lease, p.heard+silentLeases*lease)
	case p.relay != nil && p.relay.silent(r):
		end += lease / 2 // to notice, and turn to another relay
	}
	if region != nil {
		end = min(end+region.behind, p.heard+silentLeases*lease)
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
	if !a.logged || a.ending || r.orphans[a.id.JobID] == a || r.spokenFor(a) {
		return
	}
	if a.rival != nil { // its job has been bound elsewhere already. If that attempt is ending, the next call finds a alone.
		if (races{r}).stopDependant(a, a.usage); !a.rival.ending {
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
		spec.Live, spec.CutFrom = true, spec.End // its place is taken as a whole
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
