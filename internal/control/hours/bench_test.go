package hours_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/schedule"
)

// largeGrid has 20 regions, 150 sites and 10,000 tasks of 1,000 queued jobs each, which wait for every link.
func largeGrid(b *testing.B) *grid {
	g := newGrid(b)
	g.sites, g.flows, g.holdups.In = nil, nil, slices.Repeat([]schedule.Holdup{schedule.NoData}, 20)
	for i := range 150 {
		g.sites = append(g.sites, hours.Site{Name: fmt.Sprint("site-", i), Region: fmt.Sprint("region-", i%20), Cores: 3000, Busy: 2500, Pilots: 100, MemoryBytes: 1e13})
	}
	for i := range 20 {
		g.flows = append(g.flows, schedule.Inflow{Region: fmt.Sprint("region-", i), Busy: true, Caches: 1})
	}
	for task := range uint64(10_000) {
		g.queue(task, 1000)
	}
	return g
}

func BenchmarkLook(b *testing.B) {
	g := largeGrid(b)
	for b.Loop() {
		g.now += 0.5
		g.look()
	}
}

// BenchmarkAttempt is one that is heard of twice, and has stalled each time.
func BenchmarkAttempt(b *testing.B) {
	g, task := largeGrid(b), uint64(0)
	first, second := &api.Usage{WallS: 20, StalledS: 1, ReadBytes: 1e6}, &api.Usage{WallS: 40, StalledS: 2, ReadBytes: 2e6}
	for g.pass(60); b.Loop(); task = (task + 1) % 10_000 {
		s := g.start(task, int(task%150))
		g.Update(task, beganMs, g.now)
		g.Hear(s, nil, first, false, g.now)
		g.End(s, first, &api.Attempt{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Usage: second}, 1, g.now)
		g.Update(task, beganMs, g.now)
	}
}

// BenchmarkReport asks about a night of ten hours, in which every site stalled and lost work in every minute.
func BenchmarkReport(b *testing.B) {
	g, logged := largeGrid(b), 0
	for range 600 {
		for site := range g.sites {
			for _, outcome := range []api.Outcome{api.Outcome_OUTCOME_RECLAIMED, api.Outcome_OUTCOME_FAILED} {
				g.end(g.start(1, site), site, outcome, &api.Usage{WallS: 600, StalledS: 1, ReadBytes: 1})
			}
		}
		for range 4 {
			for range 3 { // fewer looks than a leader takes, to save time
				g.now += 5
				g.look()
			}
			for e, _ := g.Seal(); e != nil; e, _ = g.Seal() {
				logged += proto.Size(e)
				g.apply(e)
				g.Logged()
			}
		}
	}
	for b.Loop() {
		g.report()
	}
	b.ReportMetric(float64(logged)/g.now, "logged-B/s")
	for unit, prefix := range map[string]string{"periods-MB": "hp", "tasks-MB": "ht"} {
		bytes := 0
		must(0, record.Scan(g.db, record.Key(prefix), record.Key(prefix).End(), func(_ record.Key, v []byte) (bool, error) { bytes += len(v); return true, nil }))
		b.ReportMetric(float64(bytes)/1e6, unit)
	}
}
