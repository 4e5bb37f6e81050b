package dispatch_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
)

func TestAJobFailsOfAFaultThatFollowsItOnlyIfNothingElseExplainsIt(t *testing.T) {
	for fault, want := range map[api.Cause]string{api.Cause_CAUSE_UNEXPLAINED: queue.Failed, api.Cause_CAUSE_GRID: queue.Queued} {
		t.Run(fault.String(), func(t *testing.T) {
			g := start(t, nil)
			task, p := g.submit(1), g.pilot("p")
			for attempt := range 5 + retry.Tries {
				report := &api.Report{Id: p.take().GetId(), Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, Cause: fault, Reason: "something new"}
				last := attempt == 4+retry.Tries
				p.until("it is settled", &api.SyncRequest{Reports: []*api.Report{report}, Leaving: last}, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
			}
			g.eventually("the job is "+want, func() bool { return g.job(task).State == want })
			if j := g.job(task); strings.Contains(j.Reason, "something new") != (want == queue.Failed) || want == queue.Queued && j.History.GetTries() > 0 {
				t.Errorf("after %d tries its reason is %q", j.History.GetTries(), j.Reason)
			}
		})
	}
}

func (p *pilot) endWith(b *api.Binding, outcome api.Outcome) {
	report := &api.Report{Id: b.GetId(), Outcome: outcome}
	p.until("it is settled", &api.SyncRequest{Reports: []*api.Report{report}}, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })
}

// failThenHang has a job fail on one pilot, and run out of time twice on another.
func (g *grid) failThenHang() (task uint64, sound *pilot) {
	task, sound = g.submit(1), g.pilot("sound")
	first, hanging := sound.take(), g.pilot("hanging")
	g.eventually("both pilots are heard", func() bool {
		sound.sync(holding(first))
		hanging.sync(nil)
		return g.Enrolled(g.t.Context()) == 2
	})
	sound.endWith(first, api.Outcome_OUTCOME_FAILED)
	hanging.endWith(hanging.take(), api.Outcome_OUTCOME_OUT_OF_TIME)
	hanging.endWith(hanging.take(), api.Outcome_OUTCOME_OUT_OF_TIME)
	return task, sound
}

func TestAPilotOnWhichEveryRunHangsDoesNotTakeAJobsLastTry(t *testing.T) {
	g := start(t, nil)
	task, sound := g.failThenHang()
	if j := g.job(task); j.State == queue.Failed {
		t.Fatal(j.Reason)
	}
	sound.endWith(sound.take(), api.Outcome_OUTCOME_FAILED)
	if j := g.job(task); j.State != queue.Failed {
		t.Errorf("after its last try it is %s", j.State)
	}
}
