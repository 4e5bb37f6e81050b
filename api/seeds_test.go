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
