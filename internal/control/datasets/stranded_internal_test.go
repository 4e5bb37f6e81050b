package datasets

import (
	"testing"
	"time"

	"connectrpc.com/connect"
)

func TestARemovalTakesTheWordOfTheLastSearchWhileTheNextRuns(t *testing.T) {
	if err := new(Stranded).verdict(stillLooking+"a", "a"); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("during the first search: %v", err)
	}
	checked := &Stranded{last: &strandedSearch{ended: time.Now().Add(-time.Hour)}}
	if err := checked.verdict(stillLooking+"a", "a"); err != nil || connect.CodeOf(checked.verdict("no origin but a", "a")) != connect.CodeFailedPrecondition {
		t.Errorf("after a check has passed: %v", err)
	}
}
