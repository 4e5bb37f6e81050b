package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestGetLeavesNoEarlierResultBesideTheOneAfterARestore(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	members := named(g, "matchmaker")
	pilots := named(g, "pilot")
	for _, name := range pilots {
		g.Kill(name)
	}
	task := g.Run("submit", "--", "sh", "-c", "echo 1 >part-$TESS_ATTEMPT")
	g.Run("admin", "backup", "b")
	startNodes(t, g, pilots...)
	g.Run("wait", task)
	g.Run("get", task, "out")
	restoreWithNewAdmin(t, g, members)
	startNodes(t, g, members...)
	g.Run("wait", task)
	if _, stderr, code := g.Try("get", task, "out"); code != 1 || !strings.Contains(stderr, "earlier result of job 0") {
		t.Errorf("exit %d: %s", code, stderr)
	}
	if err := os.RemoveAll(filepath.Join(g.Work, "out/0")); err != nil {
		t.Fatal(err)
	}
	g.Run("get", task, "out")
}
