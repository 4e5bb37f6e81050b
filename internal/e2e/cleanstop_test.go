package e2e

import (
	"syscall"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// Other tests end by killing their matchmakers.
func TestMatchmakersThatAreStoppedTogetherExitCleanlyAndKeepAll(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--", "echo", "kept")
	g.Run("wait", task, "--timeout", "2m")
	members := named(g, "matchmaker")
	for _, name := range members {
		g.Signal(name, syscall.SIGTERM)
	}
	for _, name := range members {
		if state := g.Wait(name); !state.Success() {
			t.Errorf("%s ended with %v", name, state)
		}
	}
	for _, name := range members {
		restart(t, g, name)
	}
	awaitHealthy(g)
	if got := g.Run("logs", task+".0"); got != "kept" {
		t.Errorf("the job printed %q", got)
	}
}
