package queue

import (
	"testing"

	"example.org/tess/api"
)

func TestDepthOutlivesARestart(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 5), Seal: &Seal{}})).ID
	m.do(batchCommand(0, bindOp(&api.AttemptID{Task: task, Attempt: 1}, 1)))
	m.restart()
	if jobs, tasks := m.q.Depth(); jobs != (Depth{Waiting: 4, Running: 1}) || tasks != 1 {
		t.Errorf("%+v in %d tasks", jobs, tasks)
	}
}
