package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/check"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/plot"
	"example.org/tess/internal/bench/replay"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/whatif"
)

const (
	reportFile = "report.json"
	seriesFile = "series.json"
)

func replayFlags(cmd *cobra.Command, o *replay.Options) {
	f := cmd.Flags()
	f.StringVar(&o.Out, "out", "", "the `folder` for the history, results, report and logs")
	f.StringVar(&o.Work, "work", "", "where to keep the archive and the nodes' disks meanwhile (default: the temporary `folder`)")
	f.StringVar(&o.Tess, "tess", "", "the `path` of the tess binary to run (default: the tess built into this one)")
	_ = cmd.MarkFlagRequired("out")
}

func policyFlag(cmd *cobra.Command, policy *string) {
	cmd.Flags().StringVar(policy, "policy", "", "the scheduling policy's `name`, such as blind or warm-first (default: the grid's)")
}

func limitFlag(cmd *cobra.Command, limit *float64) {
	cmd.Flags().Float64Var(limit, "limit", 0, "give up after so many `seconds` (default: the scenario's limit_s)")
}

func newReplayCommand() *cobra.Command {
	var o replay.Options
	var limit float64
	var purchase string
	cmd := &cobra.Command{
		Use:   "replay DIR --out OUT",
		Short: "Run a scenario on this machine, and check every promise",
		Long:  "Run a scenario on this machine, and check every promise. The exit code is 1 if the report lists a violation.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := bound.Load(args[0])
			if err != nil {
				return err
			}
			if purchase != "" {
				if err := whatif.Apply(s, purchase); err != nil {
					return err
				}
				s.Bounds = bound.Of(s)
			}
			o.Progress = cmd.ErrOrStderr()
			if limit > 0 {
				s.LimitS = limit
			}
			if err := os.RemoveAll(filepath.Join(o.Out, reportFile)); err != nil {
				return err
			}
			if err := replay.Run(cmd.Context(), s, o); err != nil {
				return err
			}
			return judge(cmd, s, args[0], o.Out, filepath.Join(o.Out, replay.HistoryFile))
		},
	}
	replayFlags(cmd, &o)
	policyFlag(cmd, &o.Policy)
	cmd.Flags().BoolVar(&o.Factory, "factory", false, "take pilots' joins as capacity on offer, and let factories start them")
	cmd.Flags().StringVar(&purchase, "what-if", "", "first make this `change`, as simulate does")
	cmd.Flags().BoolVar(&o.Export, "export", false, "also export the night from the grid, as a real one would be, to OUT/exported")
	cmd.Flags().BoolVar(&o.Keep, "keep", false, "leave the nodes' disks behind")
	cmd.Flags().Uint64Var(&o.MaxQueued, "max-queued", 0, "admit only so many queued `jobs`, to test overload (default: the grid's limit)")
	cmd.Flags().IntVar(&o.ExitOnSave, "exit-on-save", 0, "have one task in `N` exit 85 and restart at each save (default: all save on a signal)")
	cmd.Flags().BoolVar(&o.DeliverAll, "deliver", false, "deliver every task to a folder, and have the stores drop their copies of every other one")
	cmd.Flags().BoolVar(&o.LearnColumns, "learn-columns", false, "submit tasks without --columns, so that the grid must learn them")
	limitFlag(cmd, &limit)
	return cmd
}

func newCheckCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "check DIR HISTORY... --out OUT",
		Short: "Check the histories of one replay's machines together, and write the report",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := bound.Load(args[0])
			if err != nil {
				return err
			}
			return judge(cmd, s, args[0], out, args[1:]...)
		},
	}
	cmd.Flags().StringVar(&out, "out", ".", "the `folder` for the report")
	return cmd
}

func judge(cmd *cobra.Command, s *scenario.Scenario, dir, out string, histories ...string) error {
	entries, err := history.Load(histories...)
	if err != nil {
		return err
	}
	night := check.Index(s, entries)
	r := night.Judge()
	series := night.Series(fmt.Sprintf("%s, policy %s", filepath.Base(dir), r.Policy))
	if err := errors.Join(os.MkdirAll(out, 0o755), scenario.WriteJSON(filepath.Join(out, reportFile), r), scenario.WriteJSON(filepath.Join(out, seriesFile), series)); err != nil {
		return err
	}
	fmt.Fprint(cmd.OutOrStdout(), r.Table, "\n", r.Summary())
	if len(r.Broken()) > 0 {
		return fmt.Errorf("%s lists violations", filepath.Join(out, reportFile))
	}
	return nil
}

func newPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot OUT",
		Short: "Draw a replay's slots and links over time, as OUT/night.svg",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var series check.Series
			if err := scenario.ReadJSON(filepath.Join(args[0], seriesFile), &series); err != nil {
				return fmt.Errorf("%s is not the output of a replay: %w", args[0], err)
			}
			path := filepath.Join(args[0], "night.svg")
			if err := os.WriteFile(path, plot.SVG(&series), 0o644); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), path)
			return nil
		},
	}
}
