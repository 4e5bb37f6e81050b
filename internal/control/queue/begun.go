package queue

import (
	"cmp"
	"slices"

	"example.org/tess/api"
)

// SomeRunning returns up to so many of a task's running jobs, picked at random.
func (q *Queue) SomeRunning(id uint64, most int) (jobs []uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for job := range cmp.Or(q.open[id], &task{}).live {
		if len(jobs) == most {
			break
		}
		jobs = append(jobs, job)
	}
	return jobs
}

// Pieces returns those of a job that has not ended, in step order and without the merge. A job that is whole is one.
func (j *Job) Pieces() (pieces []*Piece) {
	for first := uint32(0); first < j.stepCount(); first = pieces[len(pieces)-1].End {
		pieces = append(pieces, j.Piece(first, j.stepCount()))
	}
	return pieces
}

// Ended reports whether the job will never run again.
func (j *Job) Ended() bool { return j.State == Committed || j.State == Failed || j.State == Cancelled }

// Begun says where the outputs of a job's finished steps may lie, until it ends.
func (j *Job) Begun() (begun []*api.BegunPiece) {
	if j.Ended() || len(j.Earlier) == 0 || j.Steps.Count() == 1 {
		return nil
	}
	parts := j.Parts()
	for _, p := range j.Pieces() {
		b := &api.BegunPiece{Id: &api.AttemptID{Task: j.Task.ID, Job: j.Number, Piece: p.First}, EndStep: p.End}
		if len(parts) > 0 && parts[0].GetPiece() == p.First {
			b.Part, b.Id.Attempt, parts = parts[0], parts[0].GetAttempt(), parts[1:]
			begun = append(begun, b)
			continue
		}
		for _, run := range slices.Backward(p.Earlier) {
			a := run.GetAttempt()
			if run.LeftNothing() {
				continue
			} else if len(b.GetRegions()) == 0 {
				b.Id = a.GetId()
			}
			if j.attemptFloor > 0 { // in the history that a restore dropped, the job may have had other inputs
				b.Oldest = a.GetId().GetAttempt()
			}
			if !slices.Contains(b.GetRegions(), a.GetRegion()) {
				b.Regions = append(b.Regions, a.GetRegion())
			}
		}
		if len(b.GetRegions()) > 0 {
			begun = append(begun, b)
		}
	}
	return begun
}
