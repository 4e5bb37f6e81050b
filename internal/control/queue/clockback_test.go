package queue

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestUsageIsFiledUnderItsDayThoughTimeWasTakenBack(t *testing.T) {
	m := newMember(t)
	today := m.now
	for _, days := range []time.Duration{0, 20, 0, 1} {
		m.now = today.Add(days * 24 * time.Hour)
		id := &api.AttemptID{Task: m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID, Attempt: 1}
		m.do(batchCommand(0, bindOp(id, 1)))
		m.do(batchCommand(0, &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_LOST}}))
	}
	rows, err := Usage(m.db, ByUser, today.UnixMilli(), today.UnixMilli())
	if m.check(err); len(rows) != 1 || rows[0].GetAttempts() != 2 {
		t.Errorf("the day's two attempts are filed as %v", rows)
	}
}
