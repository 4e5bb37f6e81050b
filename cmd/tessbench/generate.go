package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/internal/bench/generate"
)

func newGenerateCommand() *cobra.Command {
	var o generate.Options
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
			s, err := generate.Generate(args[0], seed, o)
			if err != nil {
				return err
			}
			cmd.PrintErrf("%d jobs, %d files, %d pilots, %d events; at least %.1f s and %.0f MB from origins\n%v\n",
				len(s.Jobs), len(s.Files), len(s.Pilots), len(s.Events), s.Bounds.FinishS, s.Bounds.LeastOriginBytes/1e6, generate.Measure(s))
			return s.Save(args[2])
		},
	}
	cmd.Flags().Float64Var(&o.Scale, "scale", 1, "multiply slots, and with them links, caches and jobs; 1 is 1,000 slots")
	cmd.Flags().Float64Var(&o.Length, "length", 1, "multiply all times, and with them all sizes; 1 is a night of 144 s")
	cmd.Flags().Float64Var(&o.Data, "data", 1, "multiply all sizes and link rates, but not times")
	cmd.Flags().IntVar(&o.Regions, "regions", 0, "number of regions (default 12 times the scale, from 3 to 12)")
	addDivisibleFlags(cmd, &o)
	return cmd
}

func addDivisibleFlags(cmd *cobra.Command, o *generate.Options) {
	cmd.Flags().Float64Var(&o.Divisible, "divisible", 0, "share of the work, from 0 to 1, in jobs of independent steps; tasks that save are drawn first")
	cmd.Flags().BoolVar(&o.FullStepOutputs, "full-step-outputs", false, "make each step's output as large as its job's, and not its share of that")
}
