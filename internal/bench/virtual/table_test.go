package virtual

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"example.org/tess/internal/bench/generate"
)

// The planner repeats exactly, so any change to its behaviour shows here. After one, run this with -rewrite
// and read the diff. One seed says little: judge a change with `tessbench simulate` and `tessbench hunt`.
func TestNightsTakeAsLongAsTheTableSays(t *testing.T) {
	t.Parallel()
	datadriven.RunTest(t, "testdata/nights", func(t *testing.T, d *datadriven.TestData) (table string) {
		for _, divisible := range []float64{0, 0.7} {
			r := run(t, d.Cmd, generate.Options{Scale: 0.25, Regions: 4, Divisible: divisible}, "")
			if !r.Finished {
				t.Errorf("%s: only %d jobs committed", d.Cmd, r.Committed)
			}
			table += fmt.Sprintf("divisible %.1f: finish %.2f  inbound %.1f%%  refetch %.2f  small %.0f s  medium %.2f  large %.2f\n", divisible,
				r.OverBound, 100*r.InboundShare, r.WorstRefetch, r.SmallExtraS, r.Turnaround.Medium.OverIdeal.P50, r.Turnaround.Large.OverIdeal.P50)
		}
		if runtime.GOARCH != "amd64" { // other processors fuse multiplications and additions, and so round differently
			return d.Expected
		}
		return table
	})
}

func TestScenariosOutsideTheTableFinishToo(t *testing.T) {
	t.Parallel()
	table, err := os.ReadFile("testdata/nights")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range generate.Names() {
		if slices.Contains(strings.Split(string(table), "\n"), name) {
			continue
		}
		if r := run(t, name, generate.Options{Scale: 0.25}, ""); !r.Finished {
			t.Errorf("%s: only %d jobs committed", name, r.Committed)
		}
	}
}
