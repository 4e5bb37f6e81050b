package queue

import (
	"testing"

	"example.org/tess/api"
)

func TestATaskThatARestoreSkippedHasNotEndedAndARemovedOneHas(t *testing.T) {
	m := newMember(t)
	submit := func(then ...Control_Action) uint64 {
		r := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}}))
		m.check(r.Err)
		for _, action := range then {
			m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: action, Task: r.ID, LeavesMark: true}}}).Err)
		}
		return r.ID
	}
	held, cancelled, removed := submit(Control_ACTION_HOLD), submit(Control_ACTION_CANCEL), submit(Control_ACTION_CANCEL, Control_ACTION_REMOVE)
	m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
	for task, want := range map[uint64]bool{held: false, cancelled: true, removed: true, removed + 1: false, submit(): false} {
		ended, err := Ended(m.db, []*api.AttemptID{{Task: task}})
		m.check(err)
		if len(ended) == 1 != want {
			t.Errorf("task %d has ended: %t", task, !want)
		}
	}
}

func TestNoJobOfATaskThatHasYetToBePlannedHasEnded(t *testing.T) {
	m := newMember(t)
	source := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}}))
	info := newInfo("ada", 1)
	info.Unplanned, info.Awaits, info.Sources = true, []uint64{source.ID}, []uint64{source.ID}
	r := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}}))
	m.check(r.Err)
	if ended, err := Ended(m.db, []*api.AttemptID{{Task: r.ID, Job: 1}}); err != nil || len(ended) > 0 {
		t.Errorf("%v have ended: %v", ended, err)
	}
}
