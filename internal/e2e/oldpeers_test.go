package e2e

import (
	"strings"
	"syscall"
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// Bugs 5010 and 5011.
func TestRelease08IsGivenNoWorkThatItWouldMisread(t *testing.T) {
	t.Parallel()
	old, build := buildRelease(t, release08), gridtest.Build(t)
	g := foundLegacy(t, old)
	now := g.Using(build)
	g.Write(g.Work, "pairs", []byte("run/ run/"))
	novel := []string{
		"--friend nn=run --friend-list nn=pairs -- cat {input} {nn}",
		"--reuse --no-job-number -- cat {input}",
		"--entries Events --seeds-per-file 5 -- echo {input} {first} {last} {seed}",
	}
	for _, options := range novel {
		refuses(t, now, "upgrade every matchmaker", strings.Fields("submit --dataset run "+options)...)
	}
	refuses(t, now, "Python functions, or to use --final-exit", "submit", "--final-exit", "86", "--", "true")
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
	g.Eventually("a list of friends to be taken", func() bool {
		_, _, code := now.Try(strings.Fields("submit --dataset run " + novel[0])...)
		return code == 0
	})
	// What a pilot of 0.8 made for this task, later tasks would reuse.
	task := now.Run("submit", "--reuse", "--dataset", "run", "--", "cksum", "{input}")
	now.Run("submit", "--wait", "--", "true")
	if why := now.Run("why", task); !strings.Contains(why, "0 of 12 jobs") || !strings.Contains(why, "release") {
		t.Errorf("with only pilots of 0.8: %s", why)
	}
	upgrade("pilot")
	now.Run("wait", task)
}
