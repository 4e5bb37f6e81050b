package queue

import (
	"testing"

	"example.org/tess/api"
)

func TestEachRangeCountsUnlessItsWholeFileIsLeftOut(t *testing.T) {
	const next = api.EntrySteps
	runs := []*api.Skipped{{Step: 0, EndStep: 1}, {Step: 5, EndStep: 6}, {Step: next, EndStep: next + 7}, {Step: next + 7, EndStep: 2 * next}}
	if count := countRanges(runs); count != 3 {
		t.Errorf("two ranges and a file count as %d steps", count)
	}
}
