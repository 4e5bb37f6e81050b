package e2e

import (
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// Bug 8550.
func TestASoleMatchmakerThatGoesBackWithItsSiteDoesNotServeBesideItsGroup(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareSites(t, 3, "aab")
	site, far, joiners := []string{"matchmaker-0", "store-0", "store-1"}, "store-2", named(g, "matchmaker")[1:]
	startNodes(t, g, append(site, far)...)
	g.Run("submit", "--", "true")
	g.Eventually("every store has the log", func() bool {
		out, errs, _ := g.Try("grid", "--check")
		return !strings.Contains(out+errs, "log") && strings.Contains(g.Run("grid"), far)
	})
	putBack := image(t, g, site...)
	startNodes(t, g, site...)
	g.Run("submit", "--", "true")
	g.Kill(far)

	startNodes(t, g, joiners...)
	g.Eventually("the check says why the group does not grow", func() bool {
		out, errs, _ := g.Try("grid", "--check")
		return strings.Contains(out+errs, "gets a vote only once stores at two sites know of it")
	})
	g.Run("submit", "--", "true")
	for _, name := range joiners {
		if m := standings(g)[name]; m.State != "waiting" {
			t.Errorf("while the other site is down, %s is %v", name, m)
		}
	}
	startNodes(t, g, far)
	for _, name := range joiners {
		awaitVoting(g, name)
	}
	g.Kill(far)
	task := g.Run("submit", "--name", "precious", "--", "true")

	for _, name := range joiners {
		g.Kill(name)
	}
	putBack()
	startNodes(t, g, append(site, far)...)
	g.Eventually("the old matchmaker refuses", func() bool {
		err := submitOnce(t, g, "refused")
		if err == nil {
			t.Fatal("a submission was acknowledged")
		}
		return strings.Contains(err.Error(), "another history") || strings.Contains(standings(g)[site[0]].Detail, "older than")
	})
	startNodes(t, g, joiners...)
	checkPrecious(t, g, task)
}
