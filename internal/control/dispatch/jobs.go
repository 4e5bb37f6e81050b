package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/schedule"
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
	displaced  bool      // it is to save and leave
	seen       bool      // its pilot has listed it
	listed     bool      // in the pilot's newest request

	stuckSince float64     // its pilot's trouble has held it up since then, if this is set
	stuck      api.Trouble // set once its job is offered to others for that
	movesTo    []string    // if set, only these sites' pilots are offered it
	reprieves  int         // how often stuckSince has started afresh

	job *queue.Job // read ahead for its pilot's enrolment, and dropped then

	phase       api.Held_Phase
	usage       *api.Usage
	keptUntil   float64    // its wall time when it was last heard to have its saves kept
	resultBytes int64      // that it is storing
	stalled     bool       // it mostly waited for input in the stretch that ended with
	judged      *api.Usage // this usage
}

func attemptID(id *api.AttemptID) schedule.AttemptID {
	return schedule.AttemptID{JobID: schedule.JobID{Task: id.GetTask(), Job: id.GetJob(), Piece: id.GetPiece()}, Attempt: id.GetAttempt()}
}

func wireID(id schedule.AttemptID) *api.AttemptID {
	return &api.AttemptID{Task: id.Task, Job: id.Job, Piece: id.Piece, Attempt: id.Attempt}
}

// follow takes the queue's changes, and the jobs that were read ahead for them.
func (r *reconciler) follow(changes []queue.Change, jobs []*queue.Job) {
	for i, c := range changes {
		id := schedule.JobID{Task: c.Task.ID, Job: c.Job}
		delete(r.suspects, id.Task)
		switch c.Kind {
		case queue.TaskRunnable:
			r.open(c.Task)
		case queue.TaskStopped, queue.TaskEnded:
			delete(r.tasks, id.Task)
			delete(r.skipped, id.Task)
			delete(r.holding, id.Task)
			r.forgetSites(c.Task)
			r.sched.CloseTask(id.Task)
		case queue.JobWaiting:
			r.offerChange(c, jobs[i], allSteps)
		case queue.PieceWaiting:
			r.offerChange(c, jobs[i], c.End)
		case queue.JobWithdrawn:
			r.sched.WithdrawJob(id.Task, id.Job)
		case queue.AttemptBound:
			r.bound(c.Task, c.Run)
		case queue.AttemptEnded:
			r.ended(c.Run, c.Blamed)
		}
	}
}

// open has the scheduler read a task's waiting jobs afresh.
func (r *reconciler) open(t *queue.Task) {
	if len(r.attempts) == 0 && !r.sched.Runnable() {
		r.lastProgress = r.now // nothing was due until now
	}
	r.tasks[t.ID] = t
	r.admitSites(t.ID, t.Needs)
	r.sched.CloseTask(t.ID)
	spec := r.taskSpec(t)
	if v := r.view(t.ID); v != nil {
		var err error
		spec.Software, err = v.SoftwareBytes()
		r.check(err)
	}
	r.sched.OpenTask(spec)
	r.recallRuns(t.ID)
}

func (r *reconciler) bound(t *queue.Task, run *queue.Run) {
	id := attemptID(run.GetAttempt().GetId())
	a := r.attempts[id]
	if a == nil { // an earlier leader bound it
		at := run.GetAttempt()
		p := r.pilot(run.GetIncarnation(), &api.Claims{Name: at.GetPilot(), Site: at.GetSite(), Region: at.GetRegion()})
		a = r.track(id, t, p)
		a.bound = float64(at.GetStartedMs()-r.began.UnixMilli()) / 1000
		r.inherited[p.region] = append(r.inherited[p.region], id)
	} else {
		r.answered(a)
		r.pinRedone(a)
	}
	if at := run.GetAttempt(); at.GetEndStep() > 0 {
		a.end, a.steps = min(a.end, at.GetEndStep()), at.GetSteps()
	}
	a.logged, a.cores = true, run.GetResources().GetCores()
	r.touch(a.pilot)
}

func (r *reconciler) track(id schedule.AttemptID, t *queue.Task, p *pilot) *attempt {
	if r.attempts[id] != nil {
		panic(fmt.Sprintf("attempt %v is bound twice", id))
	}
	a := &attempt{id: id, task: t, pilot: p, bound: r.now, end: allSteps}
	r.attempts[id], p.attempts = a, append(p.attempts, a)
	return a
}

// wholeJob names the job that a runs some steps of.
func (a *attempt) wholeJob() schedule.JobID { return schedule.JobID{Task: a.id.Task, Job: a.id.Job} }

// answered notes that the log has taken or refused a's binding.
func (r *reconciler) answered(a *attempt) {
	id := a.wholeJob()
	r.unlogged[id] = slices.DeleteFunc(r.unlogged[id], func(other *attempt) bool { return other == a })
	if len(r.unlogged[id]) == 0 {
		delete(r.unlogged, id)
	}
}

func (r *reconciler) untrack(a *attempt) {
	delete(r.attempts, a.id)
	if a.usage.GetUnsaved() != "" {
		r.unsaved.set(a, false)
	}
	a.pilot.attempts = slices.DeleteFunc(a.pilot.attempts, func(other *attempt) bool { return other == a })
	r.sched.End(a.id, nil)
	r.sched.Unpin(a.id)
	r.withdrawOffer(a)
}

func (r *reconciler) ended(run *queue.Run, blamed []*queue.Run) {
	outcome := run.GetAttempt().GetOutcome()
	r.metrics.ended.WithLabelValues(outcome.String()).Inc()
	if queue.Finished(outcome) {
		r.lastProgress = r.now
	}
	if outcome == api.Outcome_OUTCOME_SUCCEEDED {
		r.site(run.GetAttempt().GetSite()).lastCommit = r.now
	}
	for _, earlier := range blamed {
		if p := r.pilots[earlier.GetIncarnation()]; p != nil {
			r.strike(p, "jobs that failed on it succeeded elsewhere")
		}
	}
	if a := r.attempts[attemptID(run.GetAttempt().GetId())]; a != nil {
		r.untrack(a)
		a.pilot.over = append(a.pilot.over, a.id)
		if queue.Finished(outcome) && (run.GetAttempt().GetUsage().GetSavedS() > 0 || run.GetAttempt().GetEndStep() > 0) {
			a.pilot.won = append(a.pilot.won, a.id)
		}
		if outcome == api.Outcome_OUTCOME_STOPPED && a.usage.GetSavedS() > 0 {
			r.logStay(a.pilot, run.GetAttempt().GetId(), a.usage.GetWallS(), a.usage.GetSavedS())
		}
		r.judge(a, run.GetAttempt())
		r.touch(a.pilot)
	}
}

// check reports whether err is nil. Any error but a missing record ends the generation.
func (r *reconciler) check(err error) bool {
	if !errors.Is(err, record.ErrNotFound) {
		r.broken = cmp.Or(r.broken, err)
	}
	return err == nil
}

// view reads a task, or returns nil if it has been removed.
func (r *reconciler) view(task uint64) *queue.View {
	v := r.views[task]
	if v == nil {
		var err error
		if v, err = queue.Read(r.db, task); !r.check(err) {
			return nil
		}
		r.views[task] = v
	}
	return v
}

func (r *reconciler) job(id schedule.JobID) *queue.Job {
	if v := r.view(id.Task); v != nil {
		if j, err := v.Job(id.Job); r.check(err) {
			return j
		}
	}
	return nil
}

// Origin implements schedule.Source.
func (r *reconciler) Origin(file uint64) string {
	f, err := catalog.File(r.db, file)
	if !r.check(err) || f.GetObject() != "" {
		return ""
	}
	holders := f.GetOrigins()
	if len(holders) == 0 {
		for _, n := range r.dir.Servers(api.Role_ROLE_ORIGIN, "") {
			holders = append(holders, n.GetName())
		}
	}
	if len(holders) != 1 {
		return ""
	}
	return holders[0]
}

func (r *reconciler) taskSpec(t *queue.Task) schedule.Task {
	spec := schedule.Task{ID: t.ID, User: t.User, Group: t.Group, Jobs: t.Jobs, Streams: t.Stream, Submitted: t.Submitted.Sub(r.began).Seconds()}
	spec.Saving = schedule.Saving{ByStep: !t.Checkpoints, Every: t.SaveEveryS}
	if !t.Mixed {
		spec.Needs = needs(t.Needs)
	}
	return spec
}
