package hours_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/bugtest"
)

func TestATaskThatWaitsBehindASlowOriginIsToldSo(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	full := schedule.Inflow{Region: "a", Top: 100, Caches: 1, Busy: true, Origin: "o"}
	g.flows[0], g.holdups.In[0], g.rates, g.copied = full, schedule.NoData, [2]float64{95, 0}, 60
	g.pass(600)
	g.queue(1, 100)
	g.pass(600)
	task := g.task(1)
	if limit := g.report().GetLimit(); limit.GetCause() != "origin" || limit.GetPlace() != "o" {
		t.Fatalf("the limit is %v", limit)
	}
	bugtest.Shows(t, task.GetCauses()[0].GetCause() == "link", "5440: only the period's verdict names the origin", task)
}

func TestOneJobThatFitsNoMachineIsNotTheLimitOfAnIdleGrid(t *testing.T) {
	t.Parallel()
	g := newGrid(t)
	g.holdups.Unfit = true
	g.queue(1, 1)
	s := g.start(2, 0)
	g.pass(60)
	g.end(s, 0, api.Outcome_OUTCOME_SUCCEEDED, &api.Usage{WallS: 60})
	g.pass(3600)
	limit := g.report().GetLimit()
	bugtest.Shows(t, limit.GetCause() == "machine", "5441: every idle core is put down to that job", limit)
}
