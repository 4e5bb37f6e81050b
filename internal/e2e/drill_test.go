package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// A drill is made from an old backup while the grid idles, and started when no matchmaker is left to object.
func TestADrillThatTheGridHasOutrunNeverTakesItsStores(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 3, 3)
	startAll(t, g)
	members := named(g, "matchmaker")
	first := g.Process(members[0])
	g.Run("admin", "backup", "b")
	task := g.Run("submit", "--name", "precious", "--", "true")
	g.Run("admin", "restore", "b", "--backup-only", "--dir", "drill", "--name", first.Name, "--address", first.Address)
	wipe(t, g, members...)
	if err := os.Rename(filepath.Join(g.Work, "drill"), first.Dir); err != nil {
		t.Fatal(err)
	}
	startNodes(t, g, first.Name)
	awaitRefusal(t, g, "the grid has gone on since this restore")
	restoreFrom(t, g, "b")
	checkPrecious(t, g, task)
}
