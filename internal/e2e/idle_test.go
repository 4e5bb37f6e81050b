package e2e

import (
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestAFailedJobDoesNotWaitForAFullRegionBesideIdleSlots(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions, shape.Slots, shape.Mounts, shape.Lease = 2, 1, []string{t.TempDir()}, trialShape().Lease
	g := gridtest.Start(t, shape)
	blocker := g.Run("submit", "--site", "r1-s0", "--", "sh", "-c", `until [ -e "$0"/go ]; do sleep 0.1; done`, shape.Mounts[0])
	g.Eventually("one region is full", func() bool { return status(t, g, blocker).GetRunning() == 1 })

	g.Run("submit", "--wait", "--", "sh", "-c", `test $TESS_ATTEMPT = 3`)

	// One that always fails there keeps its tries for the other region, and says so.
	stubborn := g.Run("submit", "--", "sh", "-c", `test -e "$0"/go`, shape.Mounts[0])
	g.Eventually("it has gone back twice, and waits", func() bool {
		why := g.Run("why", stubborn+".0")
		return strings.Count(why, "cost no try") == 2 && strings.Contains(why, "keeps its tries for another")
	})
	g.Write(shape.Mounts[0], "go", nil)
	g.Run("wait", stubborn)
}
