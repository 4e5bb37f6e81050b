package e2e

import (
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestASoleMatchmakerThatHasRestartedCanRemoveTwoLostStores(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 1, 5)
	sole, stores := named(g, "matchmaker")[0], named(g, "store")
	join := func(names ...string) {
		startNodes(t, g, names...)
		for _, name := range names {
			g.Eventually(name+" has joined", func() bool { out, _, _ := g.Try("grid"); return strings.Contains(out, name) })
		}
	}
	join(sole, stores[0], stores[1], stores[2])
	g.Write(g.Work, "grid.yaml", []byte("regions: [{name: r0, sites: [s]}]\nsettings: {lease: 2s}\n")) // stores wait two leases for one that is away
	g.Run("admin", "apply", "grid.yaml")
	g.Run("submit", "--", "true")
	for _, name := range []string{sole, stores[0], stores[1], stores[2]} {
		g.Kill(name)
	}
	join(sole, stores[0], stores[3], stores[4])
	for _, lost := range stores[1:3] {
		g.Eventually(lost+" is removed", func() bool { _, _, code := g.Try("admin", "node", "remove", lost); return code == 0 })
	}
	g.Run("submit", "--", "true")
}
