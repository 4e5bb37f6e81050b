// Package score runs the scenarios by which a planner is judged, over many seeds, and compares two such runs seed by seed.
package score

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/internal/bench/generate"
)

// A Row is a scenario at one size.
type Row struct {
	Name, Scenario string
	generate.Options
	Aim    float64 // for the mean finish over the bound; 0 is none
	groups []string
}

// Groups of rows.
const (
	All   = "all"
	Quick = "quick" // those of All that have 1,000 slots
	Costs = "costs" // the heavy night, and the same with each of its assumptions taken out alone
)

// Rows lists them, the slowest first.
func Rows() []Row {
	large, all, quick := generate.Options{Full: true, Scale: 8}, []string{All}, []string{All, Quick}
	rows := []Row{
		{"real-full", "real-night", generate.Options{Full: true}, 1.2, nil},
		{"real-8k", "real-night", large, 1.2, all},
		{"heavy-8k", "heavy-night", large, 1.15, all},
		{"long-jobs", "long-jobs", generate.Options{}, 0, quick},
		{"third-night", "heavy-night", generate.Options{Days: 3}, 1.28, quick},
		{"real", "real-night", generate.Options{}, 0, []string{All, Quick, Costs}},
		{"heavy", "heavy-night", generate.Options{}, 0, []string{All, Quick, Costs}},
		{"columns", "columns", generate.Options{}, 0, quick},
		{"skims", "skims", generate.Options{}, 0, quick},
		{"stampede-steps", "stampede", generate.Options{Divisible: 0.7}, 1.12, quick},
		{"reclaim-wave", "reclaim-wave", generate.Options{}, 1.18, quick},
		{"night", "night", generate.Options{}, 0, quick},
		{"night-steps", "night", generate.Options{Divisible: 0.7}, 0, quick},
	}
	for i, out := range generate.Assumptions() {
		rows = append(rows, Row{"no-" + out, "real-night", generate.Options{Assume: slices.Delete(generate.Assumptions(), i, i+1)}, 0, []string{Costs}})
	}
	return rows
}

// Select returns the rows that are named, or whose group is.
func Select(names []string) ([]Row, error) {
	var known []string
	rows := slices.DeleteFunc(Rows(), func(r Row) bool {
		known = append(known, r.Name)
		return !slices.ContainsFunc(names, func(name string) bool { return name == r.Name || slices.Contains(r.groups, name) })
	})
	for _, name := range names {
		if !slices.Contains(known, name) && name != All && name != Quick && name != Costs {
			return nil, fmt.Errorf("no row is called %q; there are %s, and the groups %s, %s and %s", name, strings.Join(known, ", "), All, Quick, Costs)
		}
	}
	return rows, nil
}

const mostSeeds = 10_000

// Seeds reads a list of seeds and ranges, such as "1-20,31".
func Seeds(list string) (seeds []uint64, _ error) {
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(strings.TrimSpace(part), "-")
		if !isRange {
			to = from
		}
		first, err := strconv.ParseUint(from, 10, 63)
		last, lastErr := strconv.ParseUint(to, 10, 63)
		if err != nil || lastErr != nil || last < first || last-first+uint64(len(seeds)) >= mostSeeds {
			return nil, fmt.Errorf("%q is no list of up to %d seeds, such as 1-20,31", list, mostSeeds)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	slices.Sort(seeds)
	return slices.Compact(seeds), nil
}
