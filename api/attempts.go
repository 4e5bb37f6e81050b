package api

import (
	"fmt"
	"slices"
)

// NameSteps names a piece for its user, who counts steps from 1.
func NameSteps(first, end uint32) string {
	switch end - first {
	case 0:
		return "the merge"
	case 1:
		return fmt.Sprint("step ", end)
	}
	return fmt.Sprintf("steps %d to %d", first+1, end)
}

// Piece names the steps that the attempt runs, or is empty if it runs the whole job.
func (a *Attempt) Piece() string {
	if a.GetEndStep() == 0 {
		return ""
	}
	return NameSteps(a.GetId().GetPiece(), a.GetEndStep())
}

// Races reports whether a, one of the job's attempts, is live beside the one that it was bound to race.
func (j *Job) Races(a *Attempt) bool {
	return a.GetRaces() != 0 && a.GetOutcome() == Outcome_OUTCOME_UNSPECIFIED && slices.ContainsFunc(j.GetAttempts(), func(o *Attempt) bool {
		id := o.GetId()
		return o.GetOutcome() == Outcome_OUTCOME_UNSPECIFIED && id.GetPiece() == a.GetId().GetPiece() && id.GetAttempt() == a.GetRaces()
	})
}

// AttemptCount is how many attempts a job has had, over all retries. Pieces run side by side,
// so of those only the one that needed most counts.
func (j *Job) AttemptCount() (count int) {
	type piece struct {
		task  uint64
		first uint32
	}
	had, most := map[piece]int{}, map[uint64]int{}
	for _, a := range j.GetAttempts() {
		p := piece{a.GetId().GetTask(), a.GetId().GetPiece()}
		if a.GetEndStep() > 0 {
			had[p]++
			if had[p] <= most[p.task] {
				continue
			}
			most[p.task]++
		}
		count++
	}
	return count
}

// PieceProgress says how far a job that is in pieces has got, or is empty if it is whole or has ended.
func (j *Job) PieceProgress() string {
	attempts := j.GetAttempts()
	if len(attempts) == 0 || j.GetState() != "queued" && j.GetState() != "running" && j.GetState() != "held" {
		return ""
	}
	last := attempts[len(attempts)-1]
	if last.GetEndStep() == 0 {
		return ""
	}
	newest := map[uint32]*Attempt{}
	for _, a := range attempts {
		if a.GetId().GetTask() == last.GetId().GetTask() && !a.GetOutlived() {
			newest[a.GetId().GetPiece()] = a
		}
	}
	var done, running uint32
	for first, a := range newest {
		switch a.GetOutcome() {
		case Outcome_OUTCOME_PIECE_DONE:
			done += a.GetEndStep() - first
		case Outcome_OUTCOME_UNSPECIFIED:
			running += a.GetEndStep() - first
		default:
		}
	}
	if done == last.GetSteps() {
		return fmt.Sprintf("all its %d steps are done, and their outputs are to be merged", done)
	}
	return fmt.Sprintf("of its %d steps, %d are in finished pieces, %d in running ones, and %d wait", last.GetSteps(), done, running, last.GetSteps()-done-running)
}
