package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/jobsbench"
)

func newJobsCommand() *cobra.Command {
	var o jobsbench.Options
	cmd := &cobra.Command{
		Use:   "jobs",
		Short: "Measure trivial jobs through tess submit and tess wait, beside Slurm and HTCondor",
		Long: `Measure the rate of /bin/true jobs, the time from submission to start and an idle pilot's memory, on a local grid
with everything on: TLS, fsync, three matchmakers, two copies of each output, isolation. Use taskset to choose the cores.`,
		Args: cobra.NoArgs,
	}
	f := cmd.Flags()
	f.StringVar(&o.Tess, "tess", "", "the tess `binary` (default: built from this checkout)")
	f.StringVar(&o.Dir, "dir", os.TempDir(), "a `folder` on the disk to measure, which any user can enter")
	f.IntVar(&o.Jobs, "jobs", 20_000, "jobs in a run")
	f.IntVar(&o.Pilots, "pilots", 4, "pilots")
	f.IntVar(&o.Slots, "slots", 16, "slots of each pilot")
	f.IntVar(&o.Repeats, "repeats", 3, "runs of each measurement")
	f.StringVar(&o.Slurm, "slurm", "", "also measure Slurm with this `script`, peers/slurm.sh")
	f.StringVar(&o.HTCondor, "htcondor", "", "also measure HTCondor with this `script`, peers/htcondor.sh")
	f.BoolVar(&o.Reclaim, "reclaim", false, "also measure what a reclaim costs a job with 100 MB of state; takes minutes")
	asJSON := f.Bool("json", false, "print one object, with each figure's values")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Tess, err = tessBinary(cmd.Context(), o.Tess); err != nil {
			return err
		}
		var rows table
		if err := jobsbench.Run(cmd.Context(), o, rows.add); err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(rows.values)
		}
		rows.print(cmd.OutOrStdout())
		return nil
	}
	return cmd
}

// A table has the values of some figures, in the order in which those first came.
type table struct {
	names  []string
	values map[string][]float64
	width  int
}

func (t *table) add(name string, value float64) {
	if t.values == nil {
		t.values = map[string][]float64{}
	}
	if t.values[name] = append(t.values[name], value); len(t.values[name]) == 1 {
		t.names, t.width = append(t.names, name), max(t.width, len(name))
	}
}

// print gives each figure's median and range.
func (t *table) print(w io.Writer) {
	for _, name := range t.names {
		v := slices.Sorted(slices.Values(t.values[name]))
		fmt.Fprintf(w, "%-*s %9.4g  (%.4g to %.4g)\n", t.width, name, v[len(v)/2], v[0], v[len(v)-1])
	}
}

// tessBinary returns the named binary, or else builds this checkout's.
func tessBinary(ctx context.Context, named string) (string, error) {
	if named != "" {
		return named, nil
	}
	out, err := exec.CommandContext(ctx, "go", "tool", "-n", "example.org/tess/cmd/tess").Output()
	if err != nil {
		return "", fmt.Errorf("build tess, or pass --tess: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
}
