package retry

import (
	"testing"

	"example.org/tess/api"
)

func TestAProgramMaySayThatAnotherTryIsNoUse(t *testing.T) {
	for code, want := range map[int32]string{ExitFinal: "bare number", 1: ""} {
		r := new(Past).Judge(&api.Report{Outcome: api.Outcome_OUTCOME_FAILED, Cause: api.Cause_CAUSE_PROGRAM, ExitCode: code, Reason: "bare number"})
		if got := new(Counts).Charge(&api.Attempt{Outcome: r.GetOutcome(), Reason: r.GetReason()}, false, true); got != want {
			t.Errorf("exit code %d fails the job with %q, want %q", code, got, want)
		}
	}
}
