package schedule

import (
	"math"
	"slices"
	"testing"
)

func (g *rig) expectRefetched(region string, share float64) {
	g.t.Helper()
	if got := g.state.Region(region).Ledger.Excess(0); math.Abs(got-share) > 0.02 {
		g.t.Errorf("%.2f of the bytes count as fetched again, and not %.2f", got, share)
	}
}

func TestANewLeaderCountsOnlyTrueRefetches(t *testing.T) {
	whole := Held{Parts: Whole}
	for name, c := range map[string]struct {
		oldestFirst []Held
		again       float64
	}{
		"columns, and then others":   {[]Held{tenths(2), tenths(3), tenths(1)}, 0},
		"columns, and then the rest": {[]Held{tenths(2), whole}, 0},
		"all, and then columns":      {[]Held{whole, tenths(2)}, 0.2},
		"all, twice":                 {[]Held{whole, whole}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			g := columnsRig(t)
			for _, came := range slices.Backward(c.oldestFirst) {
				g.RecallStaged("a", Input{File: 1, Size: gib}, came, 0)
			}
			g.expectRefetched("a", c.again)
		})
	}
}

func TestASnapshotIsNoFetch(t *testing.T) {
	for snapshot, again := range map[bool]float64{true: 0, false: 1} {
		g := columnsRig(t)
		g.submit(Task{User: "u", Streams: true}, reading(1))
		if bound := g.pass(5); len(bound) != 1 {
			t.Fatalf("bound %v", bound)
		}
		g.RecallStaged("a", Input{File: 1, Size: gib}, Held{Parts: Whole}, 0)
		g.SetHeld("a", 1, Held{Parts: Whole, Snapshot: snapshot})
		g.expectRefetched("a", again)
	}
}

func TestColumnsThatCompleteSome64thsAreNoRefetch(t *testing.T) {
	g := columnsRig(t)
	g.analyse(7, "pt eta phi", reading(1))
	g.expectOrders("a", "1 [7]")
	for _, held := range []Held{{Bytes: gib / 8}, {Bytes: gib/8 + 1, Parts: 0xff << 32}, {Bytes: gib / 4, Parts: 0xff << 32}} {
		g.SetHeld("a", 1, held)
	}
	g.expectRefetched("a", 0)
}

// A file has one order at a time, so the jobs that want other columns of file 1 cannot be completed until that lands.
func TestAFrugalLinkDoesNotWaitForAJobThatItCannotOrderFor(t *testing.T) {
	g := columnsRig(t)
	g.SetTraffic("a", Traffic{Capacity: 1000 * gib, RoundTrip: 10})
	g.spend("a", 99)
	g.analyse(7, "pt", many(200, reading(1))...)
	g.expectOrders("a", "1 [7]")
	var others []Job
	for f := range uint64(200) {
		others = append(others, reading(100+f))
	}
	g.analyse(8, "eta", many(200, reading(1, 2))...)
	g.analyse(9, "phi", others...)
	g.pass(10)
	if ordered := g.ordered("a"); len(ordered) != 201 {
		t.Errorf("%d files were ordered, and the link has room for all 201", len(ordered))
	}
}
