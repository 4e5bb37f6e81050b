package e2e

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

// BenchmarkOutputs gives the CPU seconds that a gigabyte of outputs costs. TESS_BENCH_BUILD names another build of this release to measure.
func BenchmarkOutputs(b *testing.B) {
	for _, size := range []int{2e9, 100e6} {
		b.Run(fmt.Sprint(size/1e6, "MB"), func(b *testing.B) {
			const total = 2e9
			shape := gridtest.Small()
			shape.Slots, shape.Archive = 1, b.TempDir()
			g := gridtest.Open(b, b.TempDir(), shape, cmp.Or(os.Getenv("TESS_BENCH_BUILD"), gridtest.Build(b)))
			cpu := func(role string) (seconds float64) {
				for _, name := range named(g, role) {
					for _, ticks := range strings.Fields(string(must(os.ReadFile(fmt.Sprint("/proc/", g.Process(name).PID, "/stat")))))[13:15] {
						seconds += must(strconv.ParseFloat(ticks, 64)) / 100
					}
				}
				return seconds
			}
			var stores, pilot float64
			for b.Loop() {
				stores, pilot = stores-cpu("store"), pilot-cpu("pilot")
				task := g.Run("submit", "--wait", "--count", strconv.Itoa(total/size), "--disk", "3GB", "--", "truncate", "-s", strconv.Itoa(size), "skim")
				stores, pilot = stores+cpu("store"), pilot+cpu("pilot")
				g.Run("rm", task)
			}
			b.ReportMetric(stores/float64(b.N)/total*1e9, "stores-s/GB")
			b.ReportMetric(pilot/float64(b.N)/total*1e9, "pilot-s/GB")
		})
	}
}
