package queue

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestAVisitLastsWhileACutOffPilotHasTheAttempt(t *testing.T) {
	for name, c := range map[string]struct {
		stay   *Stay
		closed bool
		want   int
	}{
		"it still runs":           {&Stay{Incarnation: 1}, false, 1},
		"its task has ended":      {&Stay{Incarnation: 1}, true, 1},
		"it ran for 40 minutes":   {&Stay{Incarnation: 1, WallS: 2400}, false, 1},
		"it ran for ten minutes":  {&Stay{Incarnation: 1, WallS: 600}, false, 0},
		"another pilot claims it": {&Stay{Incarnation: 2}, false, 0},
	} {
		m := newMember(t)
		id := &api.AttemptID{Task: m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID, Attempt: 1}
		m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_LOST}}))
		if c.closed {
			m.do(batchCommand(0, &Op{Fail: &Fail{Task: id.Task}}))
		}
		at := m.now.Add(30 * time.Minute).UnixMilli()
		m.now, c.stay.Id = m.now.Add(time.Hour), id
		m.do(batchCommand(0, &Op{Stay: c.stay}))
		visits, err := Visits(m.db, &api.VisitsRequest{Site: "s0", Host: "p1", FromMs: at, ToMs: at}, 10)
		if m.check(err); len(visits) != c.want || c.want > 0 && visits[0].GetUser() != "ada" {
			t.Errorf("%s: after half an hour the host had %v", name, visits)
		}
	}
}

func TestTheSavedTimeOfAHeldJobIsUseful(t *testing.T) {
	m := newMember(t)
	m.now = m.now.Truncate(24 * time.Hour).Add(25 * time.Hour)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID
	control := func(action Control_Action) {
		m.do(&Command{Kind: &Command_Control{Control: &Control{Action: action, Task: task, By: "ada"}}})
	}
	for attempt, saved := range []float64{50, 105} {
		id := &api.AttemptID{Task: task, Attempt: uint32(attempt + 1)}
		m.do(batchCommand(0, bindOp(id, 1)))
		m.now = m.now.Add(time.Minute)
		control(Control_ACTION_HOLD)
		for range 2 { // a pilot mentions it until it has stopped
			m.do(batchCommand(0, &Op{Stay: &Stay{Id: id, Incarnation: 1, SavedS: saved}}))
		}
		control(Control_ACTION_RELEASE)
	}
	if account := m.q.user("ada").account; account.GetUsefulS() != 105 || int(account.GetLostS()) != 15 {
		t.Errorf("of two minutes, 105 s were saved, and the books have %v", account)
	}
}
