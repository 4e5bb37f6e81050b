package score

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"example.org/tess/internal/bench/spent"
)

type column struct {
	title  string
	digits int
	of     func(Run) float64
}

func columns() []column {
	return []column{
		{"finish/bound", 3, func(r Run) float64 { return r.OverBound }},
		{"last 20", 3, func(r Run) float64 { return r.Tail.Last20 }},
		{"last 10 uncut", 3, func(r Run) float64 { return r.Tail.Uncut10 }},
		{"100th last", 3, func(r Run) float64 { return r.Tail.Last100 }},
		{"after 1.2", 0, func(r Run) float64 { return float64(r.Tail.Late) }},
		{"after 1.3", 0, func(r Run) float64 { return float64(r.Tail.VeryLate) }},
		{"90% done", 2, func(r Run) float64 { return r.OverBound * r.Finish90S / r.FinishS }},
		{"small/fair", 2, func(r Run) float64 { return r.Turnaround.Small.OverIdeal.P50 }},
		{"medium/fair", 2, func(r Run) float64 { return r.Turnaround.Medium.OverIdeal.P50 }},
		{"large/fair", 2, func(r Run) float64 { return r.Turnaround.Large.OverIdeal.P50 }},
		{"burst/fair", 2, func(r Run) float64 { return r.Turnaround.Bursts.OverIdeal.P50 }},
		{"worst user", 0, func(r Run) float64 { return r.WorstUser }},
		{"done again %", 1, func(r Run) float64 { return 100 * r.SlotS.Redone / r.SlotS.Computing }},
		{"planner s", 0, func(r Run) float64 { return r.PlannerCPUS }},
		{"inbound %", 1, func(r Run) float64 { return 100 * r.InboundShare }},
	}
}

// Mean returns that of the values, and its standard error, which is NaN for fewer than two.
func Mean(values []float64) (mean, standardError float64) {
	n := float64(len(values))
	for _, v := range values {
		mean += v / n
	}
	var squares float64
	for _, v := range values {
		squares += (v - mean) * (v - mean)
	}
	return mean, math.Sqrt(squares / (n - 1) / n)
}

// Print writes each row's means. Under a row that has seeds in common with the earlier runs, it adds the mean difference over those, and its standard error.
func Print(w io.Writer, rows []Row, runs, earlier []Run) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	titles := []string{"row", "finished", "aim", "worst"}
	for _, c := range columns() {
		titles = append(titles, c.title)
	}
	fmt.Fprintln(table, strings.Join(titles, "\t"))
	for _, row := range rows {
		if own := slices.DeleteFunc(slices.Clone(runs), func(r Run) bool { return r.Row != row.Name }); len(own) > 0 {
			printMeans(table, row, own)
			printChanges(table, own, earlier)
		}
	}
	err := table.Flush()
	for _, row := range rows {
		printCauses(w, row, runs)
	}
	return err
}

func printCauses(w io.Writer, row Row, runs []Run) {
	var traced []*spent.Table
	for _, r := range runs {
		if r.Row == row.Name && r.Table != nil && len(r.Table.Traces) > 0 {
			traced = append(traced, r.Table)
		}
	}
	if len(traced) > 0 {
		fmt.Fprintf(w, "\nThe last jobs of a night of %s:\n\n%s", row.Name, spent.Causes(traced))
	}
}

func printMeans(w io.Writer, row Row, runs []Run) {
	finished, worst, aim := 0, 0.0, ""
	for _, r := range runs {
		if worst = max(worst, r.OverBound); r.Finished {
			finished++
		}
	}
	if row.Aim > 0 {
		aim = fmt.Sprintf("%.2f", row.Aim)
	}
	fmt.Fprintf(w, "%s\t%d/%d\t%s\t%.2f", row.Name, finished, len(runs), aim, worst)
	for _, c := range columns() {
		var values []float64
		for _, r := range runs {
			values = append(values, c.of(r))
		}
		mean, _ := Mean(values)
		fmt.Fprintf(w, "\t%.*f", c.digits, mean)
	}
	fmt.Fprintln(w)
}

func printChanges(w io.Writer, runs, earlier []Run) {
	var pairs [][2]Run
	for _, r := range runs {
		if i := slices.IndexFunc(earlier, func(e Run) bool { return e.Row == r.Row && e.Seed == r.Seed }); i >= 0 {
			pairs = append(pairs, [2]Run{r, earlier[i]})
		}
	}
	if len(pairs) == 0 {
		return
	}
	fmt.Fprintf(w, "  change\t%d paired\t\t", len(pairs))
	for _, c := range columns() {
		var changes []float64
		for _, p := range pairs {
			changes = append(changes, c.of(p[0])-c.of(p[1]))
		}
		mean, standardError := Mean(changes)
		if fmt.Fprintf(w, "\t%+.*f", c.digits, mean); len(pairs) > 1 {
			fmt.Fprintf(w, " ±%.*f", c.digits, standardError)
		}
	}
	fmt.Fprintln(w)
}
