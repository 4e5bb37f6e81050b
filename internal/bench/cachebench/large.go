package cachebench

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/syntax/units"
)

// large runs a job on one file that is ten times the cache's size, staged and then streamed, and reports each node's peak memory over all the jobs.
func (b *bench) large(ctx context.Context) error {
	if err := b.writeArchive(ctx, 1, b.LargeBytes); err != nil {
		return err
	}
	want, err := exec.CommandContext(ctx, "cksum", filepath.Join(b.archive(), fileName(0))).Output()
	if err != nil {
		return fmt.Errorf("cksum: %w", err)
	}
	sum := strings.Join(strings.Fields(string(want))[:2], " ")
	return b.withGrid(ctx, "grid", withPilot(b.spec(1, max(b.LargeBytes/10, 64<<20)), 1), 1, func(g *grid) error {
		for _, way := range [][]string{
			{"staged", "--", "cksum", "{input}"},
			{"streamed", "--stream", "--", "sh", "-c", `curl -sf "$0" | cksum`, "{input}"},
		} {
			took := Figure{Name: fmt.Sprintf("job on %s, %s", units.Size(b.LargeBytes).Human(), way[0]), Unit: "s"}
			for range b.Repeats {
				began := time.Now()
				task, err := b.tess(ctx, g, append([]string{"submit", "--wait", "--dataset", dataset}, way[1:]...)...)
				if err != nil {
					return err
				}
				took.Runs = append(took.Runs, time.Since(began).Seconds())
				if got, err := b.tess(ctx, g, "logs", "--stdout", task); err != nil || !strings.HasPrefix(got, sum) {
					return fmt.Errorf("the %s job printed %q, want %q: %w", way[0], got, sum, err)
				}
			}
			b.report(took)
		}
		for _, name := range []string{originName, cacheName(0), "pilot"} {
			_, peak := proc.Memory(g.Process(name).PID)
			b.report(Figure{"  peak memory of " + name, "MB", []float64{float64(peak) / 1e6}})
		}
		return nil
	})
}
