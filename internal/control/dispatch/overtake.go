package dispatch

import (
	"cmp"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
)

// Behind a cut a job may get far ahead of the attempt that was started on this side. Once the leader hears of that,
// it stops this one, and the next goes on from the furthest save.

// mostOvertaken is how often that may happen to a piece, since those saves may be lost.
const mostOvertaken = 3

// overtake takes a pilot's word of an attempt that is over.
func (r *reconciler) overtake(incarnation uint64, id *api.AttemptID, got *api.Usage) {
	if got.GetSavedS() == 0 {
		return
	}
	j := r.job(attemptID(id).JobID)
	if j == nil {
		return
	}
	runs := j.Piece(id.GetPiece(), allSteps).Earlier
	at := slices.IndexFunc(runs, func(run *queue.Run) bool {
		return run.GetAttempt().GetId().Key() == id.Key() && run.GetIncarnation() == incarnation
	})
	if at < 0 || runs[at].Live() || r.dir.Refuses(&api.Claims{Id: runs[at].GetToken()}) {
		return
	}
	news := runs[at].LeftNothing() || runs[at].GetAttempt().GetOutcome() == api.Outcome_OUTCOME_LOST || got.GetSavedS() > runs[at].GetAttempt().GetUsage().GetSavedS()
	beaten := slices.ContainsFunc(runs[at:], func(run *queue.Run) bool { return run.Racer() && run.GetAttempt().GetUsage().GetSaves() > 0 })
	if !news || beaten || runs[at].Racer() || len(slices.DeleteFunc(slices.Clone(runs), func(run *queue.Run) bool { return !overtaken(run) })) >= mostOvertaken {
		return
	}
	for i, run := range runs {
		switch a := r.attemptOf(run); {
		case a == nil || run.Racer():
		case i < at && runs[at].Handout() && a.usage == nil && j.History.GetSavedS()+r.now-a.bound+r.lease() < got.GetSavedS(): // its binding does not name those saves
			r.stopOvertaken(a)
		case got.GetSavedS() > a.ledBy.GetSavedS():
			a.ledBy = got
			r.judgeLead(a)
		}
	}
}

// hearLoading takes a pilot's word on whether a is loading its save. One that has waited for that may have given up on caches that are away.
func (r *reconciler) hearLoading(a *attempt, loads bool) {
	ended := a.loadsSave && !loads
	if a.loadsSave = loads; !ended {
		return
	}
	a.loaded = true
	if j := r.job(a.id.JobID); j != nil {
		for _, run := range slices.Backward(j.Piece(a.id.Piece, allSteps).Earlier) {
			if told := run.GetAttempt(); told.GetUsage().GetSaves() > 0 {
				if away := r.cachesAway(told.GetRegion()); away > 0 && a.usage.GetSavedS() < told.GetUsage().GetSavedS() {
					r.hidden[a] = hiddenSave{told, away}
				}
				return
			}
		}
	}
}

// A hiddenSave is the last attempt that told of one, and how many of its region's caches were away when another loaded.
type hiddenSave struct {
	*api.Attempt
	away int
}

func (r *reconciler) cachesAway(region string) (away int) {
	for _, n := range r.dir.Servers(api.Role_ROLE_CACHE, region) {
		if c := r.caches.byName[n.GetName()]; c == nil || c.down {
			away++
		}
	}
	return away
}

// sweepHidden compares those attempts with the saves that they did without, once a cache is back.
func (r *reconciler) sweepHidden() {
	for a, told := range r.hidden {
		if r.cachesAway(told.GetRegion()) < told.away {
			delete(r.hidden, a)
			a.ledBy = cmp.Or(a.ledBy, told.GetUsage())
			r.judgeLead(a)
		}
	}
}

// judgeLead stops a if it is clearly behind a.ledBy, which is known only once it has found its save.
// If a faster machine could have made up the difference, a runs on, and is raced from the other save.
func (r *reconciler) judgeLead(a *attempt) {
	own, other := a.usage, a.ledBy
	worked := own.GetWallS() - own.GetStalledS()
	if other == nil || a.loadsSave || !a.loaded && own.GetSavedS() == 0 && worked < r.lease()/4 {
		return
	}
	a.ledBy = nil
	step := max(own.GetNextStep(), a.id.Piece)
	longer, steps := other.GetSavedS()-max(own.GetSavedS(), worked), int(min(other.GetNextStep(), a.end))-int(step)
	switch wholeSteps := float64(steps-1) * other.GetSavedS() / float64(max(other.GetNextStep(), a.id.Piece+1)-a.id.Piece); {
	case wholeSteps > r.lease():
		r.stopOvertaken(a)
	case steps < 0 || !a.task.Checkpoints || longer <= r.lease():
	case steps > 0 || longer > (api.MostSlower-1)*worked:
		r.stopOvertaken(a)
	default:
		r.sched.SetFork(a.id, r.now-a.bound+longer, step)
	}
}

func (r *reconciler) stopOvertaken(a *attempt) {
	if a.phase != api.Held_PHASE_UPLOADING && !a.parked {
		r.abort(a, api.Cause_CAUSE_OUTRUN, "an attempt that was cut off had saved more")
	}
}

func overtaken(run *queue.Run) bool {
	return !run.Racer() && !run.GetAttempt().GetOutlived() && retry.CauseOf(run.GetAttempt()) == api.Cause_CAUSE_OUTRUN
}

// overtakers returns the region whose saves the last of a piece's attempts was most likely stopped for, if it was.
func overtakers(runs []*queue.Run) string {
	if len(runs) == 0 || !overtaken(runs[len(runs)-1]) {
		return ""
	}
	for _, run := range slices.Backward(runs) {
		if a := run.GetAttempt(); a.GetOutcome() == api.Outcome_OUTCOME_LOST {
			return a.GetRegion()
		}
	}
	return ""
}
