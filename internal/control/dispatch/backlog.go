package dispatch

import (
	"cmp"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/dial"
)

// The backlog keeps the scheduler's idea of what waits equal to the log's.
type backlog struct {
	*generation
	sched   backlogScheduler
	sites   *sites
	spans   *spans
	opening func() // is called before a task is opened
	opened  func(task uint64)

	tasks    map[uint64]*queue.Task        // those whose jobs may be bound
	skipped  map[uint64]map[uint64]bool    // by task: files that no origin has, and that its jobs go on without
	columns  map[uint64]*api.Selection     // by task: what its jobs are staged for, unless that is whole files
	bound    map[uint64]int                // by task that streams: how many bindings have been sent
	chained  map[uint64]bool               // by task, once it is known: its inputs are other tasks' outputs
	holding  map[uint64]bool               // tasks whose hold is on its way to the log
	unopened map[uint64]*queue.Task        // those that wait for their turn in an inquiry
	doubted  doubts                        // handouts that may be lost, whose jobs are kept from the scheduler
	unlogged map[schedule.JobID][]*attempt // by whole job: those whose bindings are on their way to the log

	storeless []string // regions whose stores are away
	toCentre  []string // those of them with too few others for an output

	toLookAt []uint64        // the tasks that this round of sweeps has yet to reach
	suspects map[uint64]bool // tasks that the scheduler may have forgotten
	judging  bool            // the write that will tell is on its way to the log
}

// Waiting implements schedule.Source.
func (b *backlog) Waiting(task uint64, from, to uint32) (units []schedule.Job) {
	b.about(task, func() {
		jobs := b.spans.take(schedule.Span{Task: task, From: from, To: to})
		units = make([]schedule.Job, 0, len(jobs))
		for _, j := range prefetched(jobs, fetchJobs) {
			units = b.appendWaiting(units, j, 0, allSteps)
		}
	})
	b.spans.hints.WillEnter(units)
	return units
}

// Origin implements schedule.Source.
func (b *backlog) Origin(file uint64) string {
	f, err := catalog.File(b.db, file)
	if !b.check(err) || f.GetObject() != "" {
		return ""
	}
	holders := f.GetOrigins()
	if len(holders) == 0 {
		for _, n := range b.dir.Servers(api.Role_ROLE_ORIGIN, "") {
			holders = append(holders, n.GetName())
		}
	}
	return strings.Join(slices.Sorted(slices.Values(holders)), " ")
}

// open has the scheduler read a task's waiting jobs afresh.
func (b *backlog) open(t *queue.Task) {
	if delete(b.unopened, t.ID); b.inquiry.closed[t.ID] {
		b.unopened[t.ID] = t
		return
	}
	b.opening()
	b.about(t.ID, func() {
		b.describe(t)
		b.opened(t.ID)
	})
}

func (b *backlog) describe(t *queue.Task) {
	b.tasks[t.ID] = t
	b.sites.admit(t.ID, t.Needs)
	b.sched.CloseTask(t.ID)
	spec := b.taskSpec(t)
	v := b.view(t.ID)
	if v != nil {
		var err error
		spec.Software, err = v.SoftwareBytes()
		b.check(err)
		spec.Delivered = v.Info.GetDelivery() != nil
	}
	b.sched.OpenTask(spec)
	b.setColumns(t.ID, cmp.Or(b.columns[t.ID], t.Columns))
	if v != nil {
		b.sched.RecallRuns(t.ID, int(v.Progress.GetCommitted()), v.Progress.GetCommittedWallS())
	}
}

// close is for a task that has stopped or ended.
func (b *backlog) close(task uint64) {
	delete(b.tasks, task)
	delete(b.unopened, task)
	delete(b.skipped, task)
	delete(b.columns, task)
	delete(b.chained, task)
	delete(b.bound, task)
	delete(b.holding, task)
	b.sites.dismiss(task)
	b.sched.CloseTask(task)
}

// offer gives the scheduler all that now waits of a job, in place of what it has.
func (b *backlog) offer(id schedule.JobID) {
	delete(b.suspects, id.Task)
	if j := b.job(id); j != nil {
		for _, u := range b.appendWaiting(nil, j, 0, allSteps) {
			b.sched.Offer(u)
		}
	}
}

// offerChange gives the scheduler the steps up to end that a change says wait. Their job may have been read already.
// A stopped task is opened for them: one job may be released from a held task, and one that runs goes on.
func (b *backlog) offerChange(c queue.Change, j *queue.Job, end uint32) {
	if j == nil {
		j = b.job(schedule.JobID{Task: c.Task.ID, Job: c.Job})
	}
	if j == nil {
		return
	}
	for _, u := range b.appendWaiting(nil, j, c.First, end) {
		if b.tasks[c.Task.ID] == nil {
			b.open(c.Task)
		}
		b.sched.Offer(u)
	}
}

// appendWaiting is the one way from the log to the scheduler. It appends the steps from first up to end that wait in
// the log, less those whose bindings are on their way there. If one of those is refused, the job is offered again.
func (b *backlog) appendWaiting(units []schedule.Job, j *queue.Job, first, end uint32) []schedule.Job {
	pieces, id := j.WaitingPieces(first, end), schedule.JobID{Task: j.Task.ID, Job: j.Number}
	if len(pieces) == 0 || b.inquiry.closed[id.Task] || len(b.doubted[id.Task][id.Job]) > 0 || b.holdForRules(j) {
		return units
	}
	if err := queue.CheckJobBytes(j.Sizes); err != nil {
		b.fail(id, err.Error())
		return units
	}
	for _, a := range b.unlogged[id] {
		pieces = without(pieces, a)
	}
	for _, p := range pieces {
		u := b.withStores(b.waitingUnit(id.Task, p))
		if u.Untried = len(j.Earlier) == 0 && p.Whole(); u.Untried && j.Task.Progress.GetStocked() {
			u.Region = b.lastStockedIn(id)
		}
		units = append(units, u)
	}
	return units
}

// lastStockedIn is empty for a job that no relay has a ticket for.
func (b *backlog) lastStockedIn(id schedule.JobID) (region string) {
	if v := b.view(id.Task); v != nil {
		if regions, err := v.StockedIn(id.Job); b.check(err) && len(regions) > 0 {
			return regions[len(regions)-1]
		}
	}
	return ""
}

// proposed notes that a's binding is on its way to the log.
func (b *backlog) proposed(a *attempt) {
	b.unlogged[a.wholeJob()] = append(b.unlogged[a.wholeJob()], a)
}

// answered notes that the log has taken or refused a's binding.
func (b *backlog) answered(a *attempt) {
	id := a.wholeJob()
	b.unlogged[id] = slices.DeleteFunc(b.unlogged[id], func(other *attempt) bool { return other == a })
	if len(b.unlogged[id]) == 0 {
		delete(b.unlogged, id)
	}
}

// fail ends a job that can never run.
func (b *backlog) fail(id schedule.JobID, reason string) {
	b.log(&queue.Op{Fail: &queue.Fail{Task: id.Task, Job: id.Job, Reason: api.Clip(reason)}}, func(bool) { b.offer(id) })
}

// waitingUnit leaves out the inputs that the job will skip, or it would wait for them for ever.
func (b *backlog) waitingUnit(task uint64, p *queue.Piece) schedule.Job {
	b.admitJobSites(task, p.Needs)
	u := unit(task, p)
	u.Dataset = p.Job.Plan.GetDataset()
	if len(u.Avoid) > 0 {
		u.ReturnLeases = p.Past().ReturnLeases()
	}
	// A new leader may hear the machine that it failed on before the others.
	if len(u.Avoid) > 0 && slices.ContainsFunc(p.Past().Avoided(), func(a *api.Attempt) bool { return a.GetStartedMs() < b.began.UnixMilli() }) {
		u.AvoidsUntil = b.lease()/4 + dial.MatchmakerSilence.Seconds()
	}
	if skipped := b.skipped[task]; skipped != nil {
		u.Inputs = slices.DeleteFunc(u.Inputs, func(in schedule.Input) bool { return skipped[in.File] })
	}
	return u
}

// admitJobSites is for a job that the scheduler is reading, which may name sites of its own.
func (b *backlog) admitJobSites(task uint64, needs *api.Needs) {
	if slices.ContainsFunc(needs.GetTags(), api.IsSitesTag) && b.tasks[task] != nil {
		b.sites.admit(task, needs)
	}
}

// lacksInput fails a waiting job that reads a file which no origin can supply, unless it may go on without it.
// Its pilot then finds the same, and reports the steps that it leaves out.
func (b *backlog) lacksInput(id schedule.JobID, file uint64, reason string) {
	id.Piece = 0
	b.sched.WithdrawJob(id.Task, id.Job)
	if j := b.job(id); j == nil || j.MaySkip() == 0 || !j.Steps.PerInput {
		b.fail(id, reason)
		return
	}
	if b.skipped[id.Task] == nil {
		b.skipped[id.Task] = map[uint64]bool{}
	}
	b.skipped[id.Task][file] = true
	b.offer(id)
}

// holdForRules reports whether a job must not be offered, because an earlier release may have meant another command by it.
// It then has the job's task held, or held again if the job was released by itself. If that fails the dispatcher starts again, and finds the job again.
func (b *backlog) holdForRules(j *queue.Job) bool {
	if !j.RulesMatter() {
		return false
	}
	task := j.Task.ID
	if b.holding[task] {
		return true
	}
	if cmd, err := queue.Encode(queue.HoldForRules(task)); b.check(err) {
		b.holding[task] = true
		held := b.Log.Submit(b.ctx, queue.Tag, cmd)
		go func() {
			if _, err := held.Wait(b.ctx); err != nil {
				b.post(func() { b.check(err) })
			}
		}()
	}
	return true
}
