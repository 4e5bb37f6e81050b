package saves

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestAFileOfWhichNothingWorkedIsLeftOutWithItsIdleSteps(t *testing.T) {
	const next = api.EntrySteps
	p := Progress{Done: []Finished{
		{End: 5, Idle: new(false)}, {End: 9, Skipped: &LeftOut{}}, {End: next, Idle: new(true)},
		{End: next + 3, Skipped: &LeftOut{}}, {End: next + 5, Idle: new(true)}, {End: next + 8, Skipped: &LeftOut{}}, {End: 2 * next, Idle: new(true)},
	}}
	var got []uint32
	for _, run := range p.SkippedRanges() {
		got = append(got, run.GetStep(), run.GetEndStep())
	}
	if want := []uint32{5, 9, next, next + 5, next + 5, 2 * next}; !slices.Equal(got, want) {
		t.Errorf("it left out %v, want %v", got, want)
	}
}

func TestAFileWithNoEntryInASampleIsNotLeftOutBesideABadOne(t *testing.T) {
	p := Progress{Done: []Finished{{End: api.EntrySteps, Skipped: &LeftOut{}}, {End: 2 * api.EntrySteps, Idle: new(true)}}}
	if got := p.SkippedRanges(); len(got) != 1 || got[0].GetEndStep() != api.EntrySteps {
		t.Errorf("it left out %v", got)
	}
}
