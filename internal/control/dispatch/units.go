package dispatch

import (
	"cmp"
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// The scheduler's unit is a piece of a job, which may be all of it. This file describes the queue's pieces in its terms.

// allSteps is past the last step of any job.
const allSteps = math.MaxUint32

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
	} else if u.CutFrom == u.End {
		u.Untold = len(j.History.GetPieces()) <= api.MaxPieces
	}
	u.Needs.Disk += p.Room
	if j.Saves {
		u.Needs.Time = timeToSave(p) // it can carry on elsewhere
	} else if j.Task.Info.GetSpec().GetProgram().GetAutoSave() {
		u.Needs.Time = 0
	}
	for i := range u.Inputs {
		first, end := j.Steps.Reading(p.From + i)
		u.Inputs[i].First, u.Inputs[i].End = uint32(first), uint32(end)
	}
	u.Inputs = withSeconds(u.Inputs, p)
	if u.Sparse = len(j.Plan.GetReused()) > 0; u.Sparse {
		u.Inputs = slices.DeleteFunc(u.Inputs, func(in schedule.Input) bool { return j.Spares(int(in.First), int(in.End)) })
	}
	if !p.Whole() {
		u.Share = share(p)
	}
	for _, run := range p.Earlier {
		if a := run.GetAttempt(); j.Saves && run.Live() && !run.Racer() || (j.Saves || a.GetUsage().GetSaveNeeds() != "") && a.GetUsage().GetSaves() > 0 {
			u.Resume = a.GetRegion()
		}
		if used := run.GetAttempt().GetUsage(); j.Saves && used.GetSaves() == 0 && !run.Live() {
			u.Barren = max(u.Barren, used.GetWallS()-used.GetStalledS())
		}
	}
	if len(j.Earlier) > 0 {
		u.Resume = cmp.Or(overtakers(p.Earlier), u.Resume)
		p.Past().Steer(&u)
		if fork := p.Fork(); fork.WorthS > 0 && fork.Step == u.Next && (u.Image != "" || j.Task.Info.GetSpec().GetProgram().GetCheckpoint() != "") { // or else their steps decide
			u.Fork, u.ForkStep = fork.WorthS, fork.Step
		}
	}
	if p.Merges() {
		u.Resume = nearParts(j)
		u.LeastDisk = leastDisk(p.Earlier, u.Needs.Disk)
	}
	return u
}

// leastDisk is what is worth a try for a merge that has run out of disk, since what it asks for now is only a guess.
func leastDisk(runs []*queue.Run, asks int64) (least int64) {
	for _, run := range runs {
		had, outcome := run.GetResources().GetDiskBytes(), run.GetAttempt().GetOutcome()
		tried := outcome == api.Outcome_OUTCOME_STOPPED && least > 0 && had < asks // see hadLessDisk
		if outcome == api.Outcome_OUTCOME_OUT_OF_DISK || tried {
			least = had + had/4
		}
	}
	return least
}

// withSeconds puts each input's friends after it, and last what every step reads.
func withSeconds(own []schedule.Input, p *queue.Piece) []schedule.Input {
	all := own
	if friends := inputs(p.Job.Friends(p.From, p.To)); len(friends) > 0 {
		all = nil
		for i, friend := range friends {
			in := own[i*len(own)/len(friends)]
			if i%(len(friends)/len(own)) == 0 {
				all = append(all, in)
			}
			friend.First, friend.End = in.First, in.End
			all = append(all, friend)
		}
	}
	for i := 0; i < len(p.Job.With) && !p.Merges(); i++ {
		for _, in := range inputs(p.Job.With[i].GetFiles(), p.Job.With[i].GetSizes()) {
			in.End = uint32(p.Job.Steps.Count())
			all = append(all, in)
		}
	}
	return all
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
		if j.Spares(first, end) {
			continue
		}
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
	return a.running(unit(a.id.Task, j.Piece(a.id.Piece, a.end)))
}

// running makes the unit of a's steps its own.
func (a *attempt) running(u schedule.Job) schedule.Job {
	if u.ID = a.id; a.rival != nil {
		u.Rival = a.rival.id.Attempt
	}
	if a.id.Handout != 0 { // a part is named by its attempt's number alone
		u.CutFrom = u.End
	}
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
