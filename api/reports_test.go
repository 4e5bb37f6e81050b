package api

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestAReportKeepsEverySkippedStepOrFailsItsJob(t *testing.T) {
	for steps, want := range map[uint32]Outcome{10: Outcome_OUTCOME_SUCCEEDED, 50_000: Outcome_OUTCOME_SUCCEEDED, 200_000: Outcome_OUTCOME_FAILED} {
		r := &Report{Outcome: Outcome_OUTCOME_SUCCEEDED, Usage: &Usage{Unsaved: strings.Repeat("é", MaxReport)}}
		inputs := []string{strings.Repeat("x", 1000)}
		for step := range steps {
			r.Skipped = append(r.Skipped, &Skipped{Step: step, EndStep: step + 1, Inputs: inputs, Reason: "bad"})
		}
		r.Fit()
		if data, err := proto.Marshal(r); err != nil || len(data) > MaxReport || r.GetOutcome() != want {
			t.Fatalf("with %d steps the report is %v and has %d bytes: %v", steps, r.GetOutcome(), len(data), err)
		}
		if want == Outcome_OUTCOME_SUCCEEDED && (len(r.Skipped) != int(steps) || r.Skipped[9].GetReason() != "bad") {
			t.Errorf("of %d steps it lists %d", steps, len(r.Skipped))
		}
	}
}
