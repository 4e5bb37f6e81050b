package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A restore would give the attempt's number again, or the attempt itself to a pilot that had been told to forget it.
func TestAPilotHearsNothingThatTheStoresLack(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	withheld := func(req *api.SyncRequest, logged string) {
		g.unkept.Store(true)
		defer g.unkept.Store(false)
		for asked := 0; asked < 3; {
			if g.job(task).State == logged {
				asked++
			}
			if resp := p.sync(req); len(resp.Bindings)+len(resp.Settled)+len(resp.Stop) > 0 {
				t.Fatalf("the pilot is told %v", resp)
			}
		}
	}
	withheld(nil, queue.Running)
	b := p.take()
	withheld(p.success(b, "a", "b"), queue.Committed)
	p.succeed(b, "a", "b")
	g.expectCommitted(task, 1)
}
