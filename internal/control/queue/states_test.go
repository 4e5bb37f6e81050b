package queue

import (
	"maps"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestARetryTakesMemoryForItsOwnJobs(t *testing.T) {
	const span = 100*statePage + 7
	m := newMember(t)
	original := m.do(submitCommand(&Submit{Info: newInfo("ada", span), Seal: &Seal{}, MaxQueued: span})).ID
	m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_CANCEL, Task: original}}})
	info, absent, wanted := newInfo("ada", span), Bits{}, map[uint32]bool{statePage - 1: true, statePage: true, 50 * statePage: true, span - 1: true}
	for job := range uint32(span) {
		if job/statePage == 70 { // a page of zeros, which is stored empty
			wanted[job] = true
		} else if !wanted[job] {
			absent.Add(job)
		}
	}
	info.RetryOf, info.Total, info.RerunsCancelled, info.Sparse = original, uint32(len(wanted)), uint32(len(wanted)), true
	retry := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{Absent: absent}, MaxQueued: span}))
	m.check(retry.Err)
	for range 2 {
		held := 0
		for range m.q.open[retry.ID].states.all() {
			held++
		}
		if held > 5*statePage {
			t.Errorf("a retry with jobs in 5 pages holds %d states", held)
		}
		v, err := Read(m.db, retry.ID)
		m.check(err)
		for job := range uint32(span + 1) {
			state, err := v.State(job)
			if _, at := m.q.find(retry.ID, job); err != nil || (at == waiting) != wanted[job] || (state == Queued) != wanted[job] {
				t.Fatalf("job %d is %q on disk, and %v in memory: %v", job, state, at, err)
			}
		}
		found := map[uint32]bool{}
		m.check(Chain{v}.Each(0, Queued, func(_ *View, job uint32) (bool, error) { found[job] = true; return true, nil }))
		if !maps.Equal(found, wanted) {
			t.Fatalf("its jobs are listed as %v", found)
		}
		m.restart()
	}
}

func TestAReleaseLeavesOnTheHoldForJobsThatFailAlike(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 100), Seal: &Seal{}, MaxQueued: 100})).ID
	control := func(action Control_Action) {
		m.do(&Command{Kind: &Command_Control{&Control{Action: action, Task: task, Lasting: true, Wary: action == Control_ACTION_RELEASE}}})
	}
	failUntilHeld := func(job uint32) uint32 {
		for ; job < 100 && m.job(task, job).State == Queued; job++ {
			for m.job(task, job).State == Queued {
				id := &api.AttemptID{Task: task, Job: job, Attempt: m.job(task, job).NextAttempt}
				m.do(batchCommand(0, bindOp(id, uint64(id.GetAttempt())), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_FAILED, ExitCode: 1}}))
			}
		}
		return job
	}
	control(Control_ACTION_HOLD)
	control(Control_ACTION_RELEASE)
	if failed := failUntilHeld(0); failed != alikeFailures || !strings.Contains(m.job(task, failed).Reason, "failed alike") {
		t.Fatalf("%d jobs failed before the task was held", failed)
	}
	control(Control_ACTION_RELEASE)
	if failed := failUntilHeld(alikeFailures); failed != 100 {
		t.Fatalf("it was held again after %d jobs", failed)
	}
}
