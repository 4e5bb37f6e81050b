package api

import "testing"

func TestSeedsOfOneKeyNeverRepeat(t *testing.T) {
	// As many random ones would have 22 pairs.
	seeds, seen := &Seeds{Key: 7, First: MaxSeed - 200_000}, map[uint64]int{}
	for step := range 200_000 {
		seed := seeds.Of(step)
		if other, twice := seen[seed]; twice || seed < 1 || seed > MaxSeed {
			t.Fatalf("step %d has the seed %d, as does step %d", step, seed, other)
		}
		seen[seed] = step
	}
	if again := seeds.Of(MaxSeed); again == seeds.Of(0) {
		t.Errorf("the next lap has the same order")
	}
}

// Stored tasks and older pilots rest on these.
func TestSeedsAreThoseOfRelease08(t *testing.T) {
	if got := (&Seeds{Key: 7, First: MaxSeed - 1}); got.Of(0) != 345190281 || got.Of(5) != 121762668 {
		t.Errorf("they are %d and %d", got.Of(0), got.Of(5))
	}
}
