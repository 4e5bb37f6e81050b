package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/bench/hunt"
	"example.org/tess/internal/bench/virtual"
)

type hunted struct {
	Seed   uint64      `json:"seed"`
	Ratios hunt.Ratios `json:"ratios"`
	*virtual.Result
}

func newHuntCommand() *cobra.Command {
	var (
		first             uint64
		count             int
		divisible, asJSON bool
		save              string
		changed           map[string]string
	)
	cmd := &cobra.Command{
		Use:   "hunt",
		Short: "Simulate many small nights with every ratio varied, and list the slowest",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			weights, err := parseWeights(changed)
			if err != nil {
				return err
			}
			nights := make([]hunted, max(count, 1))
			var g errgroup.Group
			g.SetLimit(runtime.GOMAXPROCS(0))
			for i := range nights {
				g.Go(func() (err error) {
					n := &nights[i]
					n.Seed = first + uint64(i)
					s, ratios := hunt.Draw(n.Seed, divisible)
					if save != "" {
						if err := s.Save(filepath.Join(save, strconv.FormatUint(n.Seed, 10))); err != nil {
							return err
						}
					}
					n.Ratios = ratios
					n.Result, err = virtual.Run(cmd.Context(), s, virtual.Options{Weights: weights})
					return err
				})
			}
			if err := g.Wait(); err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(nights)
			}
			printHunt(cmd.OutOrStdout(), nights)
			return nil
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&first, "seed", 1, "of the first night")
	f.IntVar(&count, "nights", 200, "how many; each takes a core about a second")
	f.BoolVar(&divisible, "divisible", false, "make a random share of the tasks that save divisible")
	f.StringVar(&save, "save", "", "write each night as a scenario folder under this one, for simulate --trace or replay")
	f.BoolVar(&asJSON, "json", false, "print every night's figures as JSON")
	addWeightsFlag(cmd, &changed)
	return cmd
}

func printHunt(w io.Writer, nights []hunted) {
	slices.SortStableFunc(nights, func(a, b hunted) int { return cmp.Compare(b.OverBound, a.OverBound) })
	var unfinished, refetching int
	for _, n := range nights {
		if !n.Finished {
			unfinished++
		}
		if n.WorstRefetch > 1.3 {
			refetching++
		}
	}
	fmt.Fprintf(w, "finish over bound: median %.2f, p90 %.2f, p99 %.2f; of %d nights, %d did not finish and %d refetched over 1.3\n",
		nights[len(nights)/2].OverBound, nights[len(nights)/10].OverBound, nights[len(nights)/100].OverBound, len(nights), unfinished, refetching)
	digits := regexp.MustCompile(`(\.\d\d)\d+`)
	for _, n := range nights[:min(len(nights), 10)] {
		fmt.Fprintf(w, "seed %d: %.2f, refetch %.2f, %s\n", n.Seed, n.OverBound, n.WorstRefetch, digits.ReplaceAllString(fmt.Sprintf("%+v", n.Ratios), "$1"))
	}
}
