package dispatch

import (
	"cmp"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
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
	r.start(all.Races)
}

// claimSlots comes before the waiting jobs are matched.
func (r races) claimSlots() { r.start(r.sched.Claims(r.rival)) }

func (r races) start(all []schedule.Race) {
	for _, race := range all {
		r.metrics.raced.Inc()
		r.propose(race.Binding, r.attempts[race.Of])
	}
}

// rival describes the attempt that would race one that is live, if any may.
func (r races) rival(id schedule.AttemptID) (u schedule.Job, ok bool) {
	a := r.attempts[id]
	if !a.logged || a.ending || a.rival != nil || a.leaving() || a.trimTo != 0 {
		return u, false
	}
	j := r.job(id.JobID)
	if j == nil || j.State != queue.Running || j.Task.Progress.GetHold() != "" {
		return u, false
	}
	piece := j.Piece(id.Piece, a.end)
	u = r.backlog.waitingUnit(id.Task, piece)
	u.Next, u.CutFrom = max(u.Next, a.usage.GetNextStep()), u.End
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
		a.rival, older.rival, older.whenRaced = older, a, older.usage
	}
}

// stopDependant is for an attempt that will not finish, with the last word of what it used. A racer's saves are not the job's own until it leaves.
// So one that is not shown to be ahead is stopped, and the job resumes from a's save, to be raced again from the other. One that is ahead saves and leaves,
// and the job resumes as an ordinary attempt. If leaving would lose its work, it goes on alone, and with images leaves once it can.
func (r races) stopDependant(a *attempt, last *api.Usage) {
	racer := a.rival
	if racer == nil || racer.id.Attempt < a.id.Attempt {
		return
	}
	imaged := r.goesOnByImages(racer, a, last)
	ahead := racer.leads(a) && (racer.usage.GetNextStep() > a.usage.GetNextStep() || !r.resumedFork(racer))
	if imaged && racer.usage.GetNextStep() == a.usage.GetNextStep() { // so no step tells them apart
		ahead = ahead && racer.usage.GetResumedS() > 0 || retry.PassesImage(racer.usage, last)
	}
	switch saves := r.wouldSave(racer); {
	case !saves && (ahead || !imaged), !imaged && !racer.outlasted && r.shelters(racer, a):
		r.offerLeave(racer)
	case racer.outlasted, ahead:
		r.displace(racer)
		racer.outlasted = true
	default:
		r.abort(racer, api.Cause_CAUSE_OUTRUN, "it left the race with the attempt that it raced, which resumes from its last save")
	}
}

// offerLeave has a racer that is alone make its images the job's own. Its pilot is asked only while mayLeave holds.
func (r races) offerLeave(racer *attempt) {
	if racer.task.AutoSave && racer.phase != api.Held_PHASE_UPLOADING {
		r.displace(racer)
		racer.alone = true
	}
}

// mayLeave reports whether a displaced attempt can save. The scheduler has found room for those that it moves, but must be asked about a racer that is alone.
func (r races) mayLeave(a *attempt, h *api.Held) bool {
	if !a.alone {
		return h.GetMovable()
	}
	on := machine(a.pilot.request.GetMachine(), a.pilot.region)
	return (h.GetMovable() || r.savesUnheard(a)) && r.sched.Resumable(a.id, on) && !r.mayBeRefused(a.pilot, on.Class)
}

// mayBeRefused reports whether an image of p's could go to a pilot of its class and another release, which would start the job again.
func (r races) mayBeRefused(p *pilot, class string) bool {
	tag, old := api.ClassTag+class, p.of09()
	return slices.ContainsFunc(r.roll, func(q *pilot) bool {
		return q.enrolled && q.of09() != old && slices.Contains(q.request.GetMachine().GetTags(), tag)
	})
}

func (p *pilot) of09() bool {
	return !slices.Contains(p.request.GetMachine().GetTags(), api.ComparedTag)
}

// savesUnheard is for a pilot of 0.9, which never says that a racer is movable. It does say why it takes no image, by the end of the first interval.
// Only work that is never imaged, such as a merge, says nothing, so an earlier attempt must have stored an image.
func (r races) savesUnheard(racer *attempt) bool {
	tried := racer.usage.GetWallS()-racer.usage.GetStalledS() > r.imageEvery(racer.task)
	refused := cmp.Or(racer.usage.GetDeclined(), racer.usage.GetUnsaved()) != ""
	if !racer.pilot.of09() || !tried || refused || racer.phase != api.Held_PHASE_RUNNING {
		return false
	}
	j := r.job(racer.id.JobID)
	return j != nil && slices.ContainsFunc(j.Piece(racer.id.Piece, racer.end).Earlier, func(run *queue.Run) bool {
		return strings.HasPrefix(run.GetAttempt().GetUsage().GetSaveNeeds(), api.ClassTag)
	})
}

// leaving reports whether a has been asked to leave, and is expected to. One that cannot be saved stays, and may need a racer.
func (a *attempt) leaving() bool {
	stays := a.task.AutoSave && !a.outlasted && cmp.Or(a.usage.GetDeclined(), a.usage.GetUnsaved()) != ""
	return a.displaced && !stays
}

// goesOnByImages reports whether the job has an image that the racer's machine or the rival's site can resume, or is too young to need one.
// A site that has gone down has been silent as a whole by when the first of its leases runs out. With notice, its pilots take no more work.
func (r races) goesOnByImages(racer, rival *attempt, last *api.Usage) bool {
	if !rival.task.AutoSave || racer.phase == api.Held_PHASE_UPLOADING {
		return false
	}
	class := r.imageClass(rival, last)
	if class == "" {
		return last.GetDeclined() == "" && racer.usage.GetWallS() < r.imageEvery(rival.task)
	}
	if slices.Contains(racer.pilot.request.GetMachine().GetTags(), api.ClassTag+class) {
		return true
	}
	for _, p := range rival.pilot.site.pilots {
		if rival.sentAway == 0 && p.enrolled && !p.request.GetLeaving() && p.hungUp == 0 && r.now-p.heard < r.lease()/2 {
			return true
		}
	}
	return false
}

// imageClass is the class of machine that the job's newest save needs, if that is an image.
func (r races) imageClass(a *attempt, last *api.Usage) string {
	if class, imaged := strings.CutPrefix(last.GetSaveNeeds(), api.ClassTag); imaged {
		return class
	}
	if j := r.job(a.id.JobID); j != nil && last.GetSaves() == 0 {
		return r.backlog.waitingUnit(a.id.Task, j.Piece(a.id.Piece, a.end)).Image
	}
	return ""
}

// shelters reports whether a racer of long steps is on a steady machine, and not behind its rival. Stopping it could lose hours, and its saves count by their steps.
func (r races) shelters(racer, rival *attempt) bool {
	const longStepLeases = 5
	m, next := racer.pilot.request.GetMachine(), max(racer.usage.GetNextStep(), racer.racesFrom)
	return !racer.task.Checkpoints && !m.GetReclaimable() &&
		next >= rival.usage.GetNextStep() && racer.usage.GetWallS() > longStepLeases*r.lease()*float64(next+1-racer.racesFrom)
}

// resumedFork reports whether a racer began from an earlier racer's save, which may have been far behind.
func (r races) resumedFork(racer *attempt) bool {
	j := r.job(racer.id.JobID)
	return j == nil || j.Piece(racer.id.Piece, racer.end).Fork().MayLead(racer.racesFrom)
}

func (r races) wouldSave(racer *attempt) bool {
	return racer.task.Checkpoints || racer.racesFrom+1 < min(racer.end, r.steps(racer))
}

// hearSave takes two words in a row of what a has used.
func (a *attempt) hearSave(was, now *api.Usage) {
	if was == nil || now.GetSavedS() > was.GetSavedS() {
		a.savedAt = now.GetWallS()
	}
}

// stoppedSaving reports whether a's pilot has been heard for a whole interval with no new save, as when it reaches no server.
func (a *attempt) stoppedSaving() bool {
	return a.task.Checkpoints && a.usage.GetWallS()-a.savedAt > cmp.Or(a.task.SaveEveryS, api.DefaultSaveEvery.Seconds())
}

// leads reports whether a racer has finished more steps than its rival, or within one began from the last save that its rival will make,
// or has had far more of a processor since the save that it began from. Their run times say nothing, and cores differ by less than clearLead.
func (a *attempt) leads(rival *attempt) bool {
	const clearLead = 2
	const idle = 0.1 // of a core. A program that uses less does its work elsewhere.
	own, now, then := a.usage, rival.usage, rival.whenRaced
	if own != nil && own.GetNextStep() == now.GetNextStep() && own.GetResumedS() >= now.GetSavedS() && rival.stoppedSaving() {
		return true
	}
	if own.GetNextStep() != now.GetNextStep() || now.GetWallS() <= then.GetWallS() {
		return now != nil && own.GetNextStep() > now.GetNextStep()
	}
	rate := (now.GetCpuS() - then.GetCpuS()) / (now.GetWallS() - then.GetWallS())
	return own.GetCpuS() > clearLead*max(rate, idle)*(own.GetWallS()+a.task.SaveEveryS)
}
