package client

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"example.org/tess/api"
)

func TestRunsOfRacersAndStaleAttemptsNeverShareAStep(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var job PartialJob
		var taken [40]bool
		for range 30 {
			first := rapid.IntRange(0, 30).Draw(t, "first")
			run, free, before := PartialRun{First: first, End: first + rapid.IntRange(1, 9).Draw(t, "length")}, true, len(job.Runs)
			for step := run.First; step < run.End; step++ {
				free = free && !taken[step]
			}
			if job.add(run); free != (len(job.Runs) > before) {
				t.Fatalf("%+v makes %+v", run, job.Runs)
			}
			for step := run.First; step < run.End && free; step++ {
				taken[step] = true
			}
		}
	})
}

func TestAShareIsOfEntriesWhereTheyAreKnown(t *testing.T) {
	const each = api.EntrySteps
	program := &api.Program{Command: []string{"{input}"}, Entries: "Events"}
	job, half := &api.Job{InputSizes: []int64{1000, 3000}}, PartialRun{End: each / 2, Entries: 50, Of: new(int64(100))}
	for want, found := range map[float64]PartialJob{
		0:     {},
		0.125: {Runs: []PartialRun{half}, Entries: map[int]int64{0: 100}},
		0.05:  {Runs: []PartialRun{half}, Entries: map[int]int64{0: 100, 1: 900}},
		0.75:  {Runs: []PartialRun{{First: each, End: 2 * each}}}, // by a pilot of release 0.6
		1:     {Runs: []PartialRun{{End: 2 * each, Entries: 1000, Object: "o"}}},
	} {
		s := newShares(program)
		s.add(job, api.StepsOf(program, nil, job.GetInputSizes()), found)
		if _, got := s.sum(false); math.Abs(got-want) > 1e-9 || got == 1 {
			t.Errorf("%+v is %g, not %g", found, got, want)
		}
	}
}
