package queue

import (
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestAVisitLastsWhileItsPilotIsUnheard(t *testing.T) {
	m := newMember(t)
	id := &api.AttemptID{Task: m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID, Attempt: 1}
	bound := m.now
	m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_LOST}}))
	since := func(from time.Time) int {
		visits, err := Visits(m.db, &api.VisitsRequest{Site: "s0", Host: "p1", FromMs: from.UnixMilli(), ToMs: from.Add(time.Hour).UnixMilli()}, 10)
		m.check(err)
		return len(visits)
	}
	got := [2]int{since(bound), since(bound.Add(30 * time.Minute))}
	bugtest.Shows(t, got == [2]int{1, 0}, "1065: nobody is said to have run there after the attempt was given up", got)
}
