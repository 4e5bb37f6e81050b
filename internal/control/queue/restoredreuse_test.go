package queue

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestAJobThatRanAtTheBackupIsReusedAfterARestore(t *testing.T) {
	reused := func(restored bool) bool {
		m := newMember(t)
		task := m.do(submitCommand(&Submit{Info: newInfo("ann", 1), Seal: &Seal{}})).ID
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
	got := [2]bool{reused(false), reused(true)}
	bugtest.Shows(t, got == [2]bool{true, false}, "2580: the restore forgets its site's token, so its steps run again", got)
}
