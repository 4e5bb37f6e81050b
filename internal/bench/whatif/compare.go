package whatif

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/bench/bound"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/score"
	"example.org/tess/internal/bench/virtual"
	"example.org/tess/internal/syntax/units"
)

// lengthNoise is how much a job's length differs from one seed to the next.
const lengthNoise = 0.05

// Vary returns a night like s: its jobs are a little longer or shorter, and its pilots are heard in another order.
// The model is deterministic, and any such accident moves a night's end by more than many purchases would.
func Vary(s *scenario.Scenario, seed uint64) *scenario.Scenario {
	like, random := *s, rand.New(rand.NewPCG(seed, 0))
	like.Jobs, like.Pilots = slices.Clone(s.Jobs), slices.Clone(s.Pilots)
	for i := range like.Jobs {
		like.Jobs[i].ComputeS *= math.Exp(lengthNoise*random.NormFloat64() - lengthNoise*lengthNoise/2)
	}
	random.Shuffle(len(like.Pilots), func(a, b int) { like.Pilots[a], like.Pilots[b] = like.Pilots[b], like.Pilots[a] })
	return &like
}

// An Answer is how one purchase did. The first of a list is for no change.
type Answer struct {
	Change     string    `json:"change"`
	Unfinished int       `json:"unfinished"` // runs that were stopped at the scenario's limit, and count as ending there
	BoundS     float64   `json:"bound_s"`
	Finish     Figure    `json:"finish"`
	Finish90   Figure    `json:"finish_90"`
	FinishesS  []float64 `json:"finishes_s"` // by seed
}

// A Figure is a mean over the seeds, with its difference from the unchanged night's on the same seeds.
type Figure struct {
	MeanS   float64 `json:"mean_s"`
	ChangeS float64 `json:"change_s"`
	ErrorS  float64 `json:"error_s"` // the standard error of that, or of the mean if nothing was changed
}

func figure(runs, unchanged []*virtual.Result, of func(*virtual.Result) float64) (f Figure) {
	var values, changes []float64
	for i, run := range runs {
		values, changes = append(values, of(run)), append(changes, of(run)-of(unchanged[i]))
	}
	if f.MeanS, f.ErrorS = score.Mean(values); runs[0] != unchanged[0] {
		f.ChangeS, f.ErrorS = score.Mean(changes)
	}
	return f
}

// Compare runs each seed's night unchanged and with each purchase, so many runs at once.
func Compare(ctx context.Context, night func(seed uint64) (*scenario.Scenario, error), seeds []uint, purchases []string, o virtual.Options, atOnce int) ([]Answer, error) {
	if len(slices.Compact(slices.Sorted(slices.Values(seeds)))) != len(seeds) || len(seeds) < 2 {
		return nil, fmt.Errorf("an error needs two seeds or more, all different, and not %v", seeds)
	}
	changes := append([]string{""}, purchases...)
	runs, bounds := make([][]*virtual.Result, len(changes)), make([][]float64, len(changes))
	for c := range changes {
		runs[c], bounds[c] = make([]*virtual.Result, len(seeds)), make([]float64, len(seeds))
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for i, seed := range seeds {
		for c, change := range slices.Backward(changes) { // a mistyped one fails at once
			g.Go(func() error {
				if err := ctx.Err(); err != nil {
					return err
				}
				s, err := night(uint64(seed))
				if err == nil && change != "" {
					err = Apply(s, change)
				}
				if err != nil {
					return err
				}
				s.Bounds = bound.Of(s)
				bounds[c][i], s.LimitS = s.Bounds.FinishS, max(s.LimitS, s.ScoredFromS+10*s.Bounds.FinishS)
				runs[c][i], err = virtual.Run(ctx, s, o)
				return err
			})
		}
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	answers := make([]Answer, len(changes))
	for c, change := range changes {
		a := &answers[c]
		a.Change = change
		a.BoundS, _ = score.Mean(bounds[c])
		a.Finish = figure(runs[c], runs[0], func(r *virtual.Result) float64 { return r.FinishS })
		a.Finish90 = figure(runs[c], runs[0], func(r *virtual.Result) float64 { return r.Finish90S })
		for _, run := range runs[c] {
			if a.FinishesS = append(a.FinishesS, run.FinishS); !run.Finished {
				a.Unfinished++
			}
		}
	}
	return answers, nil
}

// Print writes the answers. observedS is how long the night really took, or 0.
func Print(w io.Writer, answers []Answer, observedS float64) error {
	human := func(s float64) string { return units.Duration(scenario.Seconds(s)).Human() }
	table, base := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0), answers[0]
	fmt.Fprintln(table, "change\tbound\tfinish\tagainst no change\t90% done\tagainst no change\tverdict")
	for i, a := range answers {
		against := func(f, base Figure) string {
			return fmt.Sprintf("%+.1f%% ± %.1f", 100*f.ChangeS/base.MeanS, 100*f.ErrorS/base.MeanS)
		}
		verdict := "within the noise"
		switch clear := math.Abs(a.Finish.ChangeS) > 2*a.Finish.ErrorS && math.Abs(a.Finish.ChangeS) > base.Finish.MeanS/200; {
		case a.Unfinished+base.Unfinished > 0:
			verdict = fmt.Sprintf("unknown: %d runs did not finish", max(a.Unfinished, base.Unfinished))
		case i == 0:
			verdict = ""
		case clear && a.Finish.ChangeS < 0:
			verdict = "saves " + human(-a.Finish.ChangeS)
		case clear:
			verdict = "costs " + human(a.Finish.ChangeS)
		}
		if i == 0 {
			a.Change = "none"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", a.Change, human(a.BoundS), human(a.Finish.MeanS), against(a.Finish, base.Finish),
			human(a.Finish90.MeanS), against(a.Finish90, base.Finish90), verdict)
	}
	fmt.Fprintf(table, "\nThese are means of %d seeds, with their standard errors, which leave out the model's own.\n", len(base.FinishesS))
	if observedS > 0 {
		fmt.Fprintf(table, "The night really took %s, and the model of it is out by %+.0f%%.\n", human(observedS), 100*(base.Finish.MeanS/observedS-1))
	}
	return table.Flush()
}
