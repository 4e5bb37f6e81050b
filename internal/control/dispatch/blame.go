package dispatch

import (
	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
)

// past reads what the log has of the steps that a runs, or returns nil if its task has been removed.
func (g *generation) past(a *attempt) *retry.Past {
	if j := g.job(a.id.JobID); j != nil {
		return j.Piece(a.id.Piece, a.end).Past()
	}
	return nil
}

// attribute returns the report to log for a: the pilot's, unless the stores' size or the job's past puts the blame elsewhere.
// A pilot keeps an output that is too large for max_wait, in which an admin may add room.
func (r *reconciler) attribute(a *attempt, report *api.Report) *api.Report {
	o, why := report.GetOutcome(), r.health.Stores.TooLarge(a.resultBytes)
	if why != "" && (o == api.Outcome_OUTCOME_SYSTEM_FAULT || o == api.Outcome_OUTCOME_RECLAIMED) {
		return retry.Recast(report, api.Cause_CAUSE_PROGRAM, why+": split the work into more jobs")
	}
	if o == api.Outcome_OUTCOME_OUT_OF_DISK && r.hadLessDisk(a) {
		return retry.Recast(report, api.Cause_CAUSE_STOPPED, "it ran out of all the disk that its machine had, so it keeps its try for a larger one")
	}
	if a.moved && retry.CauseOf(report) == api.Cause_CAUSE_STOPPED {
		return retry.Recast(report, api.Cause_CAUSE_STOPPED, "it was moved, since it should end sooner on another machine")
	}
	if !a.ending && retry.Doubtful(report) {
		if past := r.past(a); past != nil {
			past.Returned = a.returned
			return past.Outwaited(past.Judge(report), r.settings.GetMaxWaitS())
		}
	}
	return report
}

// hadLessDisk reports whether a is a merge that was given less disk than it asks for, since no machine had more.
func (r *reconciler) hadLessDisk(a *attempt) bool {
	j := r.job(a.id.JobID)
	if j == nil {
		return false
	}
	p := j.Piece(a.id.Piece, a.end)
	for _, run := range p.Earlier {
		if had := run.GetResources().GetDiskBytes(); p.Merges() && had > 0 && attemptID(run.GetAttempt().GetId()) == a.id {
			return had < p.Needs.GetResources().GetDiskBytes()+p.Room
		}
	}
	return false
}

// judge counts an ended attempt for or against its pilot, and against those whose failures it has disproved.
func (r *reconciler) judge(a *attempt, ended *api.Attempt, disproved []*queue.Run) {
	for _, earlier := range disproved {
		if p := r.pilots[earlier.GetIncarnation()]; p != nil && r.health.Strike(&p.health, "jobs that failed on it succeeded elsewhere") {
			r.disenrol(p)
		}
	}
	blame := retry.BlameOf(&api.Report{Outcome: ended.GetOutcome(), Cause: a.cause, Usage: ended.GetUsage()})
	if queue.Finished(ended.GetOutcome()) {
		r.health.Finished(&a.pilot.health, ended.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED)
	} else if r.health.Failed(&a.pilot.health, a.task.User, blame, ended.GetReason()) {
		r.disenrol(a.pilot)
	}
}
