package dispatch

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/dial"
)

// The scheduler's unit is a piece of a job, which may be all of it. This file describes the queue's pieces in its terms.

// allSteps is past the last step of any job.
const allSteps = math.MaxUint32

// Waiting implements schedule.Source.
func (r *reconciler) Waiting(task uint64, from, to uint32) (units []schedule.Job) {
	v := r.view(task)
	for n := from; v != nil && n < to; n++ {
		if may, err := v.MayWait(n); r.check(err) && may {
			if j, err := v.Job(n); r.check(err) {
				units = append(units, r.waitingUnits(j, 0, allSteps)...)
			}
		}
	}
	return units
}

// offer gives the scheduler all that now waits of a job, in place of what it has.
func (r *reconciler) offer(id schedule.JobID) {
	delete(r.suspects, id.Task)
	if j := r.job(id); j != nil {
		for _, u := range r.waitingUnits(j, 0, allSteps) {
			r.sched.Offer(u)
		}
	}
}

// offerChange gives the scheduler the steps up to end that a change says wait. Their job may have been read already.
// A stopped task is opened for them: one job may be released from a held task, and one that runs goes on.
func (r *reconciler) offerChange(c queue.Change, j *queue.Job, end uint32) {
	if j == nil {
		j = r.job(schedule.JobID{Task: c.Task.ID, Job: c.Job})
	}
	if j == nil {
		return
	}
	for _, u := range r.waitingUnits(j, c.First, end) {
		if r.tasks[c.Task.ID] == nil {
			r.open(c.Task)
		}
		r.sched.Offer(u)
	}
}

// waitingUnits is the one way from the log to the scheduler. It returns the steps from first up to end that wait in
// the log, less those whose bindings are on their way there. If one of those is refused, the job is offered again.
func (r *reconciler) waitingUnits(j *queue.Job, first, end uint32) (units []schedule.Job) {
	pieces, id := j.WaitingPieces(first, end), schedule.JobID{Task: j.Task.ID, Job: j.Number}
	if len(pieces) == 0 || r.holdForRules(j) {
		return nil
	}
	if err := queue.CheckJobBytes(j.Sizes); err != nil {
		r.fail(id, err.Error())
		return nil
	}
	for _, a := range r.unlogged[id] {
		pieces = without(pieces, a)
	}
	for _, p := range pieces {
		units = append(units, r.waitingUnit(id.Task, p))
	}
	return units
}

// without returns what is left of some pieces beside a's steps. A merge counts as the step after the last.
func without(pieces []*queue.Piece, a *attempt) (left []*queue.Piece) {
	first, end := a.id.Piece, max(a.end, a.id.Piece+1)
	for _, p := range pieces {
		if end <= p.First || first >= max(p.End, p.First+1) {
			left = append(left, p)
			continue
		}
		if p.First < first {
			left = append(left, p.Job.Piece(p.First, first))
		}
		if end < p.End {
			left = append(left, p.Job.Piece(end, p.End))
		}
	}
	return left
}

// fail ends a job that can never run.
func (r *reconciler) fail(id schedule.JobID, reason string) {
	r.log(&queue.Op{Fail: &queue.Fail{Task: id.Task, Job: id.Job, Reason: api.Clip(reason)}}, func(bool) { r.offer(id) })
}

// waitingUnit leaves out the inputs that the job will skip, or it would wait for them for ever.
func (r *reconciler) waitingUnit(task uint64, p *queue.Piece) schedule.Job {
	r.admitJobSites(task, p.Needs)
	u := unit(task, p)
	// A new leader may hear the machine that it failed on before the others.
	if len(u.Avoid) > 0 && slices.ContainsFunc(p.Past().Avoided(), func(a *api.Attempt) bool { return a.GetStartedMs() < r.began.UnixMilli() }) {
		u.AvoidsUntil = r.lease()/4 + dial.MatchmakerSilence.Seconds()
	}
	if skipped := r.skipped[task]; skipped != nil {
		u.Inputs = slices.DeleteFunc(u.Inputs, func(in schedule.Input) bool { return skipped[in.File] })
	}
	return u
}

// lacksInput fails a waiting job that reads a file which no origin can supply, unless it may go on without it.
// Its pilot then finds the same, and reports the steps that it leaves out.
func (r *reconciler) lacksInput(id schedule.JobID, file uint64, reason string) {
	id.Piece = 0
	r.sched.WithdrawJob(id.Task, id.Job)
	if j := r.job(id); j == nil || j.MaySkip() == 0 || !j.Steps.PerInput {
		r.fail(id, reason)
		return
	}
	if r.skipped[id.Task] == nil {
		r.skipped[id.Task] = map[uint64]bool{}
	}
	r.skipped[id.Task][file] = true
	r.offer(id)
}

func unit(task uint64, p *queue.Piece) schedule.Job {
	j := p.Job
	u := schedule.Job{
		ID:    schedule.AttemptID{JobID: schedule.JobID{Task: task, Job: j.Number, Piece: p.First}, Attempt: p.NextAttempt},
		Needs: needs(p.Needs), Estimate: cmp.Or(p.Needs.GetEstimateS(), p.Needs.GetTimeS()), Saves: j.Saves,
		Inputs: inputs(j.Files[p.From:p.To], j.Sizes[p.From:p.To]), Done: p.SavedS,
		End: p.End, Steps: uint32(j.Steps.Count()), Share: 1, Room: p.Room,
	}
	u.Next, u.CutFrom = p.Progress()
	if j.Task.Progress.GetHold() != "" { // the job would be held again at the end of a piece
		u.CutFrom = u.End
	}
	u.Needs.Disk += p.Room
	if j.Saves {
		u.Needs.Time = timeToSave(p) // it can carry on elsewhere
	}
	for i := range u.Inputs {
		first, end := j.Steps.Reading(p.From + i)
		u.Inputs[i].First, u.Inputs[i].End = uint32(first), uint32(end)
	}
	if !p.Whole() {
		u.Share = share(p)
	}
	for _, run := range p.Earlier {
		if a := run.GetAttempt(); j.Saves && (run.Live() || a.GetUsage().GetSaves() > 0) {
			u.Resume = a.GetRegion()
		}
	}
	if len(j.Earlier) > 0 {
		p.Past().Steer(&u)
	}
	if p.Merges() {
		u.Resume = nearParts(j)
	}
	return u
}

// timeToSave is how long a job that saves must run before it can. With only steps that is one of them, since
// they cannot save on notice. It is 0 unless the user has given both a limit and an estimate, and so more than a bound.
func timeToSave(p *queue.Piece) float64 {
	if p.Merges() || p.Job.Task.Info.GetSpec().GetProgram().GetCheckpoint() != "" {
		return 0
	}
	return min(p.Needs.GetEstimateS(), p.Needs.GetTimeS()) / float64(p.Job.Steps.Count())
}

// share is a piece's part of its job's work, by the bytes that its steps read, or else by their number.
func share(p *queue.Piece) float64 {
	j := p.Job
	var own, all float64
	for i, size := range j.Sizes {
		first, end := j.Steps.Reading(i)
		own += float64(size) * float64(max(min(end, int(p.End))-max(first, int(p.First)), 0)) / float64(end-first)
		all += float64(size)
	}
	if all == 0 {
		return float64(p.End-p.First) / float64(j.Steps.Count())
	}
	return own / all
}

// nearParts returns the region that keeps most of the bytes of a job's parts.
func nearParts(j *queue.Job) (best string) {
	kept := map[string]int64{}
	for _, part := range j.Parts() {
		if region := part.GetRegion(); region != "" {
			kept[region] += part.GetSize() + 1
			if kept[region] > kept[best] {
				best = region
			}
		}
	}
	return best
}

// unit describes what a runs of its job j.
func (a *attempt) unit(j *queue.Job) schedule.Job {
	u := unit(a.id.Task, j.Piece(a.id.Piece, a.end))
	u.ID = a.id
	return u
}

func needs(n *api.Needs) schedule.Needs {
	return schedule.Needs{Resources: n.GetResources().Vector(), Time: n.GetTimeS(), Tags: n.GetTags()}
}

func inputs(files []uint64, sizes []int64) []schedule.Input {
	in := make([]schedule.Input, len(files))
	for i, f := range files {
		in[i] = schedule.Input{File: f, Size: sizes[i]}
	}
	return in
}
