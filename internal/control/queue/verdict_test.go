package queue

import (
	"testing"
	"time"

	"example.org/tess/api"
)

func TestAVerdictLapsesInSilenceAndCanStillBeGiven(t *testing.T) {
	m := newMember(t)
	info := newInfo("ada", 1)
	info.Spec.NeedsVerdict = true
	task := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
	later := newInfo("ada", 1)
	later.Awaits = []uint64{task}
	waiter := m.do(submitCommand(&Submit{Info: later, Seal: &Seal{Blocked: []byte{1}}})).ID
	judge := func(state string) error {
		return m.do(&Command{Kind: &Command_Judge{&api.Verdict{Task: task, State: state}}}).Err
	}
	pass := func(d time.Duration) {
		m.now = m.now.Add(d)
		m.do(sweepCommand(d))
	}
	expect := func(verdict, state, waiters string) {
		t.Helper()
		m.restart()
		var got []*api.TaskStatus
		for _, id := range []uint64{task, waiter} {
			p, err := ReadProgress(m.db, id)
			m.check(err)
			s, err := Status(m.db, id, p)
			m.check(err)
			got = append(got, s)
		}
		if got[0].GetVerdict().GetState() != verdict || got[0].GetState() != state || got[1].GetState() != waiters {
			t.Fatalf("want a verdict that is %s, a task that is %s and a later one that is %s: %v", verdict, state, waiters, got)
		}
	}

	pass(time.Hour)
	expect(api.VerdictPending, Queued, Queued)
	if judge(api.VerdictPassed) == nil {
		t.Error("it was passed before its job had run")
	}
	id := &api.AttemptID{Task: task, Attempt: 1}
	m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 1)}}))
	for range 3 {
		pass(JudgeSilence)
		expect(api.VerdictDue, Running, Queued)
		m.check(judge(api.VerdictDue))
	}
	m.check(judge(api.VerdictLapsed))
	expect(api.VerdictLapsed, Held, Held)
	m.check(judge(api.VerdictDue))
	expect(api.VerdictDue, Running, Queued)
	pass(JudgeSilence + time.Second)
	expect(api.VerdictLapsed, Held, Held)
	m.check(judge(api.VerdictRefused))
	m.check(judge(api.VerdictPassed))
	expect(api.VerdictRefused, Failed, Held)
	m.check(judge(api.VerdictWaived))
	expect(api.VerdictWaived, Done, Queued)
}

func TestAPassWaitsForTheJudgesOfOtherSessionsWithTheKey(t *testing.T) {
	for _, second := range []string{api.VerdictPassed, api.VerdictRefused, "silent"} {
		m := newMember(t)
		info := newInfo("ada", 1)
		info.Spec.NeedsVerdict = true
		task := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).ID
		say := func(judge uint64, state, reason, want string) *api.Verdict {
			t.Helper()
			m.check(m.do(&Command{Kind: &Command_Judge{&api.Verdict{Task: task, Judge: judge, State: state, Reason: reason}}}).Err)
			m.restart()
			p, err := ReadProgress(m.db, task)
			m.check(err)
			s, err := Status(m.db, task, p)
			if m.check(err); s.GetVerdict().GetState() != want {
				t.Fatalf("%s: after judge %d says %s, the verdict is not %s: %v", second, judge, state, want, s.GetVerdict())
			}
			return s.GetVerdict()
		}
		say(1, api.VerdictPending, "", api.VerdictPending)
		say(2, api.VerdictPending, "", api.VerdictPending)
		m.now = m.now.Add(time.Hour) // nobody is silent while the jobs run
		id := &api.AttemptID{Task: task, Attempt: 1}
		m.do(batchCommand(0, bindOp(id, 1), &Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id, 1)}}))
		say(1, api.VerdictPassed, "a doubt", api.VerdictDue)
		m.now = m.now.Add(JudgeSilence)
		say(2, api.VerdictLapsed, "no inputs", api.VerdictLapsed)
		m.now = m.now.Add(JudgeSilence)
		say(1, api.VerdictPassed, "a doubt", api.VerdictLapsed)
		if m.now = m.now.Add(time.Second); second == "silent" {
			say(1, api.VerdictPassed, "", api.VerdictPassed)
		} else if v := say(2, second, "", second); v.Allows() && v.GetReason() != "a doubt" {
			t.Error("the first judge's doubt is lost:", v)
		}
	}
}
