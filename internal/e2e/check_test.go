package e2e

import (
	"os"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestTheCheckPassesOnlyOnceEveryCopyAndVoteIsBack(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	failsWith := func(words string) bool {
		stdout, _, code := g.Try("grid", "--check")
		return code == 1 && strings.Contains(stdout, words)
	}
	task := g.Run("submit", "--count", "60", "--wait", "--", "head", "-c", "100000", "/dev/urandom")
	stores := named(g, "store")
	for _, name := range append(named(g, "matchmaker"), stores...) {
		awaitHealthy(g)
		g.Kill(name)
		if stdout, _, code := g.Try("grid", "--check"); code == 0 {
			t.Fatalf("%s has just been killed, and the check says %q", name, stdout)
		}
		must(os.RemoveAll(g.Process(name).Dir))
		must(g.Start(name))
	}
	awaitHealthy(g)
	g.Run("get", task, t.TempDir())

	for _, name := range stores {
		g.Kill(name)
		must(os.RemoveAll(g.Process(name).Dir))
	}
	for _, name := range stores {
		must(g.Start(name))
	}
	lost := "task " + task + " has lost the outputs of 60 of its jobs"
	g.Eventually("the check names what is lost", func() bool { return failsWith(lost) })
	for name, member := range standings(g) {
		if member.State == "leader" {
			g.Kill(name)
			must(g.Start(name))
		}
	}
	g.Eventually("the next leader names it too", func() bool {
		stdout, _, code := g.Try("grid", "--check")
		if code == 0 {
			t.Fatal("the check passes under a new leader")
		}
		return strings.Contains(stdout, lost)
	})
	g.Run("rm", task)
	awaitHealthy(g)
}
