package fault

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"example.org/tess/api"
)

func TestOnlyADisksOwnWordBlamesTheMachine(t *testing.T) {
	for want, err := range map[api.Cause]error{
		api.Cause_CAUSE_MACHINE:     OfRead(nil, fmt.Errorf("write: %w", syscall.ENOSPC)),
		api.Cause_CAUSE_GRID:        OfRead(nil, errors.New("no cache answers")),
		api.Cause_CAUSE_UNEXPLAINED: errors.New("something new"),
	} {
		var r api.Report
		Explain(&r, err)
		if r.GetOutcome() != api.Outcome_OUTCOME_SYSTEM_FAULT || r.GetCause() != want {
			t.Errorf("%v is %v, want %v", err, &r, want)
		}
	}
}
