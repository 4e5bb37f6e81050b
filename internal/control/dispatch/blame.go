package dispatch

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// One attempt seldom shows whether a fault is the machine's or the job's. A pilot is blamed when its own disk says so,
// when another user's work fails on it too, or when a job that failed on it succeeds elsewhere. A job is blamed when the fault follows it.

const (
	// strikesToRest is how many jobs in a row a pilot may spoil before it is rested.
	strikesToRest = 3
	// freeFaults is how many unexplained faults in a row, with no save between, cost a job no try.
	// The scheduler moves it to another host after each, if there is one.
	freeFaults = 5
)

// attribute returns the report to log for a: the pilot's, unless the job's history puts the blame elsewhere.
func (r *reconciler) attribute(a *attempt, report *api.Report) *api.Report {
	a.diskFault = report.GetFault() == api.Fault_FAULT_MACHINE
	if o := report.GetOutcome(); r.tooLarge(a) && (o == api.Outcome_OUTCOME_SYSTEM_FAULT || o == api.Outcome_OUTCOME_RECLAIMED) {
		failure := proto.CloneOf(report)
		failure.Outcome, failure.Reason = api.Outcome_OUTCOME_FAILED, r.tooLargeWords(a)+": split the work into more jobs"
		return failure
	}
	late := report.GetOutcome() == api.Outcome_OUTCOME_OUT_OF_TIME
	if a.ending || !late && report.GetFault() != api.Fault_FAULT_UNEXPLAINED {
		return report
	}
	j := r.job(a.id.JobID)
	if j == nil {
		return report
	}
	piece := j.Piece(a.id.Piece, a.end)
	if late {
		if spared := piece.Spare(report); spared != nil {
			return spared
		}
		return report
	}
	if report.GetUsage().GetSavedS() > piece.SavedS {
		return report
	}
	faults := 0
	for _, run := range slices.Backward(piece.Earlier) {
		earlier := run.GetAttempt()
		if earlier.GetOutcome() == api.Outcome_OUTCOME_SYSTEM_FAULT && !queue.PassedOn(earlier) {
			faults++
		}
		if earlier.GetUsage().GetSaveSerial() > 0 {
			break
		}
	}
	if faults < freeFaults {
		return report
	}
	failure := proto.CloneOf(report)
	failure.Outcome = api.Outcome_OUTCOME_FAILED
	failure.Reason = fmt.Sprintf("%s (%d earlier attempts got no further)", report.GetReason(), faults)
	return failure
}

// judge counts an ended attempt for or against its pilot.
func (r *reconciler) judge(a *attempt, ended *api.Attempt) {
	p := a.pilot
	switch ended.GetOutcome() {
	case api.Outcome_OUTCOME_SUCCEEDED, api.Outcome_OUTCOME_PIECE_DONE:
		p.strikes, p.spoiltFor, p.site.fault = 0, "", ""
	case api.Outcome_OUTCOME_SYSTEM_FAULT:
		if queue.PassedOn(ended) {
			return
		}
		if a.diskFault || p.spoiltFor != "" && p.spoiltFor != a.task.User {
			r.strike(p, ended.GetReason())
		}
		p.spoiltFor = a.task.User
	default:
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

// regained reports whether an interrupted attempt saved more than the last that saved, but not more than was saved before a loss.
func (r *reconciler) regained(a *attempt, report *api.Report) bool {
	u := report.GetUsage()
	if u.GetSaves() == 0 || queue.Finished(report.GetOutcome()) {
		return false
	}
	j := r.job(a.id.JobID)
	if j == nil {
		return false
	}
	piece := j.Piece(a.id.Piece, a.end)
	for _, run := range slices.Backward(piece.Earlier) {
		if last := run.GetAttempt().GetUsage(); last.GetSaves() > 0 {
			return last.GetSavedS() < u.GetSavedS() && u.GetSavedS() <= piece.SavedS
		}
	}
	return false
}
