package entries

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestASampleIsTheSameHoweverItIsCutAndIsEven(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all, share := rapid.Int64Range(0, 20_000).Draw(t, "entries"), rapid.Float64Range(0.001, 1).Draw(t, "share")
		windows := rapid.IntRange(1, 10).Draw(t, "windows")
		d := Division{Entries: all, Steps: 100, PerRun: rapid.SampledFrom([]int64{0, 0, 200}).Draw(t, "fixed")}.Sample(share, windows, rapid.String().Draw(t, "name"))
		take := func(cut func(step int) (limit int, want int64)) (taken []int64) {
			for step := 0; step < d.Steps; {
				limit, want := cut(step)
				end := d.Reach(step, limit, want)
				for first, last := d.Range(step, end); first < last; first++ {
					if first >= all || len(taken) > 0 && first <= taken[len(taken)-1] || first == 0 && d.LeftOut > 0 {
						t.Fatalf("step %d takes entry %d", step, first)
					}
					taken = append(taken, first)
				}
				step = end
			}
			return taken
		}
		whole := take(func(int) (int, int64) { return d.Steps, all })
		cut := take(func(step int) (int, int64) {
			return rapid.IntRange(step+1, d.Steps).Draw(t, "limit"), rapid.Int64Range(0, all).Draw(t, "want")
		})
		if !slices.Equal(whole, cut) || math.Abs(float64(len(whole))-share*float64(all)) > 1 {
			t.Fatalf("%d entries whole, and %d cut", len(whole), len(cut))
		}
		if early, _ := slices.BinarySearch(whole, all/2); d.PerRun == 0 && math.Abs(float64(2*early-len(whole))) > float64(2*len(whole)/windows+4) {
			t.Fatalf("%d of %d are in the file's first half", early, len(whole))
		}
	})
}

func TestASampleOfSmallFilesHasItsShare(t *testing.T) {
	var taken int64
	for i := range 10_000 {
		taken += Division{Entries: 30, Steps: 100}.Sample(0.01, 1, fmt.Sprint(i)).Entries
	}
	if taken < 2850 || taken > 3150 {
		t.Errorf("a hundredth of 300,000 entries is %d", taken)
	}
}

func TestEarlyRunsAreShortAndCostLittle(t *testing.T) {
	const interval, work = 5 * time.Minute, 10 * time.Minute
	for _, c := range []struct {
		start               time.Duration
		output              int64
		leastRuns, mostRuns int
	}{
		{5 * time.Millisecond, 1000, 15, 30},
		{2 * time.Second, 1000, 4, 12},
		{5 * time.Millisecond, 50 << 20, 3, 6},
	} {
		var s Sizer
		var age time.Duration
		d, runs := Division{Entries: 1e6, Steps: 10_000}, 0
		for step := 0; step < d.Steps; runs++ {
			end := d.Reach(step, d.Steps, min(s.Want(interval, d.Entries), s.WantEarly(age)))
			r := Run{Entries: d.First(end) - d.First(step), Output: c.output}
			r.Took = c.start + work/1e6*time.Duration(r.Entries)
			s.Observe(r)
			step, age = end, age+r.Took
		}
		if runs < c.leastRuns || runs > c.mostRuns || age > work+work/50+4*c.start {
			t.Errorf("%+v: %d runs took %s", c, runs, age)
		}
	}
}

func TestASampleOfNoEntryGivesNoEmptyRange(t *testing.T) {
	d := Division{Entries: 20, Steps: 100}.Sample(1e-9, 8, "a")
	if d.Runs(0, d.Steps) {
		t.Error("it is run, and TTreeReader would read to the file's end")
	}
	for share, runs := range map[float64]bool{0.5: false, 1: true} { // bug 7113
		if empty := (Division{Steps: 100}).Sample(share, 8, "a"); empty.Runs(0, empty.Steps) != runs {
			t.Errorf("with a share of %v, a file with no entries is run: %v", share, !runs)
		}
	}
}

func TestASampleIsTheSameWithFixedRanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain := Division{Entries: rapid.Int64Range(0, 20_000).Draw(t, "entries"), Steps: 400}.
			Sample(rapid.Float64Range(0.001, 1).Draw(t, "share"), 8, rapid.String().Draw(t, "name"))
		fixed := plain
		fixed.PerRun, fixed.ByStretch = rapid.Int64Range(50, 5000).Draw(t, "fixed"), true
		take := func(d Division, limit func(step int) int) (taken, firsts []int64) {
			for step, end := 0, 0; step < d.Steps; step = end {
				end = d.Reach(step, limit(step), d.Entries)
				first, last := d.Range(step, end)
				if end <= step || d.PerRun > 0 && last-first > d.PerRun {
					t.Fatalf("the steps %d to %d have the entries %d to %d", step, end, first, last)
				} else if first < last {
					firsts = append(firsts, first)
				}
				for ; first < last; first++ {
					taken = append(taken, first)
				}
			}
			return taken, firsts
		}
		uncut := func(int) int { return plain.Steps }
		want, _ := take(plain, uncut)
		whole, ranges := take(fixed, uncut)
		cut, cutRanges := take(fixed, func(step int) int { return rapid.IntRange(step+1, plain.Steps).Draw(t, "limit") })
		if !slices.Equal(whole, want) || !slices.Equal(cut, want) || !slices.Equal(ranges, cutRanges) {
			t.Fatalf("its ranges start at %v, or if it is cut at %v", ranges, cutRanges)
		}
	})
}

// Bug 7112.
func TestASampleIsTheSameWithSeeds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain := Division{Entries: rapid.Int64Range(0, 20_000).Draw(t, "entries"), Steps: 400}.
			Sample(rapid.Float64Range(0.001, 1).Draw(t, "share"), 8, rapid.String().Draw(t, "name"))
		seeded := plain
		seeded.Most, seeded.ByStretch = rapid.Int64Range(8, 400).Draw(t, "seeds"), true
		take := func(d Division, want int64) (taken []int64) {
			for step, end := 0, 0; step < d.Steps; step = end {
				end = d.Reach(step, d.Steps, want)
				for first, last := d.Range(step, end); first < last; first++ {
					taken = append(taken, first)
				}
			}
			return taken
		}
		if ranges := seeded.Place(seeded.Steps); int64(ranges) > seeded.Most || !slices.Equal(take(seeded, rapid.Int64Range(1, 5000).Draw(t, "want")), take(plain, plain.Entries)) {
			t.Fatalf("it has other entries, or too many ranges: %d", ranges)
		}
	})
}

func TestASampleOfATinyFileLeavesOutEntry0(t *testing.T) {
	for entries := range int64(20) {
		d := Division{Entries: entries, Steps: 100}.Sample(0.999, 1, "a")
		if first, _ := d.Range(0, d.Steps); first == 0 && d.Runs(0, d.Steps) {
			t.Errorf("a file of %d entries is run from 0", entries)
		}
	}
}
