package queue

import (
	"testing"

	"example.org/tess/api"
)

func TestAJobThatRanAtTheBackupIsReusedAfterARestore(t *testing.T) {
	reused := func(restored, saves bool) bool {
		m, info := newMember(t), newInfo("ann", 1)
		if saves {
			info.Spec.Program = &api.Program{Checkpoint: "state"}
		}
		task := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
		bind := func() *api.AttemptID {
			id := &api.AttemptID{Task: task, Attempt: m.job(task, 0).NextAttempt}
			op := bindOp(id, 1)
			op.Bind.Token = "sound"
			m.do(batchCommand(0, op))
			return id
		}
		if id := bind(); restored {
			m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
		} else {
			m.do(batchCommand(0, &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_LOST}}))
		}
		id := bind()
		m.do(batchCommand(0, &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 1), Usage: &api.Usage{Vetted: true}}}))
		j := m.job(task, 0)
		if j.State != Committed {
			t.Fatalf("the job is %s", j.State)
		}
		winner, _ := j.Reusable(nil)
		return winner != nil
	}
	if !reused(false, false) || !reused(false, true) || !reused(true, false) {
		t.Error("it is not reused, though all its makers are known")
	}
	if reused(true, true) {
		t.Error("it is reused, though it may have gone on from a save whose maker is forgotten")
	}
}
