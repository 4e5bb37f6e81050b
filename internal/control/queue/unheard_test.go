package queue

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestAVisitLastsWhileItsPilotIsUnheard(t *testing.T) {
	m := newMember(t)
	id := &api.AttemptID{Task: m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID, Attempt: 1}
	bound := m.now
	m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_LOST}, Cause: api.Cause_CAUSE_LOST, Unheard: true}))
	expect := func(after time.Duration, n int, unheard bool) {
		t.Helper()
		at := bound.Add(after).UnixMilli()
		visits, err := Visits(m.db, &api.VisitsRequest{Site: "s0", Host: "p1", FromMs: at, ToMs: at}, 10)
		m.check(err)
		if visits = SumUpVisits(visits, at); len(visits) != n || n > 0 && visits[0].GetUnheard() != unheard {
			t.Errorf("after %v the host had %v", after, visits)
		}
	}
	expect(30*time.Minute, 1, true)
	expect(9*time.Hour, 0, false)
	m.now = m.now.Add(time.Hour)
	m.do(batchCommand(0, &Op{Stay: &Stay{Id: id, Incarnation: 1, WallS: 600}}))
	expect(5*time.Minute, 1, false)
	expect(30*time.Minute, 0, false)
}
