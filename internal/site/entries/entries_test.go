package entries

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/tess/internal/data/rootfile"
)

func TestRunsCoverEveryEntryOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := Division{Entries: rapid.Int64Range(0, rootfile.MaxEntries).Draw(t, "entries"), Steps: rapid.IntRange(1, 200).Draw(t, "steps")}
		if rapid.Bool().Draw(t, "fixed") {
			d.PerRun = max(divideUp(d.Entries, int64(d.Steps)), 1) + rapid.Int64Range(0, 1000).Draw(t, "more")
		}
		var covered, runs int64
		for step := 0; step < d.Steps; {
			limit := rapid.IntRange(step+1, d.Steps).Draw(t, "limit")
			end := d.Reach(step, limit, rapid.Int64Range(0, d.Entries).Draw(t, "want"))
			first, last := d.First(step), d.First(end)
			if end <= step || end > limit || first != covered || !d.Runs(step, end) && (last > first || end < limit) {
				t.Fatalf("steps %d to %d have entries %d to %d, after %d", step, end, first, last, covered)
			}
			if d.PerRun > 0 && last > first && last != min(first+d.PerRun, d.Entries) {
				t.Fatalf("entries %d to %d are not %d", first, last, d.PerRun)
			}
			if d.Runs(step, end) {
				runs++
			}
			step, covered = end, last
		}
		if covered != d.Entries || runs == 0 || d.Entries == 0 && runs > 1 {
			t.Fatalf("%d runs covered %d entries", runs, covered)
		}
	})
}

func TestRunsComeToLastAboutAnInterval(t *testing.T) {
	const interval = 5 * time.Minute
	for _, c := range []struct {
		start, file time.Duration
		mostRuns    int
		longest     time.Duration
	}{
		{0, time.Second, 2, interval},
		{12 * time.Second, time.Second, 3, interval},
		{12 * time.Second, 75 * time.Minute, 21, interval},
		{time.Second, 20 * time.Hour, 275, interval},
		{10 * time.Minute, 75 * time.Minute, 20, 5 * interval}, // the start alone is too long
	} {
		var s Sizer
		d, runs := Division{Entries: 1e6, Steps: 10_000}, 0
		for step := 0; step < d.Steps; runs++ {
			end := d.Reach(step, d.Steps, s.Want(interval, d.Entries))
			r := Run{Entries: d.First(end) - d.First(step)}
			r.Took = c.start + c.file/1e6*time.Duration(r.Entries)
			if r.Took > c.longest {
				t.Errorf("%+v: a run took %s", c, r.Took)
			}
			s.Observe(r)
			step = end
		}
		if runs > c.mostRuns {
			t.Errorf("%+v: %d runs", c, runs)
		}
	}
}
