package main

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/scenario"
)

func newGenerateCommand() *cobra.Command {
	var o generate.Options
	var quick bool
	cmd := &cobra.Command{
		Use:   "generate NAME SEED DIR",
		Short: "Write a scenario folder",
		Long:  "Write a scenario folder. NAME is one of " + strings.Join(generate.Names(), ", ") + ".",
		Args:  cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			seed, err := strconv.ParseUint(args[1], 10, 64)
			if err != nil {
				return fmt.Errorf("the seed %q is not a whole number", args[1])
			}
			o.Undivided = cmd.Flags().Changed("divisible")
			s, err := generate.Generate(args[0], seed, o)
			if err != nil {
				return err
			}
			for i := 0; quick && i < len(s.Files); i++ {
				s.Files[i].ContentSeed = scenario.QuickSeed + s.Files[i].ContentSeed
			}
			cmd.PrintErrf("%d jobs, %d files, %d pilots, %d events; at least %.1f s and %.0f MB from origins\n%v\n",
				len(s.Jobs), len(s.Files), len(s.Pilots), len(s.Events), s.Bounds.FinishS, s.Bounds.LeastOriginBytes/1e6, describe(s))
			return s.Save(args[2])
		},
	}
	addScenarioFlags(cmd, &o)
	// It is off so that folders stay as they were frozen. See journal/where-the-time-goes.md.
	cmd.Flags().BoolVar(&quick, "quick-content", false, "give the files other bytes, which are ten times as quick to make; for replays of hundreds of GB")
	return cmd
}

// describe gives the figures by which a scenario stands for a real night.
func describe(s *scenario.Scenario) string {
	if s.Bounds.Reasons == nil {
		return generate.Measure(s).String()
	}
	var reasons []string
	for _, name := range slices.Sorted(maps.Keys(s.Bounds.Reasons)) {
		reasons = append(reasons, fmt.Sprintf("%s %.2f", name, s.Hours(s.Bounds.Reasons[name])))
	}
	return fmt.Sprintf("%v\nthe bound's arguments, in hours: %s", generate.Weigh(s), strings.Join(reasons, ", "))
}

func addScenarioFlags(cmd *cobra.Command, o *generate.Options) {
	cmd.Flags().IntVar(&o.Days, "days", 1, "run this many nights, a day apart, and score the last")
	cmd.Flags().IntVar(&o.Regions, "regions", 0, "number of regions (default 12, or 20 on the heavy grid, and fewer at a small scale)")
	cmd.Flags().Float64Var(&o.Length, "length", 1, "multiply all times, and with them all sizes; 1 is a night of 144 s, or 243 s on the heavy grid")
	cmd.Flags().Float64Var(&o.Data, "data", 1, "multiply all sizes and link rates, but not times")
	cmd.Flags().BoolVar(&o.Full, "full-size", false, "have the real times and sizes, for simulation, and unless --scale is given 250,000 slots, or 500,000 on the heavy grid")
	cmd.Flags().Float64Var(&o.Scale, "scale", 0, "multiply slots, and with them links, caches and jobs (default 1, which is 1,000 slots)")
	cmd.Flags().Float64Var(&o.Divisible, "divisible", 0, "share of the work, from 0 to 1, in jobs of independent steps; tasks that save are drawn first (default 0, or 0.7 on the heavy grid)")
	cmd.Flags().StringSliceVar(&o.Assume, "assume", nil, "have real-night keep some kind assumptions of heavy-night, of "+strings.Join(generate.Assumptions(), ", "))
	cmd.Flags().BoolVar(&o.FullStepOutputs, "full-step-outputs", false, "make each step's output as large as its job's, and not its share of that")
}
