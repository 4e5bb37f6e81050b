package dispatch

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestAMergeThatRanOutOfAMachinesWholeDiskWaitsForALargerOne(t *testing.T) {
	ended := func(o api.Outcome, disk int64) *queue.Run {
		return &queue.Run{Attempt: &api.Attempt{Outcome: o}, Resources: &api.Resources{DiskBytes: disk}}
	}
	runs := []*queue.Run{ended(api.Outcome_OUTCOME_STOPPED, 20), ended(api.Outcome_OUTCOME_OUT_OF_DISK, 20), ended(api.Outcome_OUTCOME_STOPPED, 32)}
	for i, want := range []int64{0, 25, 40} {
		if got := leastDisk(runs[:i+1], 56); got != want {
			t.Errorf("after %d attempts it may do with %d, want %d", i+1, got, want)
		}
	}
}
