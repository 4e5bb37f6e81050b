package queue

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestARestoreChargesNobodyForTheBackupsAge(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID
	m.do(batchCommand(0, bindOp(&api.AttemptID{Task: task, Attempt: 1}, 1)))
	m.now = m.now.Add(time.Minute)
	m.do(sweepCommand(time.Minute))
	idle := m.now.Add(time.Hour).UnixMilli()
	m.now = m.now.Add(48 * time.Hour)
	m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
	rows, err := Usage(m.db, ByUser, 0, m.now.UnixMilli())
	if m.check(err); len(rows) != 1 || rows[0].GetLostS() < 60 || rows[0].GetLostS() > 600 {
		t.Errorf("a minute's attempt is charged as %v", rows)
	}
	visits, err := Visits(m.db, &api.VisitsRequest{Site: "s0", Host: "p1", FromMs: idle, ToMs: idle}, 10)
	if m.check(err); len(visits) > 0 {
		t.Errorf("an hour after the backup the host had %v", visits)
	}
}
