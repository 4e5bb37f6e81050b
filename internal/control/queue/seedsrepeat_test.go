package queue

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestSeedsAfterTheGridHasRunOutOfThem(t *testing.T) {
	const steps = 100_000
	c := Counters{Seeds: &api.Seeds{Key: 7, First: api.MaxSeed - steps}}
	distinct := map[uint64]bool{}
	for task := range uint64(2) { // the last before they run out, and the next
		info := &Info{Seeds: &api.Seeds{Key: task}, SeedsPerJob: steps}
		c.takeSeeds(info, steps)
		seeds := info.SeedsOf(0)
		for step := range steps {
			distinct[seeds.Of(step)] = true
		}
	}
	bugtest.Shows(t, len(distinct) < 2*steps, "3325: two tasks in a row share seeds", len(distinct))
}

func TestTasksThatGoByEntriesShareNoSeedsAndSpareTheOthers(t *testing.T) {
	const files = 10
	var c Counters
	distinct := map[uint64]bool{}
	for task := range uint64(2) {
		info := &Info{Seeds: &api.Seeds{Key: task}, Span: files, SeedsPerJob: api.EntrySteps, TakesRangeSeeds: true}
		c.takeSeeds(info, 0)
		for step := range files * api.EntrySteps {
			distinct[info.SeedsOf(0).Of(step)] = true
		}
	}
	if len(distinct) != 2*files*api.EntrySteps || c.GetSeeds() != nil {
		t.Errorf("they have %d distinct seeds, and the others' are at %v", len(distinct), c.GetSeeds())
	}
}

func TestTasksWithAndWithoutEntriesShareNoSeeds(t *testing.T) {
	const files, steps = 5, 5 * api.EntrySteps
	for _, order := range [][]bool{{false, true, false, true}, {true, false, true, false}} {
		var c Counters
		distinct := map[uint64]bool{}
		for task, ranges := range order {
			info := &Info{Seeds: &api.Seeds{Key: uint64(task + 1)}, Span: files, SeedsPerJob: api.EntrySteps, TakesRangeSeeds: ranges}
			c.takeSeeds(info, steps)
			for step := range steps {
				distinct[info.SeedsOf(0).Of(step)] = true
			}
		}
		if len(distinct) != len(order)*steps {
			t.Errorf("%d seeds repeat", len(order)*steps-len(distinct))
		}
	}
}
