package e2e

import (
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

func TestAStoreThatMovesToAnothersSiteSharesNoOutputWithItAlone(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Lease = units.Duration(3 * time.Second)
	g := gridtest.Start(t, shape)
	stores := named(g, "store")
	site := func(name string) string {
		return must(g.Admin.Admin.GetDirectory(t.Context(), new(api.GetDirectoryRequest))).Node(name).GetSite()
	}
	before := g.Run("submit", "--count", "30", "--wait", "--", "echo", "{job}")
	token := g.Run("admin", "token", "issue", "store", stores[0], "--site", site(stores[1]))
	g.Kill(stores[0])
	g.Write(g.Dir, "join/"+stores[0]+".store", []byte(token))
	startNodes(t, g, stores[0])
	g.Eventually("it has moved", func() bool { return site(stores[0]) == site(stores[1]) })
	awaitHealthy(g)
	after := g.Run("submit", "--count", "60", "--wait", "--", "echo", "{job}")
	awaitHealthy(g)
	wipe(t, g, stores[:2]...)
	startNodes(t, g, stores[1])
	g.Run("get", before, t.TempDir())
	g.Run("get", after, t.TempDir())
}
