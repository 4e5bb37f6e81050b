package queue

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestAJobThatWaitsAfterSystemFaultsFailsAtMaxWait(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID
	for attempt := range uint32(3) {
		id := &api.AttemptID{Task: task, Attempt: attempt + 1}
		m.do(batchCommand(0, bindOp(id, 1)))
		m.do(batchCommand(0, &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT}}))
		m.do(sweepCommand(5 * 24 * time.Hour))
	}
	m.do(sweepCommand(5 * 24 * time.Hour)) // a sweep acts before it adds its time
	if m.do(sweepCommand(0)); m.job(task, 0).State != Failed {
		t.Error("it outlasts max_wait even with no further attempt")
	}
}
