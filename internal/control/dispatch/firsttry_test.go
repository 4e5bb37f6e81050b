package dispatch_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestAJobThatNeedsThriceItsTimeOutlivesAMachineThatHangs(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 120})
	task, hanging := g.submit(1), g.pilot("hanging")
	first, sound := hanging.take(), g.pilot("sound")
	g.eventually("both pilots are heard", func() bool {
		hanging.sync(holding(first))
		sound.sync(nil)
		return g.Enrolled(t.Context()) == 2
	})
	hanging.endWith(first, api.Outcome_OUTCOME_OUT_OF_TIME)
	sound.endWith(sound.take(), api.Outcome_OUTCOME_OUT_OF_TIME)     // with twice its time
	hanging.endWith(hanging.take(), api.Outcome_OUTCOME_OUT_OF_TIME) // with enough
	if j := g.job(task); j.State == queue.Failed {
		t.Fatal("it fails, and never had enough time on the sound machine")
	}
	if why := g.job(task).Earlier[2].GetAttempt().GetReason(); !strings.Contains(why, "it had that long here") {
		t.Errorf("it ran out of time on both machines, but is told %q", why)
	}
	last := sound.take()
	if raises := g.job(task).History.GetTimeRaises(); raises != 2 {
		t.Errorf("its time was doubled %d times, want 2", raises)
	}
	if sound.endWith(last, api.Outcome_OUTCOME_OUT_OF_TIME); g.job(task).State != queue.Failed {
		t.Error("a job that hangs everywhere goes on")
	}
}
