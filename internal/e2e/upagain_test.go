package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

func TestUpLeavesTheGridOfAStrangeConfigurationAlone(t *testing.T) {
	t.Parallel()
	g, home := gridtest.Start(t, gridtest.Small()), t.TempDir()
	if err := g.Config.Save(localgrid.ConfigPath(home)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if up, err := localgrid.Up(t.Context(), home, gridtest.Small(), gridtest.Build(t), false); err == nil {
			t.Fatalf("it started, and stopped with %v", up.Stop())
		} else if !strings.Contains(err.Error(), "not made in this folder") {
			t.Errorf("it failed with %v", err)
		}
	}
}

func TestUpLeavesOutRemovedServers(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--wait", "--", "echo", "kept")
	removed := []string{"store-2", "matchmaker-0"}
	for _, name := range removed {
		g.Run("admin", "node", "drain", name)
		awaitHealthy(g)
		g.Eventually(name+" is removed", func() bool { _, _, code := g.Try("admin", "node", "remove", name); return code == 0 })
		g.Eventually(name+" exits", func() bool { return !g.Running(name) })
	}
	if err := g.Stop(); err != nil {
		t.Fatal(err)
	}
	g = gridtest.Open(t, g.Dir, gridtest.Small(), gridtest.Build(t))
	if got := g.Run("logs", task+".0"); got != "kept" || g.Running(removed[0]) || g.Running(removed[1]) {
		t.Errorf("the job printed %q, and the grid is\n%s", got, g.Run("grid"))
	}
}

func TestUpRenewsTheTokensThatAnAdminHasEnded(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	again := func() {
		if err := g.Stop(); err != nil {
			t.Fatal(err)
		}
		g = gridtest.Open(t, g.Dir, gridtest.Small(), gridtest.Build(t))
		g.Run("submit", "--wait", "--", "true")
	}
	g.Run("admin", "token", "revoke", "@"+localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"))
	again()
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", "admin.yaml")
	g.Eventually("the key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire", "--config", "admin.yaml"); return code == 0 })
	g.Eventually("a matchmaker has saved that", func() bool { return len(node.SavedDirectory(g.Process("matchmaker-0").Dir).GetKeyIds()) == 1 })
	again()
}

func TestDownOnACopyLeavesTheOriginalRunning(t *testing.T) {
	t.Parallel()
	g, copied := gridtest.Start(t, gridtest.Small()), t.TempDir()
	g.Write(copied, "processes.json", must(os.ReadFile(filepath.Join(g.Dir, "processes.json"))))
	refuses(t, g, "is a copy of", "down", "--dir", copied)
	if !g.Running("matchmaker-0") {
		t.Error("the original has stopped")
	}
	g.Run("down", "--dir", g.Dir+"/.")
}
