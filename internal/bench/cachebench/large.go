package cachebench

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/units"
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
	spec := b.spec(1, max(b.LargeBytes/10, 64<<20))
	spec.Nodes = append(spec.Nodes,
		localgrid.Node{Name: "store-0", Role: "store", Site: "a"}, localgrid.Node{Name: "store-1", Role: "store", Site: "b"},
		localgrid.Node{Name: "relay", Role: "relay", Region: region},
		localgrid.Node{Name: "pilot", Role: localgrid.Pilot, Region: region, Site: "s0", Args: []string{"--slots", "1"}})
	return b.withGrid(ctx, "grid", spec, 1, func(g *grid) error {
		tess := func(args ...string) (string, error) {
			cmd := exec.CommandContext(ctx, b.Tess, append([]string{args[0], "--config", localgrid.ConfigPath(g.Dir)}, args[1:]...)...)
			var stderr bytes.Buffer
			cmd.Stderr = &stderr
			out, err := cmd.Output()
			if err != nil {
				return "", fmt.Errorf("tess %s: %w: %s", args[0], err, &stderr)
			}
			return strings.TrimSpace(string(out)), nil
		}
		for _, way := range [][]string{
			{"staged", "--", "cksum", "{input}"},
			{"streamed", "--stream", "--", "sh", "-c", `curl -sf "$0" | cksum`, "{input}"},
		} {
			took := Figure{Name: fmt.Sprintf("job on %s, %s", units.Size(b.LargeBytes).Human(), way[0]), Unit: "s"}
			for range b.Repeats {
				began := time.Now()
				task, err := tess(append([]string{"submit", "--wait", "--dataset", dataset}, way[1:]...)...)
				if err != nil {
					return err
				}
				took.Runs = append(took.Runs, time.Since(began).Seconds())
				if got, err := tess("logs", "--stdout", task); err != nil || !strings.HasPrefix(got, sum) {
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
