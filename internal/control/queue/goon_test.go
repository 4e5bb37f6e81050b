package queue

import (
	"testing"

	"example.org/tess/api"
)

func TestAJobThatIsReleasedFromAHeldTaskGoesOnPastItsPieces(t *testing.T) {
	for lasting, want := range map[bool]string{true: Queued, false: Held} {
		m, info := newMember(t), newInfo("ada", 2)
		info.Spec.Program.Slices = 4
		m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}}))
		run := func(first, end uint32, outcome api.Outcome) string {
			id := &api.AttemptID{Task: 1, Piece: first, Attempt: m.job(1, 0).Piece(first, end).NextAttempt}
			op := bindOp(id, 1)
			op.Bind.Attempt.EndStep, op.Bind.Attempt.Steps = end, 4
			m.do(batchCommand(0, op, &Op{Report: &api.Report{Id: id, Outcome: outcome, Part: &api.Part{Region: "r0"}}}))
			return m.job(1, 0).State
		}
		run(0, 1, api.Outcome_OUTCOME_PIECE_DONE)
		m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_HOLD, Task: 1, Lasting: lasting}}})
		m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_RELEASE, Task: 1, Jobs: []uint32{0}, Lasting: lasting}}})
		if got := run(1, 4, api.Outcome_OUTCOME_PIECE_DONE); got != want || m.job(1, 1).State != Held {
			t.Errorf("before its merge it is %s, want %s; the other job is %s", got, want, m.job(1, 1).State)
		}
		if got := run(4, 4, api.Outcome_OUTCOME_FAILED); got != Held {
			t.Errorf("after a failure it is %s", got)
		}
	}
}
