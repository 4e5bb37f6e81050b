package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/generate"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/virtual"
	"example.org/tess/internal/bench/whatif"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/garbage"
)

type simulation struct {
	Scenario string `json:"scenario"`
	Seed     uint   `json:"seed,omitempty"`
	Policy   string `json:"policy"`
	*virtual.Result
	// OverTight is the finish over bound.Tight, if that was asked for.
	OverTight float64 `json:"finish_over_tight_bound,omitempty"`
}

func (sim *simulation) run(ctx context.Context, s *scenario.Scenario, o virtual.Options, tight bool) (err error) {
	var tightS float64
	if tight {
		if tightS, err = bound.Tight(s); err != nil {
			return err
		}
	}
	if sim.Result, err = virtual.Run(ctx, s, o); err == nil && tight {
		sim.OverTight = sim.FinishS / tightS
	}
	return err
}

func newSimulateCommand() *cobra.Command {
	var (
		changed              map[string]string
		policies, purchases  []string
		seeds                []uint
		size                 generate.Options
		asJSON, trace, tight bool
		model                virtual.Options
	)
	cmd := &cobra.Command{
		Use:   "simulate DIR|NAME...",
		Short: "Run scenarios against the real scheduler in virtual time",
		Long: "Run scenarios against the real scheduler in virtual time, with modelled pilots, caches and links.\n" +
			"An argument is a scenario folder, or a name to generate for each seed: " + strings.Join(generate.Names(), ", ") + ".\n\n" +
			"Each --what-if is compared with no change on the same seeds, which vary a folder's night a little.\n" + whatif.Syntax,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			weights, err := parseWeights(changed)
			if err != nil {
				return err
			}
			size.Undivided = cmd.Flags().Changed("divisible")
			if len(purchases) > 0 {
				if len(args) > 1 || len(policies) != 1 {
					return errors.New("--what-if takes one scenario and one policy")
				}
				model.Policy, model.Weights = policies[0], weights
				return answerWhatIf(cmd, args[0], seeds, purchases, size, model, asJSON)
			}
			atOnce := runtime.GOMAXPROCS(0)
			if size.Full && size.Scale == 0 {
				atOnce = 1
			}
			go garbage.UseHugePages(cmd.Context(), func() bool { return size.Full })
			var rows [][]simulation // by scenario and policy, then by seed
			var g errgroup.Group
			g.SetLimit(atOnce)
			for _, name := range args {
				_, err := os.Stat(name)
				isFolder, runs := err == nil, seeds
				if isFolder {
					runs = []uint{0}
				}
				for _, policy := range policies {
					row := make([]simulation, len(runs))
					rows = append(rows, row)
					for i, seed := range runs {
						g.Go(func() (err error) {
							if err := cmd.Context().Err(); err != nil {
								return err
							}
							var s *scenario.Scenario
							if isFolder {
								s, err = bound.Load(name)
							} else {
								s, err = generate.Generate(name, uint64(seed), size)
							}
							if err != nil {
								return err
							}
							o := model
							o.Policy, o.Weights = policy, weights
							if trace {
								o.Sample = func(s virtual.Sample) { printSample(cmd.ErrOrStderr(), s) }
							}
							row[i] = simulation{Scenario: name, Seed: seed, Policy: policy}
							return row[i].run(cmd.Context(), s, o, tight)
						})
					}
				}
			}
			if err := g.Wait(); err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(slices.Concat(rows...))
			}
			return printSimulations(cmd.OutOrStdout(), rows)
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&policies, "policy", schedule.Policies()[:1], "policies to compare, of "+strings.Join(schedule.Policies(), ", "))
	f.UintSliceVar(&seeds, "seeds", []uint{1}, "seeds for generated scenarios")
	f.StringArrayVar(&purchases, "what-if", nil, "say what this `change` would gain, over 12 seeds unless --seeds names others; may repeat")
	addScenarioFlags(cmd, &size)
	addWeightsFlag(cmd, &changed)
	f.BoolVar(&tight, "tight-bound", false, "also compare with a bound that counts copies between regions; some seconds a run")
	f.StringVar(&model.First, "first", "", "hear the pilots of this `region` a moment before the others")
	f.Float64Var(&model.Goodput, "goodput", 0, "with --as-replayed, for a replay on many machines: the `share` of a link's or a cache's rate that plain TCP gets there")
	f.BoolVar(&model.AsReplayed, "as-replayed", false, "do as a replay's grid does: take an hour unsaved to be 60 leases, and know no rate of a cache or a site")
	addWhatIfFlags(cmd, &model.Product)
	f.BoolVar(&model.Factories, "factories", false, "start the clouds' machines where a budget that their factories share would have them")
	cmd.MarkFlagsMutuallyExclusive("factories", "tight-bound") // which counts each region's slots
	f.BoolVar(&model.Table, "table", false, "also print where each run's time went, and why its last jobs were last")
	f.IntVar(&model.Traced, "last", 0, "as --table, and follow this many of the last `jobs` to their causes, attempt by attempt")
	f.BoolVar(&asJSON, "json", false, "print every run's figures as JSON")
	f.BoolVar(&model.UnnamedColumns, "unnamed-columns", false, "have no user name any columns, so that they are learned from each task's first job")
	f.BoolVar(&trace, "trace", false, "print slots and links over time to standard error; for one run at a time")
	return cmd
}

func addWhatIfFlags(cmd *cobra.Command, p *virtual.Product) {
	cmd.Flags().Int64Var(&p.BlockBytes, "block-bytes", 0, "what if columns were fetched and served in blocks of this size")
}

func addWeightsFlag(cmd *cobra.Command, changed *map[string]string) {
	cmd.Flags().StringToStringVar(changed, "weights", nil, "change some of the planner's weights, as in Critical=0.5,Trim=0")
}

// parseWeights returns the default weights, with some changed.
func parseWeights(changed map[string]string) (schedule.Weights, error) {
	weights := schedule.DefaultWeights()
	for name, text := range changed {
		field := reflect.ValueOf(&weights).Elem().FieldByName(name)
		value, err := strconv.ParseFloat(text, 64)
		if !field.IsValid() || err != nil {
			return weights, fmt.Errorf("%s=%s is no weight; the defaults are %+v", name, text, schedule.DefaultWeights())
		}
		field.SetFloat(value)
	}
	return weights, nil
}

func printSample(w io.Writer, s virtual.Sample) {
	links := make([]byte, len(s.LinkUse))
	for i, use := range s.LinkUse {
		links[i] = "0123456789#"[min(int(use*10+0.5), 10)]
	}
	fmt.Fprintf(w, "%8.1f s  jobs %d  cores %d computing %d stalled %d  links %s  idle %v\n",
		s.TimeS, s.JobsLeft, s.Present, s.Computing, s.Stalled, links, s.Idle)
}

// figures returns a function that gives a figure's median over the seeds, and its worst.
func figures(row []simulation) func(format string, of func(*virtual.Result) float64) string {
	return func(format string, of func(*virtual.Result) float64) string {
		var values []float64
		for _, run := range row {
			values = append(values, of(run.Result))
		}
		slices.Sort(values)
		return fmt.Sprintf(format+" ("+format+")", values[len(values)/2], values[len(values)-1])
	}
}

// printNights adds a table for the scenarios that have more to tell.
func printNights(table io.Writer, rows [][]simulation) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row []simulation) bool { return row[0].Night == nil })
	if len(rows) > 0 {
		fmt.Fprintln(table, "\nscenario\tpolicy\tmean finish/bound\thours\tbound's hours\t90% done/bound\tdelivered/bound\tworst user/fair")
	}
	for _, row := range rows {
		figure, mean := figures(row), 0.0
		for _, run := range row {
			mean += run.OverBound / float64(len(row))
		}
		fmt.Fprintf(table, "%s\t%s\t%.3f\t%s\t%s\t%s\t%s\t%s\n", row[0].Scenario, row[0].Policy, mean,
			figure("%.1f", func(r *virtual.Result) float64 { return r.Night.FinishH }),
			figure("%.1f", func(r *virtual.Result) float64 { return r.Night.BoundH }),
			figure("%.2f", func(r *virtual.Result) float64 { return r.OverBound * r.Finish90S / r.FinishS }),
			figure("%.3f", func(r *virtual.Result) float64 { return r.Night.DeliverOverBound }),
			figure("%.1f", func(r *virtual.Result) float64 { return r.WorstUser }))
	}
}

func printSimulations(w io.Writer, rows [][]simulation) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "scenario\tpolicy\tfinished\tfinish/bound\tstalled %\tinbound/read %\trefetch\tsmall task s\tmedium/fair\tlarge/fair\tbindings/job\tplanner CPU s")
	for _, row := range rows {
		figure := figures(row)
		finished := 0
		for _, run := range row {
			if run.Finished {
				finished++
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%d/%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", row[0].Scenario, row[0].Policy, finished, len(row),
			figure("%.3f", func(r *virtual.Result) float64 { return r.OverBound }),
			figure("%.2f", func(r *virtual.Result) float64 { return 100 * r.StalledShare }),
			figure("%.2f", func(r *virtual.Result) float64 { return 100 * r.InboundShare }),
			figure("%.3f", func(r *virtual.Result) float64 { return r.WorstRefetch }),
			figure("%.1f", func(r *virtual.Result) float64 { return r.SmallExtraS }),
			figure("%.2f", func(r *virtual.Result) float64 { return r.Turnaround.Medium.OverIdeal.P50 }),
			figure("%.2f", func(r *virtual.Result) float64 { return r.Turnaround.Large.OverIdeal.P50 }),
			figure("%.2f", func(r *virtual.Result) float64 { return float64(r.Bindings) / float64(max(r.Committed, 1)) }),
			figure("%.1f", func(r *virtual.Result) float64 { return r.PlannerCPUS }))
	}
	printNights(table, rows)
	for _, row := range rows {
		if row[0].OverTight > 0 {
			var tight, over float64
			for _, run := range row {
				tight, over = tight+run.OverBound/run.OverTight/float64(len(row)), over+run.OverTight/float64(len(row))
			}
			fmt.Fprintf(table, "%s: on average the tight bound is %.3f times the bound, and %s takes %.3f times that\n", row[0].Scenario, tight, row[0].Policy, over)
		}
		if out := row[0].LeftOut; len(out) > 0 {
			fmt.Fprintf(table, "%s has events that the model leaves out: %s\n", row[0].Scenario, strings.Join(slices.Sorted(maps.Keys(out)), ", "))
		}
	}
	err := table.Flush()
	for _, run := range slices.Concat(rows...) {
		if run.Table != nil {
			fmt.Fprintf(w, "\n## %s, seed %d, %s\n\n%s", run.Scenario, run.Seed, run.Policy, run.Table)
		}
	}
	return err
}
