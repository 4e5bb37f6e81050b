package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/bugtest"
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
	j := g.job(task)
	bugtest.Shows(t, j.State == queue.Failed, "1643: it fails, and never had enough time on the sound machine", j.State)
}
