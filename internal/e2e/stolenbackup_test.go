package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node"
)

func TestABackupFromBeforeAKeyWasRetiredDoesNotGiveTheNextKey(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	backUpAndRetire(g)
	dir := filepath.Join(t.TempDir(), "copy")
	_, said, _ := g.Try("admin", "restore", "b", "--dir", dir, "--address", "127.0.0.1:1")
	bugtest.Shows(t, slices.Contains(node.SavedDirectory(dir).GetKeyIds(), 2), "3409: the backup alone opens the stores' log, which has the new key", said)
}
