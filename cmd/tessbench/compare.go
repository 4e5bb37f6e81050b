package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/check"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/replay"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/score"
	"example.org/tess/internal/bench/virtual"
)

// A comparison is one seed on real processes and in the model. Times are over the bound.
type comparison struct {
	seed           uint64
	err            error
	report         check.Report
	real90         float64
	model, model90 []float64 // in rising order
}

type comparer struct {
	name  string
	size  generate.Options
	reuse bool
	limit float64
	replay.Options
	virtual.Product
}

func newCompareCommand() *cobra.Command {
	var (
		c      comparer
		list   string
		atOnce int
	)
	cmd := &cobra.Command{
		Use:   "compare NAME --out OUT",
		Short: "Replay a scenario's seeds, run the model on each, and print the gap",
		Long: `Replay a scenario's seeds, run the model on each, and print the gap. Each replay's files go to OUT/SEED.

A small night turns on chance, so the model's figure is the median of runs that differ in their latency and in which region is heard first.
The exit code is 1 if a replay broke a promise or did not finish.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			seeds, err := score.Seeds(list)
			if err != nil {
				return err
			}
			c.name, c.size.Undivided = args[0], cmd.Flags().Changed("divisible")
			all := make([]comparison, len(seeds))
			if err := flow.Parallel(cmd.Context(), len(seeds), max(atOnce, 1), func(ctx context.Context, i int) error {
				all[i].seed = seeds[i]
				all[i].err = c.compare(ctx, &all[i])
				return nil
			}); err != nil {
				return err
			}
			return printComparisons(cmd.OutOrStdout(), all)
		},
	}
	replayFlags(cmd, &c.Options)
	limitFlag(cmd, &c.limit)
	addScenarioFlags(cmd, &c.size)
	addWhatIfFlags(cmd, &c.Product)
	cmd.Flags().StringVar(&list, "seeds", "1-12", "a `list` of seeds and ranges")
	cmd.Flags().IntVar(&atOnce, "at-once", 1, "how many `replays` go at once")
	cmd.Flags().BoolVar(&c.reuse, "reuse", false, "keep the replays that OUT already has, to try a changed model against them")
	return cmd
}

func (c *comparer) compare(ctx context.Context, seed *comparison) error {
	s, err := generate.Generate(c.name, seed.seed, c.size)
	if err != nil {
		return err
	}
	out := filepath.Join(c.Out, fmt.Sprint(seed.seed))
	report := filepath.Join(out, reportFile)
	if _, err = os.Stat(report); err != nil || !c.reuse {
		err = errors.Join(os.RemoveAll(report), c.replay(ctx, s, out))
	}
	if unread := scenario.ReadJSON(report, &seed.report); unread != nil || seed.report.FinishS == nil {
		return errors.Join(fmt.Errorf("it did not finish; see %s", out), err)
	}
	seed.real90 = *seed.report.Finish90S / s.Bounds.FinishS
	for _, r := range append([]scenario.Region{{}}, s.Regions...) {
		for _, latency := range []float64{0.03, 0.05, 0.08} {
			run, err := virtual.Run(ctx, s, virtual.Options{AsReplayed: true, First: r.Name, Latency: latency, Product: c.Product})
			if err != nil {
				return err
			}
			seed.model, seed.model90 = append(seed.model, run.OverBound), append(seed.model90, run.Finish90S/s.Bounds.FinishS)
		}
	}
	slices.Sort(seed.model)
	slices.Sort(seed.model90)
	return nil
}

// replay runs one in a process of its own, since it measures its own use of the machine.
func (c *comparer) replay(ctx context.Context, s *scenario.Scenario, out string) error {
	dir := filepath.Join(out, "scenario")
	self, err := os.Executable()
	if err := errors.Join(err, s.Save(dir)); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(out, "replay.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, self, "replay", dir, "--out", out, "--work", c.Work, "--tess", c.Tess, "--limit", fmt.Sprint(c.limit))
	cmd.Stdout, cmd.Stderr, cmd.Cancel = log, log, func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it stops its grid
	return cmd.Run()
}

func printComparisons(w io.Writer, all []comparison) (err error) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "seed\treal\tmodel\tits range\tgap\t90% done: real\tmodel\tviolations\twarnings")
	var gaps, sizes, gaps90 []float64
	for _, c := range all {
		if c.err != nil {
			err = errors.Join(err, fmt.Errorf("seed %d: %w", c.seed, c.err))
			continue
		}
		real, model, model90 := *c.report.FinishOverBound, c.model[len(c.model)/2], c.model90[len(c.model90)/2]
		gap, broken := 100*(model/real-1), c.report.Broken()
		gaps, sizes, gaps90 = append(gaps, gap), append(sizes, math.Abs(gap)), append(gaps90, 100*(model90/c.real90-1))
		fmt.Fprintf(table, "%d\t%.2f\t%.2f\t%.2f to %.2f\t%+.1f%%\t%.2f\t%.2f\t%d\t%s\n",
			c.seed, real, model, c.model[0], c.model[len(c.model)-1], gap, c.real90, model90, len(broken), strings.Join(c.report.Warnings, "; "))
		if len(broken) > 0 {
			err = errors.Join(err, fmt.Errorf("seed %d: %s", c.seed, broken[0]))
		}
	}
	if len(gaps) > 1 {
		gap, gapError := score.Mean(gaps)
		gap90, gap90Error := score.Mean(gaps90)
		size, _ := score.Mean(sizes)
		fmt.Fprintf(table, "Over %d replays, the model's finish is off by %+.1f%% ±%.1f on average, and by %.1f%% either way. Its time to 90%% is off by %+.1f%% ±%.1f.\n",
			len(gaps), gap, gapError, size, gap90, gap90Error)
	}
	return errors.Join(err, table.Flush())
}
