package queue

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestTwoRangesOfOneFileThatAreLeftOut(t *testing.T) {
	count, _ := countSkipped(&api.Program{Entries: "Events", EntriesPerStep: 100}, []*api.Skipped{{Step: 0, EndStep: 1}, {Step: 5, EndStep: 6}})
	bugtest.Shows(t, count == 1, "3320: they count as one step", count)
}
