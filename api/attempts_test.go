package api

import "testing"

func TestPiecesSideBySideAreOneAttempt(t *testing.T) {
	run := func(task uint64, first, end uint32, o Outcome) *Attempt {
		return &Attempt{Id: &AttemptID{Task: task, Piece: first}, EndStep: end, Steps: 8, Outcome: o}
	}
	j := &Job{State: "running", Attempts: []*Attempt{run(1, 0, 3, Outcome_OUTCOME_PIECE_DONE), run(1, 3, 5, Outcome_OUTCOME_UNSPECIFIED)}}
	if n, said := j.AttemptCount(), j.PieceProgress(); n != 1 || said != "of its 8 steps, 3 are in finished pieces, 2 in running ones, and 3 wait" {
		t.Errorf("%d attempts; %s", n, said)
	}
	j.Attempts = append([]*Attempt{run(1, 0, 0, Outcome_OUTCOME_RECLAIMED), run(1, 3, 5, Outcome_OUTCOME_LOST)}, j.Attempts...)
	j.Attempts = append(j.Attempts, run(2, 0, 4, Outcome_OUTCOME_PIECE_DONE), run(2, 4, 8, Outcome_OUTCOME_PIECE_DONE), run(2, 8, 8, Outcome_OUTCOME_UNSPECIFIED))
	if n, said := j.AttemptCount(), j.PieceProgress(); n != 4 || said != "all its 8 steps are done, and their outputs are to be merged" {
		t.Errorf("%d attempts; %s", n, said)
	}
}
