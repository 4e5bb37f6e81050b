package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/data/tail"
	"example.org/tess/internal/localgrid/gridtest"
)

// A drill is made from an old backup while the grid idles, and started when no matchmaker is left to object.
func TestADrillThatTheGridHasOutrunNeverTakesItsStores(t *testing.T) {
	t.Parallel()
	testDrill(t, func(g *gridtest.Grid, restore ...string) { g.Run(restore...) })
}

func TestADrillThatHeardNoStoreNeverTakesThem(t *testing.T) {
	t.Parallel()
	testDrill(t, func(g *gridtest.Grid, restore ...string) {
		proxy := httptest.NewServer(http.NotFoundHandler())
		defer proxy.Close()
		g.Run(append(restore, "--proxy", proxy.URL, "--without", strings.Join(named(g, "store"), ","))...)
		made := time.Now()
		for _, name := range named(g, "store") {
			g.Eventually("the grid has worked on", func() bool {
				image := t.TempDir()
				if os.CopyFS(image, os.DirFS(filepath.Join(g.Process(name).Dir, tail.Folder))) != nil {
					return false
				}
				d := must(tail.Open(vfs.Default, image))
				defer d.Close()
				return d.Standing().GetLedMs() > made.Add(2*tail.SettleTime).UnixMilli()
			})
		}
	})
}

func testDrill(t *testing.T, rehearse func(g *gridtest.Grid, restore ...string)) {
	g := gridtest.PrepareCentre(t, 3, 3)
	startAll(t, g)
	members := named(g, "matchmaker")
	first := g.Process(members[0])
	g.Run("admin", "backup", "b")
	task := g.Run("submit", "--name", "precious", "--", "true")
	rehearse(g, "admin", "restore", "b", "--backup-only", "--dir", "drill", "--name", first.Name, "--address", first.Address)
	wipe(t, g, members...)
	if err := os.Rename(filepath.Join(g.Work, "drill"), first.Dir); err != nil {
		t.Fatal(err)
	}
	startNodes(t, g, first.Name)
	awaitRefusal(t, g, "the grid has gone on since this restore")
	restoreFrom(t, g, "b")
	checkPrecious(t, g, task)
}
