package queue

import (
	"testing"

	"example.org/tess/api"
)

func TestACancelledAttemptsLogsAreChargedOnceAndGoWithItsJob(t *testing.T) {
	for _, jobs := range []uint32{1, 2} { // its task has ended, or goes on
		m := newMember(t)
		task := m.do(submitCommand(&Submit{Info: newInfo("ada", jobs), Seal: &Seal{}})).ID
		id := &api.AttemptID{Task: task, Attempt: 1}
		tell := func(pilot uint64, object string, want int64) {
			t.Helper()
			m.do(batchCommand(0, &Op{Stay: &Stay{Id: id, Incarnation: pilot, Logs: &api.Stored{Object: object, Size: 5}}}))
			m.restart()
			referred, err := Refers(m.db, object)
			if m.check(err); m.q.Storer("ada").Stored != want || referred != (want > 0) {
				t.Errorf("ada stores %d, want %d; the log refers to it: %t", m.q.Storer("ada").Stored, want, referred)
			}
		}
		m.do(batchCommand(0, bindOp(id, 1)))
		m.cancel(task, 0)
		tell(2, api.LastLogsObject(id), 0)
		tell(1, api.AttemptObject(id), 0)
		tell(1, api.LastLogsObject(id), 5)
		tell(1, api.LastLogsObject(id), 5)
		m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_REMOVE, Task: task, Jobs: []uint32{0}}}}).Err)
		tell(1, api.LastLogsObject(id), 0)
		if object := api.LastLogsObject(id); !dead([]string{object}, m.tombstones())[object] {
			t.Errorf("the tombstones are %v", m.tombstones())
		}
	}
}
