package dispatch

// A handout that still runs when the leader hears of it may not be its job's only attempt. The one that has got furthest goes on.
// That is measured only by what pilots have told: a binding that never arrived has done nothing, a dead pilot's attempt has only
// its saves, and a parked output is a finished one. While another attempt's pilot has yet to be heard, the verdict waits.

import (
	"cmp"
	"math"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/control/stock"
)

// reach is how many seconds of its job's work an attempt has behind it.
func reach(u *api.Usage) float64 {
	return max(u.GetResumedS()+u.GetWallS()-u.GetStalledS(), u.GetSavedS())
}

// weigh reports whether a job has got further without a handout that has yet to end, if that is known.
func (r returns) weigh(j *queue.Job, handout *api.Report) (behind, known bool) {
	own, finished := reach(handout.GetUsage()), false
	if handout.GetParked() != nil {
		if finished = !stock.Reported(handout) || queue.Finished(handout.GetOutcome()); !finished { // only the logs of its failure are parked
			own = math.Inf(-1)
		}
	}
	if len(j.History.GetPieces()) > 0 { // an upload may be of a failure's logs, and the pieces' work would go
		return !queue.Finished(handout.GetOutcome()), true
	}
	saved, known := j.History.GetSavedS(), r.adopting[attemptID(handout.GetId()).JobID] == 0
	for _, run := range j.Earlier {
		switch a := r.attemptOf(run); {
		case !run.Live():
		case a == nil: // the feed has yet to say so
			known = false
		case a.parked:
			return true, true
		case finished:
		case a.ending || a.pilot.expired && !r.spokenFor(a):
			saved = max(saved, a.usage.GetSavedS())
		case !r.hasAsked(a.pilot) || a.seen && !a.listed:
			known = false
		case a.phase == api.Held_PHASE_UPLOADING || reach(a.usage) > own:
			return true, true
		case a.usage != nil && !a.loadsSave: // it has had what those saves could give
			saved = 0
		}
	}
	return !finished && saved > max(own, 0)+r.lease(), known || finished // a new start costs some of a lease
}

// adoption returns what to log for an attempt that is not live. For any but a handout that is nothing. It is nil while its verdict waits.
func (r returns) adoption(s *api.Sighting) *queue.Op {
	id := attemptID(s.GetReport().GetId())
	if id.Handout == 0 {
		return &queue.Op{}
	}
	j := r.job(id.JobID)
	if j == nil || cmp.Or(s.GetPilot().GetOnlyUser(), j.Task.Info.GetUser()) != j.Task.Info.GetUser() {
		return &queue.Op{}
	}
	op := stock.Adoption(r.dir, r.distrustedTokens(), s, j)
	if op.Adopt.Begun = true; goesOn(op) && r.Known(queue.Mended) {
		behind, known := r.weigh(j, s.GetReport())
		if !known {
			return nil
		}
		if op.Adopt.Measured, op.Adopt.Behind = true, behind; !behind {
			r.undoUnseen(j)
		}
	}
	return op
}

// undoUnseen ends the bindings that never reached their pilots, which would otherwise be on record as having run until now.
func (r returns) undoUnseen(j *queue.Job) {
	for _, run := range j.Earlier {
		if a := r.attemptOf(run); a != nil && !a.seen && !run.Handout() && r.hasAsked(a.pilot) {
			r.end(a, &queue.Op{Undo: wireID(a.id)})
		}
	}
}

func goesOn(op *queue.Op) bool {
	return op.GetAdopt() != nil && op.GetAdopt().GetReport().GetOutcome() == api.Outcome_OUTCOME_UNSPECIFIED
}

// logAdoption has the verdicts on the job's other handouts wait for this one's.
func (r returns) logAdoption(op *queue.Op, then func(logged bool)) {
	if !goesOn(op) {
		r.log(op, then)
		return
	}
	job := attemptID(op.GetAdopt().GetRun().GetAttempt().GetId()).JobID
	r.adopting[job]++
	r.log(op, func(logged bool) {
		if r.adopting[job]--; r.adopting[job] == 0 {
			delete(r.adopting, job)
		}
		then(logged)
	})
}

func (r returns) distrustedTokens() []string {
	if r.distrusted == nil {
		tokens, err := registry.Distrusted(r.db, r.dir)
		r.check(err)
		r.distrusted = &tokens
	}
	return *r.distrusted
}

// adoptFrom logs the handouts that p mentions and the leader has not heard of, as when its relays have lost their ledgers.
// It returns those whose verdicts wait for p's next request.
func (r returns) adoptFrom(p *pilot) (waiting []schedule.AttemptID) {
	adopt := func(report *api.Report) {
		id := report.GetId()
		if _, over := p.findOver(id); id.GetHandout() == 0 || r.own(p, id) != nil || over {
			return
		}
		r.disenrol(p) // its room is not known until the log has answered
		if op := r.adoption(stock.SightingOf(&api.Ask{Pilot: p.claims(), Request: p.request}, report)); op == nil {
			waiting = append(waiting, attemptID(id))
		} else {
			r.logAdoption(op, func(bool) { p.fresh = true })
		}
	}
	for _, h := range p.request.GetHeld() {
		report := &api.Report{Id: h.GetId(), Usage: h.GetUsage()}
		if h.GetPhase() == api.Held_PHASE_UPLOADING {
			report.Parked = &api.Parked{}
		}
		adopt(report)
	}
	for _, report := range p.request.GetReports() {
		adopt(report)
	}
	return waiting
}

// adopted has the scheduler hear of a handout that has become live. Its pilot's last request may be from before it started.
func (r returns) adopted(a *attempt) {
	a.vouchedUntil = r.now + vouchLeases*r.lease()
	if p := a.pilot; p.request != nil && !p.expired {
		r.disenrol(p)
		p.fresh = true
	}
}
