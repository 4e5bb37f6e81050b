package e2e

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// Unless another server says so, such a restore cannot tell that anything has happened since, while caches and pilots still have what was read.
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
	refuses(t, g, "some store runs on an old folder", restoreInto(g, "b")...)
	others := slices.Concat(named(g, "origin"), named(g, "cache"), named(g, "relay"))
	for _, name := range others {
		g.Kill(name)
	}
	if _, said, code := g.Try(restoreInto(g, "b")...); code != 0 || !strings.Contains(said, "old folders") || strings.Contains(said, nothingLost) {
		t.Errorf("the restore exits %d, and does not say what it rests on: %s", code, said)
	}
	startNodes(t, g, append(members, others...)...)
	awaitHealthy(g)
	if version := addAndRead("new"); version == forgotten {
		t.Errorf("the forgotten version's number, %s, is given again", version)
	}
}
