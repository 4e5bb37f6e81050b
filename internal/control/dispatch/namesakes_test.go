package dispatch_test

import (
	"testing"

	"example.org/tess/api"
)

func TestEachOfTwoPilotsOfOneNameGetsItsSitesJobs(t *testing.T) {
	for _, lives := range []int{0, 1} {
		t.Run("", func(t *testing.T) {
			g := start(t, nil)
			var pilots [2]*pilot
			var bindings [2]*api.Binding
			for i := range pilots {
				g.submit(1)
				pilots[i] = g.pilot("p")
				stale := holding(&api.Binding{Id: &api.AttemptID{Task: 99, Attempt: 1}}) // so it is no successor
				bindings[i] = pilots[i].until("a job is bound", stale, func(r *api.SyncResponse) bool { return len(r.GetBindings()) > 0 }).GetBindings()[0]
			}
			pilots[lives].succeed(bindings[lives], "a", "b")
			g.submitAt("s0", &api.Program{Command: []string{"true"}})
			pilots[lives].take()
		})
	}
}
