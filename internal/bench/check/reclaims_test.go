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
