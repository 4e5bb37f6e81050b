package e2e

import (
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/bugtest"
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
	before := seen()
	startNodes(t, g, stores[0])
	g.Eventually("the store has followed the old disk", func() bool { return seen() != before })
	right()
	startNodes(t, g, sole)
	var said string
	g.Eventually("the right disk has judged that store's word", func() bool { // once the bug is fixed, await the store's report instead
		said = standings(g)[sole].Detail
		return strings.Contains(said, "its disk is older")
	})
	bugtest.Shows(t, strings.Contains(said, "its disk is older"), "4856: the right disk is taken for an old one", said)
}
