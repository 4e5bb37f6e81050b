package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestOneEmptyStoreRelievesTwoFullOnes(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	stores := named(g, "store")
	start := func(name string) { must(0, g.Start(name, "--size", "10MB")) }
	for _, name := range stores {
		g.Kill(name)
	}
	start(stores[0])
	start(stores[1])
	const jobs, size = 23, 400_000
	task := g.Run("submit", "--wait", "--count", fmt.Sprint(jobs), "--output", "out", "--", "sh", "-c", fmt.Sprintf("printf %%%dd {job} > out", size))
	start(stores[2])
	awaitHealthy(g)

	g.Kill(stores[0])
	dir := filepath.Join(t.TempDir(), "results")
	g.Run("get", task, dir)
	for job := range jobs {
		if out := string(must(os.ReadFile(fmt.Sprintf("%s/%d/out", dir, job)))); len(out) != size || strings.TrimSpace(out) != fmt.Sprint(job) {
			t.Errorf("job %d has %d bytes: %.20q", job, len(out), strings.TrimSpace(out))
		}
	}
}
