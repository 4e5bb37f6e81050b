package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/cachebench"
	"example.org/tess/internal/bench/jobsbench"
	"example.org/tess/internal/syntax/units"
)

func newCostsCommand() *cobra.Command {
	c := jobsbench.Costs{Options: jobsbench.Options{Pilots: 4, Slots: 16}, Input: 1e9}
	serving := cachebench.Options{Parts: []string{"serve"}, Cores: 1, Readers: 16, Duration: 2 * time.Second}
	cmd := &cobra.Command{
		Use:   "costs [PART...]",
		Short: "Print what a job, a save and a byte cost",
		Long: `Print what a job, a save and a byte cost, as medians and ranges. Run it before and after adding a check. The parts are:

  software  warm jobs with a conda environment that has uproot and ROOT; needs --software
  inputs    staging a file, slices that share it, and reads of 32 KiB with and without tracing
  outputs   one large output, on the pilot and the stores
  saves     what caches write for a job of 40 steps
  jobs      trivial jobs on 64 slots; use taskset to choose the cores
  serving   a cache on one core

All run by default, and need about 7 GB of disk. Times are of the processor. For a whole night's, see replay.`,
		ValidArgs: append(jobsbench.CostParts(), "serving"),
		Args:      cobra.OnlyValidArgs,
	}
	f := cmd.Flags()
	f.StringVar(&c.Tess, "tess", "", "the tess `binary` (default: built from this checkout)")
	f.StringVar(&c.Dir, "dir", os.TempDir(), "a `folder` on the disk to measure, which any user can enter")
	f.StringVar(&c.Software, "software", "", "the `folder` of the conda environment")
	f.Var((*units.Size)(&c.Input), "input", "the size of the input; an output has a fifth of it")
	f.IntVar(&c.Jobs, "jobs", 10_000, "trivial jobs in a run")
	f.IntVar(&c.Repeats, "repeats", 3, "runs of each measurement")
	f.StringSliceVar(&serving.Servers, "servers", []string{"tess"}, "the caches that serving compares, as for cache")
	f.StringVar(&serving.Scripts, "scripts", "peers", "the `folder` with the peers' scripts")
	cmd.RunE = func(cmd *cobra.Command, parts []string) (err error) {
		if len(parts) == 0 {
			parts = slices.DeleteFunc(slices.Clone(cmd.ValidArgs), func(part string) bool { return part == "software" && c.Software == "" })
		} else if slices.Contains(parts, "software") && c.Software == "" {
			return errors.New("the part software needs --software")
		}
		if c.Tess, err = tessBinary(cmd.Context(), c.Tess); err != nil {
			return err
		}
		var rows table
		defer func() { rows.print(cmd.OutOrStdout()) }()
		c.Parts = slices.DeleteFunc(slices.Clone(parts), func(part string) bool { return part == "serving" })
		if err := jobsbench.MeasureCosts(cmd.Context(), c, rows.add); err != nil || len(c.Parts) == len(parts) {
			return err
		}
		// This comes last, since it confines the process to some cores.
		serving.Tess, serving.Dir, serving.Repeats, serving.DataBytes = c.Tess, c.Dir, c.Repeats, c.Input
		return cachebench.Run(cmd.Context(), serving, func(figure cachebench.Figure) {
			if strings.HasSuffix(figure.Name, "whole files") || strings.HasSuffix(figure.Name, "64 KiB ranges") {
				for _, run := range figure.Runs {
					rows.add(fmt.Sprintf("Serving on one core: %s, %s", figure.Name, figure.Unit), run)
				}
			}
		})
	}
	return cmd
}
