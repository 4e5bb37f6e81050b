package e2e

import (
	"strings"
	"syscall"
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// Bugs 5010 and 5011.
func TestRelease09IsGivenNoWorkThatItWouldMisread(t *testing.T) {
	t.Parallel()
	old, build := buildRelease(t, release09), gridtest.Build(t)
	g := foundLegacy(t, old)
	now := g.Using(build)
	now.Run("submit", "--wait", "--", "true")

	for _, name := range named(g.Grid, "factory") { // whose pilots would be of this build
		g.Kill(name)
	}
	upgrade := func(role string) {
		for _, name := range named(g.Grid, role) {
			g.Signal(name, syscall.SIGTERM)
			g.Wait(name)
			must(0, localgrid.Install(build, g.Process(name).Argv[0]))
			startNodes(t, g.Grid, name)
		}
	}
	upgrade("matchmaker")
	var task string
	g.Eventually("the task to be taken", func() bool {
		out, _, code := now.Try(strings.Fields("submit --dataset run --friend nn=run -- cksum {input} {nn}")...)
		task = strings.TrimSpace(out)
		return code == 0
	})
	now.Run("submit", "--wait", "--", "true")
	if why := now.Run("why", task); !strings.Contains(why, "0 of 12 jobs") || !strings.Contains(why, "release") {
		t.Errorf("with only pilots of 0.9: %s", why)
	}
	upgrade("pilot")
	now.Run("wait", task)
}
