package queue

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/ration"
)

func TestAUsersRationOutlastsTheirTasksAndARestart(t *testing.T) {
	m := newMember(t)
	finished(m, newInfo("ada", 100)) // of 10 bytes each
	for _, when := range []string{"with no task open", "after a restart"} {
		for room, want := range map[ration.Room]int{58: 0, 88: 3} {
			if got, limited := room.Share(m.q.Storers(room))["ada"]; !limited || got != want {
				t.Errorf("%s and room for %d, she is limited: %t, to %d jobs", when, room, limited, got)
			}
		}
		m.restart()
	}
}

func TestASmallTaskBeforeARestartLiftsNoRation(t *testing.T) {
	m := newMember(t)
	id := &api.AttemptID{Task: m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID, Attempt: 1}
	m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 8e6)}}))
	finished(m, newInfo("ada", 1))
	before := m.q.Storer("ada")
	if m.restart(); m.q.Storer("ada") != before {
		t.Errorf("%+v has become %+v", before, m.q.Storer("ada"))
	}
}

func TestAnOpenTaskOfLargeOutputsGetsNoTrialJob(t *testing.T) {
	m := newMember(t)
	id := &api.AttemptID{Task: m.do(submitCommand(&Submit{Info: newInfo("ada", 2), Seal: &Seal{}})).ID, Attempt: 1}
	m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 36e6)}}))
	if got, limited := ration.Room(18e6).Share(m.q.Storers(18e6))["ada"]; !limited || got != 0 {
		t.Errorf("she is limited: %t, to %d jobs", limited, got)
	}
}
