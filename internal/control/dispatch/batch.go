package dispatch

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/dial"
)

const (
	// maxOps bounds the time to apply a command, maxBatchBytes keeps it under the log's limit with one operation more,
	// and maxInFlight bounds what waits for the log.
	maxOps        = 1000
	maxBatchBytes = replica.MaxCommand / 4
	maxInFlight   = 16
)

// A batch is operations on their way to the log.
type batch struct {
	ops []*queue.Op
	// then has, for each operation, nil or what to do once the log has answered. The feed has spoken by then.
	then     []func(accepted bool)
	settings *api.Settings
	future   *replica.Future
}

// cut takes the first n operations out of b.
func (b *batch) cut(n int) batch {
	first := batch{ops: slices.Clip(b.ops[:n]), then: slices.Clip(b.then[:n]), settings: b.settings}
	if b.ops, b.then = b.ops[n:], b.then[n:]; len(b.ops) == 0 {
		*b = batch{}
	}
	return first
}

func (g *generation) log(op *queue.Op, then func(accepted bool)) {
	g.pending.ops, g.pending.then = append(g.pending.ops, op), append(g.pending.then, then)
}

// flush submits the pending operations, in order, as far as the log keeps up.
func (g *generation) flush() {
	for len(g.pending.ops) > 0 && len(g.toSubmit)+len(g.inFlight) < maxInFlight {
		g.pending.settings = g.settings
		g.toSubmit <- g.pending.cut(min(len(g.pending.ops), maxOps))
	}
}

// submitBatches measures and encodes outside the loop.
func (g *generation) submitBatches() {
	defer close(g.inFlight)
	for rest := range g.toSubmit {
		for len(rest.ops) > 0 {
			n := 0
			for size := 0; n < len(rest.ops) && size < maxBatchBytes; n++ {
				size += proto.Size(rest.ops[n])
			}
			b := rest.cut(n)
			cmd, err := queue.EncodeBatch(b.ops, b.settings)
			if err != nil {
				g.post(func() { g.check(err) })
				return
			}
			b.future = g.Log.Submit(g.ctx, queue.Tag, cmd)
			g.inFlight <- b
		}
	}
}

func (g *generation) awaitBatches() {
	failures := 0
	for b := range g.inFlight {
		result, err := b.future.Wait(g.ctx)
		verdicts := make([]queue.Verdict, 0)
		if err == nil {
			failures, verdicts = 0, result.(queue.Result).Verdicts
		} else { // the log is busy, or this generation is about to end
			failures++
			_ = dial.Pause(g.ctx, failures, dial.MatchmakerSilence/10) // once the generation has ended, nothing reads the inbox
		}
		g.post(func() {
			for i, then := range b.then {
				if then != nil {
					then(i < len(verdicts) && verdicts[i] == queue.Accepted)
				}
			}
		})
	}
}

// propose logs a binding. If the job's last attempt is an orphan, this is the moment at which it is given up.
// raced is nil, or the live attempt that it races.
func (r *reconciler) propose(b schedule.Binding, raced *attempt) {
	p := r.pilots[b.Pilot]
	if old := r.orphans[b.ID.JobID]; old != nil {
		r.giveUp(old)
	}
	for _, id := range b.Preempts {
		r.displace(r.attempts[id])
	}
	a := &attempt{id: b.ID, task: r.backlog.tasks[b.ID.Task], pilot: p, bound: r.now, end: allSteps}
	r.track(a)
	r.backlog.proposed(a)
	bound := &api.Attempt{Id: wireID(b.ID), Region: p.region, Site: p.site.name, Pilot: p.name, Host: api.Clip(p.request.GetMachine().GetHost())}
	a.steps, a.returned = b.Steps, b.Returns
	if b.End-b.ID.Piece < b.Steps {
		a.end, bound.EndStep, bound.Steps = b.End, b.End, b.Steps
	}
	if a.race(raced); raced != nil {
		a.racesFrom = max(raced.usage.GetNextStep(), raced.id.Piece)
		bound.Races, bound.RacesFrom = wireID(raced.id).GetAttempt(), a.racesFrom
	}
	run := &queue.Run{Attempt: bound, Incarnation: p.id, Resources: api.NewResources(b.Resources)}
	run.Token, run.Personal = p.session.GetId(), stock.OnlyUser(p.session, p.request) != ""
	run.Seals = true
	r.log(&queue.Op{Bind: run}, func(accepted bool) {
		if accepted || a.logged {
			r.metrics.bound.Inc()
			return
		}
		r.backlog.answered(a)
		r.untrack(a)
		r.backlog.offer(a.wholeJob())
	})
}

// displace has a's pilot ask it to save and leave. That is not logged: a new leader lets it run on if it has not gone.
func (r *reconciler) displace(a *attempt) {
	a.displaced = true
	r.touch(a.pilot)
}

// end logs the end of a live attempt. Its slot is free at once, so the next binding shares the same write to the log.
func (r *reconciler) end(a *attempt, op *queue.Op) {
	if a.ending {
		return
	}
	a.ending = true
	r.withdrawOffer(a)
	report := op.GetReport()
	if !queue.Finished(report.GetOutcome()) {
		a.hearSave(a.usage, report.GetUsage())
		races{r}.stopDependant(a, cmp.Or(report.GetUsage(), a.usage))
	}
	if r.logTrim(a, report.GetUsage()) {
		r.sched.Trimmed(a.id, a.end)
	}
	if a.cause = retry.CauseOf(report); a.cause != api.Cause_CAUSE_UNSPECIFIED {
		op.Cause, op.Unheard = a.cause, a.cause == api.Cause_CAUSE_LOST
		if a.cause == api.Cause_CAUSE_BARRED && !r.Known(queue.Mended) {
			op.Cause = api.Cause_CAUSE_GRID // as release 0.9 reads it
		}
		if report.GetUsage().GetSaves() > 0 {
			past := r.past(a)
			op.Regained = past != nil && past.Regained(report.GetUsage())
		}
	}
	var finished *schedule.Usage
	if queue.Finished(report.GetOutcome()) {
		finished = new(usage(report.GetUsage()))
		finished.Output, finished.Part = report.GetStored().GetSize(), report.GetPart().GetSize()
		finished.PartLeft = report.GetPart().GetRegion() != a.pilot.region
		if setup := a.pilot.request.GetSetupS(); setup > 0 {
			finished.Setup = min(setup, finished.Computed)
		}
	}
	if a.task.Preview && report.GetPart() != nil && report.GetUsage().GetEntries() == 0 {
		r.sched.Barren(a.id)
	}
	r.sched.End(a.id, finished)
	r.log(op, func(bool) {
		if r.attempts[a.id] == a { // the log was busy
			a.ending = false
			r.end(a, op)
		}
	})
}

func usage(u *api.Usage) schedule.Usage {
	used := schedule.Usage{
		Computed: u.GetWallS() - u.GetStalledS(), Read: u.GetReadBytes(), Missed: u.GetMissedBytes(), Next: u.GetNextStep(),
		Fetched: u.GetReadBytes() - u.GetKeptBytes(), Waited: u.GetStalledS(),
	}
	if used.Unsaved = used.Computed - max(u.GetSavedS()-u.GetResumedS(), 0); u.GetDeclined() != "" || u.GetUnsaved() != "" {
		used.Unsaved = math.Inf(1)
	}
	return used
}

// abort ends an attempt on the leader's own word.
func (r *reconciler) abort(a *attempt, cause api.Cause, reason string) {
	r.end(a, &queue.Op{Report: &api.Report{Id: wireID(a.id), Outcome: retry.Outcome(cause), Cause: cause, Reason: reason, Usage: a.usage}})
}
