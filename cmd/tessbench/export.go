package main

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/export"
	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/virtual"
	"example.org/tess/internal/bench/whatif"
	"example.org/tess/internal/syntax/units"
)

func newExportCommand() *cobra.Command {
	var config string
	var from, to units.Moment
	cmd := &cobra.Command{
		Use:   "export DIR",
		Short: "Write what a real grid did in a period as a scenario, for simulate --what-if",
		Long:  "Write what a real grid did in a period as a scenario, for simulate --what-if. It needs an admin's token, and the folder has users' names.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if entries, _ := os.ReadDir(args[0]); len(entries) > 0 {
				return fmt.Errorf("%s is not empty", args[0])
			}
			c, err := client.Open(config)
			if err != nil {
				return err
			}
			defer c.Close()
			night, err := export.From(cmd.Context(), c, &api.HoursRequest{FromMs: int64(from), ToMs: int64(to)})
			if err != nil {
				return err
			}
			for _, note := range night.Notes {
				cmd.PrintErrln("note:", note)
			}
			cmd.PrintErrf("%d jobs, %d files and %d pilots, from %s UTC\n", len(night.Jobs), len(night.Files), len(night.Pilots), units.Moment(night.FromMs))
			return night.Save(args[0])
		},
	}
	cmd.Flags().StringVar(&config, "config", "", "the grid's client.yaml (default: as for tess)")
	cmd.Flags().Var(&from, "from", "begin at this `TIME`, such as 18:00, '2027-01-05 18:00' or 12h, in UTC (default a day before --to)")
	cmd.Flags().Var(&to, "to", "end at this `TIME` (default now)")
	return cmd
}

// answerWhatIf compares purchases on a folder's night, which each seed varies, or on a generated one.
func answerWhatIf(cmd *cobra.Command, name string, seeds []uint, purchases []string, size generate.Options, model virtual.Options, asJSON bool) error {
	if !cmd.Flags().Changed("seeds") {
		seeds = []uint{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	}
	night, observedS := func(seed uint64) (*scenario.Scenario, error) { return generate.Generate(name, seed, size) }, 0.0
	if _, err := os.Stat(name); err == nil {
		s, err := bound.Load(name)
		if err != nil {
			return err
		}
		night = func(seed uint64) (*scenario.Scenario, error) { return whatif.Vary(s, seed), nil }
		if observedS, err = export.ObservedS(name); err != nil {
			return err
		}
	}
	answers, err := whatif.Compare(cmd.Context(), night, seeds, purchases, model, runtime.GOMAXPROCS(0))
	if err != nil {
		return err
	} else if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(answers)
	}
	return whatif.Print(cmd.OutOrStdout(), answers, observedS)
}
