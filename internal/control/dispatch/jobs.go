package dispatch

import (
	"fmt"
	"slices"
	"sync/atomic"

	"example.org/tess/api"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/control/stock"
)

// An attempt is proposed or live. It is in reconciler.attempts and in its pilot's list until the log has ended or refused it.
type attempt struct {
	id         schedule.AttemptID
	task       *queue.Task
	pilot      *pilot
	cores      uint32
	end, steps uint32  // the step before which it ends, which may be allSteps, and how many its job has, if that is known
	trimTo     uint32  // where its pilot is being asked to end it
	redoesTo   uint32  // if set, the inputs of earlier steps are pinned, in case it has to do them again
	bound      float64 // when
	logged     bool
	ending     bool      // its end is on its way to the log
	cause      api.Cause // of that end
	returned   bool      // its job may have gone back to where it failed, because better machines were busy
	displaced  bool      // it is to save and leave
	moved      bool      // and that because it would end sooner elsewhere
	outlasted  bool      // or because the attempt that it raced has gone
	alone      bool      // or, if it would lose nothing, to make its images the job's own
	sentAway   float64   // when it was last told to leave for a downtime
	racesFrom  uint32    // as in api.Attempt
	rival      *attempt  // that it races, or that races it
	seen       bool      // its pilot has listed it
	listed     bool      // in the pilot's newest request
	stall      health.Stall
	stint      hours.Stint

	sighted

	ahead atomic.Pointer[readUnit] // for its pilot's enrolment, and dropped then

	phase       api.Held_Phase
	usage       *api.Usage
	loadsSave   bool
	unpacks     bool                            // its software
	loaded      bool                            // it has been heard to begin that and to end
	ledBy       *api.Usage                      // of an attempt that is over, until the two have been compared
	whenRaced   *api.Usage                      // nil under a new leader
	keptUntil   float64                         // its wall time when it was last heard to have its saves kept
	savedAt     float64                         // and when its newest save was first heard of
	resultBytes int64                           // that it is storing
	stalled     bool                            // it mostly waited for input in the stretch that ended with
	judged      struct{ wall, stalled float64 } // these seconds
}

func attemptID(id *api.AttemptID) schedule.AttemptID {
	attempt, handout := stock.Ordered(id.GetAttempt(), id.GetHandout())
	return schedule.AttemptID{JobID: schedule.JobID{Task: id.GetTask(), Job: id.GetJob(), Piece: id.GetPiece()}, Handout: handout, Attempt: attempt}
}

func wireID(id schedule.AttemptID) *api.AttemptID {
	attempt, handout := stock.Ordered(id.Attempt, id.Handout)
	return &api.AttemptID{Task: id.Task, Job: id.Job, Piece: id.Piece, Attempt: attempt, Handout: handout}
}

// follow takes the queue's changes, and the jobs that were read ahead for them.
func (r *reconciler) follow(changes []queue.Change, jobs []*queue.Job) {
	for i, c := range prefetched(changes, r.fetch.changes) {
		id := schedule.JobID{Task: c.Task.ID, Job: c.Job}
		delete(r.backlog.suspects, id.Task)
		r.backlog.spans.outdate(c)
		switch c.Kind {
		case queue.TaskRunnable:
			r.backlog.open(c.Task)
		case queue.TaskStopped, queue.TaskEnded:
			r.backlog.close(id.Task)
		case queue.JobWaiting:
			r.backlog.offerChange(c, jobs[i], allSteps)
		case queue.PieceWaiting:
			r.backlog.offerChange(c, jobs[i], c.End)
		case queue.JobWithdrawn:
			r.backlog.sched.WithdrawJob(id.Task, id.Job)
		case queue.AttemptBound:
			r.bound(c.Task, c.Run)
		case queue.AttemptEnded:
			r.ended(c.Run, c.Blamed)
		}
		r.clock(c)
	}
}

// attemptOf returns the attempt that the log speaks of, or nil.
func (r *reconciler) attemptOf(run *queue.Run) *attempt {
	id := attemptID(run.GetAttempt().GetId())
	if p := r.pilots[run.GetIncarnation()]; p != nil {
		if a := r.attempt(p, id); a != nil {
			return a
		}
	}
	return r.attempts[id]
}

func (r *reconciler) bound(t *queue.Task, run *queue.Run) {
	a := r.attemptOf(run)
	if a == nil { // an earlier leader or a relay started it
		l := r.legacyOf(t, run)
		a = l.attempt
		a.pilot = r.pilot(a.pilot.id, a.pilot.name, a.pilot.health.Site, a.pilot.region)
		r.track(a)
		r.takeOver(l)
	} else {
		r.backlog.answered(a)
		r.pins.pinRedone(a)
		a.markLogged(run)
		r.clockIn(a)
	}
	r.touch(a.pilot)
}

func (a *attempt) markLogged(run *queue.Run) {
	if at := run.GetAttempt(); at.GetEndStep() > 0 {
		a.end, a.steps = min(a.end, at.GetEndStep()), at.GetSteps()
	}
	a.logged, a.cores = true, run.GetResources().GetCores()
}

func (r *reconciler) track(a *attempt) {
	r.index(a)
	a.pilot.attempts = append(a.pilot.attempts, a)
}

func (r *reconciler) index(a *attempt) {
	if r.attempts[a.id] != nil {
		panic(fmt.Sprintf("attempt %v is bound twice", a.id))
	}
	r.attempts[a.id] = a
}

// wholeJob names the job that a runs some steps of.
func (a *attempt) wholeJob() schedule.JobID { return schedule.JobID{Task: a.id.Task, Job: a.id.Job} }

func (r *reconciler) untrack(a *attempt) {
	delete(r.attempts, a.id)
	delete(r.oversized, a)
	delete(r.hidden, a)
	if a.rival != nil {
		a.rival.rival, a.rival = nil, nil
	}
	r.unsaved.set(a, false)
	a.pilot.attempts = slices.DeleteFunc(a.pilot.attempts, func(other *attempt) bool { return other == a })
	if !a.ending { // or the scheduler has been told
		r.sched.End(a.id, nil)
	}
	r.pins.sched.Unpin(a.id)
	r.withdrawOffer(a)
}

func (r *reconciler) ended(run *queue.Run, blamed []*queue.Run) {
	outcome := run.GetAttempt().GetOutcome()
	r.metrics.ended.WithLabelValues(outcome.String()).Inc()
	if queue.Finished(outcome) {
		r.lastProgress = r.now
	}
	if a := r.attemptOf(run); a != nil {
		r.clockOut(a, run.GetAttempt())
		r.untrack(a)
		saved := run.GetAttempt().GetUsage().GetSavedS() > 0 || run.GetAttempt().GetEndStep() > 0
		a.pilot.over = slices.Insert(a.pilot.over, 0, overAttempt{a.id, queue.Finished(outcome), queue.Finished(outcome) && saved})
		if outcome == api.Outcome_OUTCOME_STOPPED {
			last := &queue.Stay{Id: run.GetAttempt().GetId(), Incarnation: a.pilot.id, WallS: a.usage.GetWallS(), SavedS: a.usage.GetSavedS(), CpuS: a.usage.GetCpuS()}
			if last.GetSavedS() > 0 || last.GetCpuS() > 0 {
				r.log(&queue.Op{Stay: last}, nil)
			}
		}
		r.judge(a, run.GetAttempt(), blamed)
		r.touch(a.pilot)
	}
}
