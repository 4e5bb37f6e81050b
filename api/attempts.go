package api

import "fmt"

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

// AttemptCount is how many attempts a job has had. Its pieces run side by side, so it is the most that any of its steps has had.
func (j *Job) AttemptCount() int {
	type task struct{ whole, most int }
	of, byTask, total := map[[2]uint64]int{}, map[uint64]*task{}, 0
	for _, a := range j.GetAttempts() {
		id := a.GetId()
		if byTask[id.GetTask()] == nil {
			byTask[id.GetTask()] = &task{}
		}
		t, piece := byTask[id.GetTask()], [2]uint64{id.GetTask(), uint64(id.GetPiece())}
		if a.GetEndStep() == 0 {
			t.whole++
		} else {
			of[piece]++
			t.most = max(t.most, of[piece])
		}
	}
	for _, t := range byTask {
		total += t.whole + t.most
	}
	return total
}
