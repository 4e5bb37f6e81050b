package queue

import (
	"math"
	"testing"
	"time"

	"example.org/tess/api"
)

func TestCPUTimeIsCountedOnceNoOlderMemberCanBeThere(t *testing.T) {
	m := newMember(t)
	m.oldLog = true
	run := func(cpu float64, outcome api.Outcome) {
		id := &api.AttemptID{Task: m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID, Attempt: 1}
		m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: outcome, Stored: stored(id, 1), Usage: &api.Usage{WallS: 100, CpuS: cpu}}}))
		m.now = m.now.Add(10 * time.Hour)
	}
	run(50, api.Outcome_OUTCOME_SUCCEEDED)
	m.do(&Command{Kind: &Command_Sweep{&Sweep{NamesHolds: true}}})
	for _, cpu := range []float64{7, math.NaN(), math.Inf(1), -3, 1e300} {
		run(cpu, api.Outcome_OUTCOME_SUCCEEDED)
	}
	m.restart()
	run(2, api.Outcome_OUTCOME_LOST)
	for _, by := range []By{BySite, ByUser, ByGroup} {
		rows, err := Usage(m.db, by, 0, m.now.UnixMilli())
		if m.check(err); len(rows) != 1 || rows[0].GetCpuS() != 9 || rows[0].GetAttempts() != 7 {
			t.Errorf("by %c: %v, want 9 s in 7 attempts", by, rows)
		}
	}
}
