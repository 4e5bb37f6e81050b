package queue

import (
	"testing"

	"example.org/tess/api"
)

func TestAForkCountsUntilTheJobIsPastIt(t *testing.T) {
	run := func(number, races uint32, fromS, toS int64) *Run {
		return &Run{Attempt: &api.Attempt{
			Id: &api.AttemptID{Attempt: number}, Races: races, StartedMs: 1000 * fromS, EndedMs: 1000 * toS, Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{},
		}}
	}
	first, racer, promoted, failed := run(1, 0, 0, 1100), run(2, 1, 1000, 1100), run(2, 1, 1000, 1100), run(2, 1, 1000, 1100)
	promoted.Attempt.Usage.Saves, failed.Attempt.Outcome = 1, api.Outcome_OUTCOME_FAILED
	for name, c := range map[string]struct {
		runs         []*Run
		step, oldest uint32 // none if it cannot lead
	}{
		"no race":                  {runs: []*Run{first}},
		"a wave":                   {runs: []*Run{first, racer}, oldest: 2},
		"a long wait in the queue": {runs: []*Run{first, racer, run(3, 0, 9000, 9010)}, oldest: 2},
		"a second wave":            {runs: []*Run{first, racer, run(3, 0, 1200, 1300), run(4, 3, 1210, 1300)}, oldest: 2},
		"a long run alone":         {runs: []*Run{first, racer, run(3, 0, 1200, 9000)}},
		"a new race after that":    {runs: []*Run{first, racer, run(3, 0, 1200, 9000), run(4, 3, 8000, 9000)}, oldest: 4},
		"a later step":             {runs: []*Run{first, racer}, step: 1},
		"a racer that took over":   {runs: []*Run{first, promoted}},
		"a racer that failed":      {runs: []*Run{first, failed}},
	} {
		if f := (&Piece{Earlier: c.runs}).Fork(); f.MayLead(c.step) != (c.oldest > 0) || c.oldest > 0 && f.Oldest != c.oldest {
			t.Errorf("after %s the fork is %+v", name, f)
		}
	}
}
