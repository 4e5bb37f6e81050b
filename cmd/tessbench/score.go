package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/score"
	"example.org/tess/internal/bench/virtual"
	"example.org/tess/internal/platform/garbage"
)

type scoring struct {
	seeds, save, load, against string
	atOnce                     int
	weights                    map[string]string
	model                      virtual.Options
}

func newScoreCommand() *cobra.Command {
	var s scoring
	cmd := &cobra.Command{
		Use:   "score [ROW|GROUP...]",
		Short: "Run the planner's scoreboard in virtual time, and compare it with a saved one",
		Long: `Run the planner's scoreboard in virtual time, and print each row's means over the seeds. An interrupt prints what has ended.

The default group is all. The group quick leaves out the rows of 8,000 slots, and costs has the heavy night with each of its
assumptions taken out alone. The row real-full is in no group. A night that does not finish counts as lasting until its limit.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				args = []string{score.All}
			}
			rows, err := score.Select(args)
			earlier, earlierErr := readRuns(s.against)
			runs, runsErr := readRuns(s.load)
			if err := errors.Join(err, earlierErr, runsErr); err != nil {
				return err
			}
			if s.load == "" {
				if runs, err = s.play(cmd, rows); len(runs) == 0 {
					return err
				}
			}
			return errors.Join(err, score.Print(cmd.OutOrStdout(), rows, runs, earlier))
		},
	}
	f := cmd.Flags()
	f.StringVar(&s.seeds, "seeds", "1-20", "a `list` of seeds and ranges; those from 900000 up are kept for checking a finished planner")
	f.StringVar(&s.save, "save", "", "write each run to this new `file` as it ends, as a line of JSON")
	f.StringVar(&s.against, "against", "", "also print the differences from the runs in this `file`, seed by seed")
	f.StringVar(&s.load, "load", "", "run nothing, and print the runs in this `file`")
	cmd.MarkFlagsMutuallyExclusive("load", "save")
	f.IntVar(&s.atOnce, "at-once", runtime.GOMAXPROCS(0), "how many `runs` go at once; one of 8,000 slots needs about 1 GB")
	f.IntVar(&s.model.Traced, "last", 0, "also sort this many of each night's last `jobs` by cause; a saved run has their attempts")
	addWeightsFlag(cmd, &s.weights)
	addWhatIfFlags(cmd, &s.model.Product)
	return cmd
}

func readRuns(path string) (runs []score.Run, err error) {
	if path == "" {
		return nil, nil
	}
	err = scenario.ReadLines(path, score.Run{}, &runs)
	for i, run := range runs {
		if run.Result == nil || run.Row == "" {
			return nil, fmt.Errorf("%s: entry %d is no run that tessbench score has saved", path, i+1)
		}
	}
	return runs, err
}

func (s *scoring) play(cmd *cobra.Command, rows []score.Row) (runs []score.Run, err error) {
	seeds, seedsErr := score.Seeds(s.seeds)
	if s.model.Weights, err = parseWeights(s.weights); err != nil || seedsErr != nil {
		return nil, errors.Join(err, seedsErr)
	}
	saved := io.Discard
	if s.save != "" {
		f, createErr := os.OpenFile(s.save, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644) // a saved run may have taken hours
		if createErr != nil {
			return nil, createErr
		}
		defer func() { err = errors.Join(err, f.Close()) }()
		saved = f
	}
	go garbage.UseHugePages(cmd.Context(), func() bool { return true })
	err = score.Play(cmd.Context(), rows, seeds, max(s.atOnce, 1), s.model, func(run score.Run) error {
		runs = append(runs, run)
		return json.NewEncoder(saved).Encode(run)
	})
	return runs, err
}
