package queue

import (
	"testing"
	"time"
)

func TestAChainedTaskFailsOnlyAfterAHoldOfMaxWait(t *testing.T) {
	t.Run("as 0.6 logged it", func(t *testing.T) { testHoldOfMaxWait(t, false) })
	t.Run("with the tasks named", func(t *testing.T) { testHoldOfMaxWait(t, true) })
}

func testHoldOfMaxWait(t *testing.T, named bool) {
	m := newMember(t)
	first := m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}})).ID
	info := newInfo("ada", 1)
	info.Awaits = []uint64{first}
	second := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
	act := func(action Control_Action) {
		m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: action, Task: first, By: "ada"}}}).Err)
	}
	after := func(days int, want string) {
		t.Helper()
		for range days {
			c := sweepCommand(24 * time.Hour)
			c.GetSweep().TimesHolds = true
			if named {
				due, err := DueHolds(m.db, m.q.Awaiting(), c.GetSweep().GetMaxWaitMs())
				m.check(err)
				c.GetSweep().NamesHolds, c.GetSweep().DueHolds = true, due
			}
			m.do(c)
			m.restart()
		}
		if got := m.job(second, 0).State; got != want {
			t.Fatalf("it is %s, want %s", got, want)
		}
	}
	for range 3 { // holds of five days, of which the first spans its seventh
		after(4, Queued)
		act(Control_ACTION_HOLD)
		after(5, Queued)
		act(Control_ACTION_RELEASE)
	}
	after(1, Queued)
	act(Control_ACTION_CANCEL)
	after(7, Queued)
	after(2, Failed)
}

func TestAHoldOfABlockedJobLastsUntilARelease(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 3), Seal: &Seal{Blocked: []byte{7}}})).ID
	act := func(action Control_Action, want uint32, jobs ...uint32) {
		t.Helper()
		if got := m.do(&Command{Kind: &Command_Control{&Control{Action: action, Task: task, Jobs: jobs, By: "ada", Lasting: true}}}).Count; got != want {
			t.Fatalf("%v of %v changed %d jobs, want %d", action, jobs, got, want)
		}
	}
	act(Control_ACTION_HOLD, 1, 0)
	act(Control_ACTION_RELEASE, 1)
	act(Control_ACTION_HOLD, 2, 1, 2)
	act(Control_ACTION_RELEASE, 1, 2)
	m.restart()
	for job, want := range []string{Queued, Held, Queued} {
		m.do(&Command{Kind: &Command_Unblock{&Unblock{Task: task, Job: uint32(job)}}})
		if got := m.job(task, uint32(job)).State; got != want {
			t.Errorf("job %d is %s, want %s", job, got, want)
		}
	}
}
