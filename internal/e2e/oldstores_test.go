package e2e

import (
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/bugtest"
)

// Such a restore cannot tell that anything has happened since, while caches and pilots still have what was read.
func TestNoJobGetsForgottenBytesAfterARestoreThatHearsOnlyOldFolders(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Run("submit", "--wait", "--", "true")
	g.Run("admin", "backup", "b")
	members, stores := named(g, "matchmaker"), named(g, "store")
	var goBack []func()
	for _, store := range stores {
		goBack = append(goBack, image(t, g, store))
	}
	startNodes(t, g, stores...)
	g.Write(g.Work, "list", []byte("f\t3"))
	addAndRead := func(content string) (version string) {
		g.Write(g.Archive, "f", []byte(content))
		version = g.Run("dataset", "add", "d", "--from", "list")
		reads(t, g, content, "--dataset", "d")
		return version
	}
	forgotten := addAndRead("old")

	wipe(t, g, members...)
	for _, back := range goBack {
		back()
	}
	startNodes(t, g, stores...)
	if _, said, code := g.Try(restoreInto(g, "b")...); code != 0 || !strings.Contains(said, "an old folder") {
		t.Errorf("the restore exits %d, and does not say what it rests on: %s", code, said)
	}
	startNodes(t, g, members...)
	awaitHealthy(g)
	version := addAndRead("new")
	bugtest.Shows(t, version == forgotten, "5093: the forgotten version's number is given again", version)
}
