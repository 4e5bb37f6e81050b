package e2e

import (
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestUpWithOnlyAFactory(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Pilots, shape.Factory = 0, true
	g := gridtest.Start(t, shape)
	sums, _ := addDataset(g, "cold", 30, 10_000)
	task := g.Run("submit", "--dataset", "cold", "--", "sh", "-c", hashJob, "sh", "{inputs}")
	checkHashes(t, g, task, len(sums), func(job int) []string { return sums[job:][:1] })
}
