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
