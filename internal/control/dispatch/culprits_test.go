package dispatch_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/waittest"
)

func (g *grid) heldForCrashing(task uint64) bool {
	return strings.Contains(g.job(task).Task.Progress.GetHold(), "crash")
}

func TestATaskThatMakesTheSchedulerPanicIsFoundAndHeld(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 3})
	delete(g.bugs, "tess_dispatch_panics_total")
	g.depose()
	before, bad, after := g.submit(1), g.submit(1), g.submit(1)
	g.Poison(true, bad)
	g.elect()
	waittest.Until(t, "it is held", func() bool { return g.heldForCrashing(bad) })
	p, req := g.pilot("p"), &api.SyncRequest{}
	waittest.Until(t, "the others commit", func() bool {
		for _, b := range p.sync(req).GetBindings() {
			req = p.success(b, "a", "b")
		}
		return g.job(before).State == queue.Committed && g.job(after).State == queue.Committed
	})
}

func TestATaskWhoseRunningJobMakesTheDispatcherPanicIsHeld(t *testing.T) {
	g := start(t, nil)
	delete(g.bugs, "tess_dispatch_panics_total")
	g.depose()
	bad, p := g.submit(1), g.pilot("p")
	g.Poison(false, bad)
	g.elect()
	p.until("it is held", holding(p.take()), func(*api.SyncResponse) bool { return g.heldForCrashing(bad) })
	other := g.submit(1)
	p.succeed(p.take(), "a", "b")
	g.expectCommitted(other, 1)
}
