package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/node"
)

func TestABackupThatIsShutOutDoesNotGiveTheNextKey(t *testing.T) {
	t.Parallel()
	g := startCentre(t)
	g.Run("admin", "backup", "stolen")
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(g.Dir))
	refuses(t, g, "no backup would be left", "admin", "key", "retire", "--backups")
	// Bug 8201: a backup that began before the rotation ends only now.
	admin := must(client.Open(localgrid.ConfigPath(g.Dir)))
	defer admin.Close()
	must(admin.Admin.NoteBackup(t.Context(), &api.NoteBackupRequest{KeyId: new(uint32(1))}))
	refuses(t, g, "no backup would be left", "admin", "key", "retire", "--backups")
	g.Run("admin", "backup", "b")
	g.Eventually("the key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire", "--backups"); return code == 0 })
	g.Eventually("the stores know that", func() bool {
		return !slices.ContainsFunc(named(g, "store"), func(name string) bool { return node.SavedDirectory(g.Process(name).Dir).GetBackupGate() == nil })
	})
	dir := filepath.Join(t.TempDir(), "copy")
	_, said, code := g.Try("admin", "restore", "stolen", "--dir", dir, "--address", "127.0.0.1:1")
	if code == 0 || slices.Contains(node.SavedDirectory(dir).GetKeyIds(), 2) || !strings.Contains(said, "shut out") {
		t.Errorf("the stolen backup has opened the stores' log, or is not told why not: %s", said)
	}

	// The later backup still restores all that was confirmed, also once its own key has gone.
	retireKey(g)
	task := g.Run("submit", "--", "true")
	members := named(g, "matchmaker")
	wipe(t, g, members...)
	g.Run(restoreInto(g, "b")...)
	startNodes(t, g, members...)
	g.Run("status", task)

	restoreWithNewAdmin(t, g, members)
	if node.SavedDirectory(g.Process(members[0]).Dir).GetBackupGate() == nil {
		t.Error("going back to that backup lets the stolen one in again")
	}
}
