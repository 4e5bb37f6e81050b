package check

import (
	"testing"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/scenario"
)

func TestBytesAreChargedToWhatMovedTheirReaders(t *testing.T) {
	moved := func(outcome string, inputs ...string) *job {
		attempts := []history.Attempt{{Region: "here", Outcome: outcome}, {Region: "there", Outcome: history.Succeeded}}
		return &job{Job: &scenario.Job{Inputs: inputs}, records: []*history.Job{{Attempts: attempts}}}
	}
	native := moved("", "shared")
	native.records[0].Attempts = native.records[0].Attempts[1:]
	n := &Night{jobs: []*job{moved("reclaimed", "retried", "both", "shared"), moved("stopped", "displaced", "both"), native}}
	for i, file := range []string{"retried", "both", "displaced", "shared", "unread"} {
		for _, s := range []history.Sent{{Region: "there"}, {Region: "here"}, {Region: "there", Lender: "here"}} {
			s.File, s.Length = file, 1<<i
			n.sent = append(n.sent, timed[history.Sent]{v: &s})
		}
	}
	if retries, displaced := n.movedBytes(); retries != 1+2 || displaced != 4 {
		t.Errorf("got %d and %d", retries, displaced)
	}
}

func TestLostWorkIsJudgedPastAnAttemptThatStartedStale(t *testing.T) {
	for resumedS, want := range map[float64]int{4: 0, 0: 1} {
		j := &job{
			Job: &scenario.Job{Checkpoints: true},
			records: []*history.Job{{Attempts: []history.Attempt{
				{ID: "1", Outcome: "reclaimed"}, {ID: "2", BoundS: 5, Outcome: "lost"}, {ID: "3", BoundS: 7, Outcome: history.Succeeded},
			}}},
			executions: []*history.Execution{
				{Attempt: "1", ToS: 4, ReachedS: 4},
				{Attempt: "2", FromS: 20, ToS: 20, ResumedS: 4 - resumedS, ReachedS: 4 - resumedS},
				{Attempt: "3", FromS: 7, ResumedS: resumedS},
			},
		}
		n, r := &Night{Scenario: &scenario.Scenario{}, jobs: []*job{j}}, &Report{}
		n.CheckpointIntervalS = 1
		n.measureReclaims(r)
		if r.Reclaims.OverOneSave != want || r.Reclaims.Interruptions != 1 {
			t.Errorf("resumed at %v: %+v", resumedS, r.Reclaims)
		}
	}
}

func TestWorkIsLostOnlyIfItWasDoneBeforeTheNextBinding(t *testing.T) {
	for resumedS, want := range map[float64]int{4: 0, 3.5: 1} {
		j := &job{
			Job: &scenario.Job{Checkpoints: true},
			records: []*history.Job{{Attempts: []history.Attempt{
				{ID: "1", Outcome: "lost"}, {ID: "2", BoundS: 5, Outcome: "lost"}, {ID: "3", BoundS: 9, Outcome: history.Succeeded},
			}}},
			executions: []*history.Execution{
				{Attempt: "1", ToS: 8, ReachedS: 8, Busy: []scenario.Span{{To: 8}}},
				{Attempt: "2", FromS: 10, ToS: 10, ResumedS: resumedS, ReachedS: resumedS},
				{Attempt: "3", FromS: 10, ResumedS: resumedS},
			},
		}
		n, r := &Night{Scenario: &scenario.Scenario{}, jobs: []*job{j}}, &Report{}
		n.CheckpointIntervalS = 1
		n.measureReclaims(r)
		if r.Reclaims.OverOneSave != want {
			t.Errorf("resumed at %v: %+v", resumedS, r.Reclaims)
		}
	}
}

func TestP6GoesByTheMachinesClockAndExcusesOnlyTheScenariosCrashes(t *testing.T) {
	for name, c := range map[string]struct {
		first       history.Execution
		usedTry     bool
		over, tries int
	}{
		"a fast machine loses an interval": {first: history.Execution{Pace: 2, ReachedS: 2.4}},
		"a slow one loses two":             {first: history.Execution{Pace: 0.5, ReachedS: 1}, over: 1},
		"a crash":                          {first: history.Execution{ReachedS: 3, Crashed: true}, usedTry: true},
		"any other failure":                {first: history.Execution{ReachedS: 1}, usedTry: true, tries: 1},
	} {
		c.first.Attempt, c.first.ToS = "1", 4
		j := &job{
			Job:        &scenario.Job{Checkpoints: true},
			records:    []*history.Job{{Attempts: []history.Attempt{{ID: "1", Outcome: "lost", UsedTry: c.usedTry}, {ID: "2", BoundS: 5, Outcome: history.Succeeded}}}},
			executions: []*history.Execution{&c.first, {Attempt: "2", FromS: 5}},
		}
		n, r := &Night{Scenario: &scenario.Scenario{}, jobs: []*job{j}}, &Report{}
		n.CheckpointIntervalS = 1
		if n.measureReclaims(r); r.Reclaims.OverOneSave != c.over || r.Reclaims.TriesUsed != c.tries {
			t.Errorf("%s: %+v", name, r.Reclaims)
		}
	}
}
