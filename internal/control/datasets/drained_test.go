package datasets_test

import (
	"os"
	"testing"

	"example.org/tess/api"
)

func TestAFolderIsMissedAtADrainingOrigin(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "data/a/0", []byte("a"))
	g.Write(g.Archive, "data/b/0", []byte("bb"))
	g.Run("dataset", "add", "data", "data")
	g.Run("admin", "node", "drain", "origin-0")
	must(0, os.RemoveAll(g.Archive+"/data/b"))(t)
	g.refuses("data/b", "dataset", "add", "data", "data")
}

// Bug 4828.
func TestAFolderIsMissedAtADrainingOriginUntilAllOfItIsElsewhere(t *testing.T) {
	t.Parallel()
	g, next := start(t, func(*api.Settings) {}), t.TempDir()
	for _, name := range []string{"data/a/0", "data/a/1", "data/b/0"} {
		g.Write(g.Archive, name, []byte(name))
	}
	g.add("data")
	g.Write(next, "data/a/0", []byte("data/a/0"))
	g.addOrigin("next", next)
	g.Run("admin", "node", "drain", "origin-0")
	g.check(os.RemoveAll(g.Archive + "/data/a"))
	g.refuses("data/a/1", "dataset", "add", "d", "data")
	g.Write(next, "data/a/1", []byte("data/a/1"))
	if files := g.entries(g.add("data")); len(files) != 3 {
		t.Errorf("the dataset has %v", files)
	}
}
