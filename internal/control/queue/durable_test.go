package queue

import (
	"testing"

	"example.org/tess/api"
)

func TestTheLogRefersToWhatIsStoredOrMayYetBe(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 3), Seal: &Seal{}})).ID
	id := func(job uint32) *api.AttemptID { return &api.AttemptID{Task: task, Job: job, Attempt: 1} }
	m.do(batchCommand(0, bindOp(id(0), 1), bindOp(id(1), 1), bindOp(id(2), 1)))
	m.do(batchCommand(0, &Op{Report: &api.Report{Id: id(1), Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id(1), 10)}},
		&Op{Report: &api.Report{Id: id(2), Outcome: api.Outcome_OUTCOME_LOST}}))
	for object, want := range map[string]bool{
		api.AttemptObject(id(0)): true, api.AttemptObject(id(1)): true, api.AttemptObject(id(2)): false,
		"task/99/0/1/": false, api.UploadObject(99): false, "something/else/": true,
	} {
		if got, err := Refers(m.db, object); got != want || err != nil {
			t.Errorf("%s: %v, %v", object, got, err)
		}
	}
}
