package check

import (
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

func TestARacerMayGoOnFromAnEarlierOneOnlyWhileItsRivalRuns(t *testing.T) {
	for rivalEndsS, want := range map[float64]int{50: 1, 99: 0} {
		j := &job{
			Job: &scenario.Job{Checkpoints: true},
			records: []*history.Job{{Attempts: []history.Attempt{
				{ID: "1", EndedS: rivalEndsS, Outcome: "stopped"},
				{ID: "2", Races: "1", BoundS: 2, EndedS: 3, Outcome: "reclaimed"},
				{ID: "3", Races: "1", BoundS: 40, EndedS: 99, Outcome: history.Succeeded},
			}}},
			executions: []*history.Execution{
				{Attempt: "1", ToS: rivalEndsS, ReachedS: rivalEndsS, Busy: []scenario.Span{{To: rivalEndsS}}},
				{Attempt: "2", FromS: 2, ToS: 3, ResumedS: 2, ReachedS: 3},
				{Attempt: "3", FromS: 40, ToS: 99, ResumedS: 3, ReachedS: 62},
			},
		}
		n, r := &Night{Scenario: &scenario.Scenario{}, jobs: []*job{j}}, &Report{}
		n.CheckpointIntervalS = 1
		if n.measureReclaims(r); r.Reclaims.OverOneSave != want {
			t.Errorf("with a rival until %v s, %d interruptions cost over a save", rivalEndsS, r.Reclaims.OverOneSave)
		}
	}
}
