package e2e

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

func TestASoleMatchmakersRightDiskServesAfterAnOldOneHasConfirmedNothing(t *testing.T) {
	t.Parallel()
	g := gridtest.PrepareCentre(t, 1, 3)
	startAll(t, g)
	sole, stores := named(g, "matchmaker")[0], named(g, "store")
	g.Run("submit", "--", "true")
	seen := func() string {
		history, _ := os.ReadFile(filepath.Join(g.Process(stores[0]).Dir, node.HistoryFile))
		return string(history)
	}
	g.Eventually("a store has saved a point of the true history", func() bool { return len(seen()) > crc32.Size })
	g.Kill(stores[0])
	old := image(t, g, sole)
	startNodes(t, g, sole)
	g.Run("submit", "--", "true")
	right := image(t, g, sole)
	g.Kill(stores[1])
	g.Kill(stores[2])
	old()
	for range 3 { // so that its terms are past the real history's
		g.Kill(sole)
		startNodes(t, g, sole)
		awaitRefusal(t, g, "confirm nothing")
	}
	startNodes(t, g, stores[0])
	reported := func() bool {
		grid, _ := g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))
		return slices.ContainsFunc(grid.GetNodes(), func(n *api.NodeState) bool { return n.GetNode().GetName() == stores[0] && n.GetUp() })
	}
	g.Eventually("the store has reported to the old disk", reported)
	right()
	startNodes(t, g, sole, stores[1], stores[2])
	g.Eventually("it has reported to the right one", reported)
	g.Run("submit", "--", "true")
}
