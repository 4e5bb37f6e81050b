package dispatch

import (
	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
)

// strikesToRest is how many jobs in a row a pilot may spoil before it is rested.
const strikesToRest = 3

// past reads what the log has of the steps that a runs, or returns nil if its task has been removed.
func (r *reconciler) past(a *attempt) *retry.Past {
	if j := r.job(a.id.JobID); j != nil {
		return j.Piece(a.id.Piece, a.end).Past()
	}
	return nil
}

// attribute returns the report to log for a: the pilot's, unless the stores' size or the job's past puts the blame elsewhere.
func (r *reconciler) attribute(a *attempt, report *api.Report) *api.Report {
	if o := report.GetOutcome(); r.tooLarge(a) && (o == api.Outcome_OUTCOME_SYSTEM_FAULT || o == api.Outcome_OUTCOME_RECLAIMED) {
		return retry.Recast(report, api.Cause_CAUSE_PROGRAM, r.tooLargeWords(a)+": split the work into more jobs")
	}
	if !a.ending && retry.Doubtful(report) {
		if past := r.past(a); past != nil {
			return past.Judge(report)
		}
	}
	return report
}

// judge counts an ended attempt for or against its pilot.
func (r *reconciler) judge(a *attempt, ended *api.Attempt) {
	p := a.pilot
	// The log has no cause while a member is of release 0.6.
	switch blame := retry.BlameOf(&api.Report{Outcome: ended.GetOutcome(), Cause: a.cause, Usage: ended.GetUsage()}); {
	case queue.Finished(ended.GetOutcome()):
		p.strikes, p.spoiltFor, p.site.fault = 0, "", ""
	case blame >= retry.IfShared:
		if blame == retry.AtOnce || p.spoiltFor != "" && p.spoiltFor != a.task.User {
			r.strike(p, ended.GetReason())
		}
		p.spoiltFor = a.task.User
	}
}

// strike rests a pilot that keeps spoiling jobs, for longer each time, so that it cannot eat the queue.
func (r *reconciler) strike(p *pilot, reason string) {
	if r.now < p.restUntil { // its other jobs have met the same trouble
		return
	}
	p.strikes++
	if p.strikes < strikesToRest {
		return
	}
	rest := r.lease() * float64(int(1)<<min(p.strikes-strikesToRest, 6)) / 4
	p.restUntil, p.site.fault = r.now+rest, "pilot "+p.name+" spoils its jobs: "+reason
	p.site.faultUntil = p.restUntil + r.lease()
	r.disenrol(p)
	r.Node.Log.Warn("resting a pilot", "site", p.site.name, "pilot", p.name, "seconds", rest, "reason", reason)
}
