package fault

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"example.org/tess/api"
)

func TestOnlyADisksOwnWordBlamesTheMachine(t *testing.T) {
	for want, err := range map[api.Fault]error{
		api.Fault_FAULT_MACHINE:     OfRead(nil, fmt.Errorf("write: %w", syscall.ENOSPC)),
		api.Fault_FAULT_UNSPECIFIED: OfRead(nil, errors.New("no cache answers")),
		api.Fault_FAULT_UNEXPLAINED: errors.New("something new"),
	} {
		var r api.Report
		Explain(&r, err)
		if r.GetOutcome() != api.Outcome_OUTCOME_SYSTEM_FAULT || r.GetFault() != want {
			t.Errorf("%v is %v, want %v", err, &r, want)
		}
	}
}
