package dispatch

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// races carries out what the scheduler decides about stragglers. The log alone says who has won.
type races struct{ *reconciler }

func (r races) remedy() {
	all := r.sched.Remedies(r.rival)
	for _, id := range all.Stops {
		r.abort(r.attempts[id], api.Cause_CAUSE_OUTRUN, "it left the race, since a waiting job could use its slot")
		r.again()
	}
	for _, id := range all.Moves {
		r.attempts[id].moved = true
		r.displace(r.attempts[id])
	}
	for _, race := range all.Races {
		r.metrics.raced.Inc()
		r.propose(race.Binding, r.attempts[race.Of])
	}
}

// rival describes the attempt that would race one that is live, if any may.
func (r races) rival(id schedule.AttemptID) (u schedule.Job, ok bool) {
	a := r.attempts[id]
	if !r.Known(queue.Nights) || !a.logged || a.ending || a.rival != nil || a.displaced || a.trimTo != 0 {
		return u, false
	}
	j := r.job(id.JobID)
	if j == nil || j.State != queue.Running || j.Task.Progress.GetHold() != "" {
		return u, false
	}
	piece := j.Piece(id.Piece, a.end)
	u = r.backlog.waitingUnit(id.Task, piece)
	u.Next, u.CutFrom = max(u.Next, a.usage.GetNextStep()), u.End
	if !slices.Contains(u.Needs.Tags, api.NightsTag) { // an older pilot would save over the other's progress
		u.Needs.Tags = append(slices.Clip(u.Needs.Tags), api.NightsTag)
	}
	return u, u.Next < u.End && piece.Past().MayRace()
}

// raced finds the live attempt that an earlier leader's racer names. A handout is known by more than its number.
func (r races) raced(id schedule.JobID, number uint32) *attempt {
	if number == 0 {
		return nil
	}
	if a := r.attempts[schedule.AttemptID{JobID: id, Attempt: number}]; a != nil {
		return a
	}
	if j := r.job(id); j != nil {
		for _, run := range j.Earlier {
			if other := run.GetAttempt().GetId(); run.Handout() && other.GetAttempt() == number {
				return r.attempts[attemptID(other)]
			}
		}
	}
	return nil
}

// race records that a races an older attempt, unless that is nil.
func (a *attempt) race(older *attempt) {
	if older != nil {
		a.rival, older.rival = older, a
	}
}

// stopDependant is for an attempt that will not finish. A racer sends no saves as it runs, so it goes on alone only if it had none to make.
// Otherwise it saves once and leaves, and the job resumes from there as an ordinary attempt.
func (r races) stopDependant(a *attempt) {
	switch racer := a.rival; {
	case racer == nil || racer.id.Attempt < a.id.Attempt || !r.wouldSave(racer):
	case racer.usage.GetWallS() > 0:
		r.displace(racer)
		racer.outlasted = true
	default:
		r.abort(racer, api.Cause_CAUSE_OUTRUN, "it left the race with the attempt that it raced, since it makes no saves of its own")
	}
}

func (r races) wouldSave(racer *attempt) bool {
	return racer.task.Checkpoints || racer.racesFrom+1 < min(racer.end, r.steps(racer))
}
