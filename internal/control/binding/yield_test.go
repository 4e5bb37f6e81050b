package binding

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// yields returns how long each attempt of a job keeps its slot through an endless outage, until one never gives it up.
func yields(t *testing.T, maxWaitS float64) (each []float64, total float64) {
	directory := &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60, MaxWaitS: maxWaitS}}}
	earlier := []*queue.Run{{Attempt: &api.Attempt{Outcome: api.Outcome_OUTCOME_STOPPED}}} // moved, which does not count
	for len(each) < 40 {
		after := yieldAfterS(earlier, directory)
		if after == 0 {
			return each, total
		}
		each, total = append(each, after), total+after
		earlier = append(earlier, &queue.Run{Attempt: &api.Attempt{Outcome: api.Outcome_OUTCOME_STOPPED, Reason: api.StarvedReason}})
	}
	t.Fatalf("it nears the 50 interruptions that fail a job: %v", each)
	return nil, 0
}

func TestAJobThatStarvesAgainGivesUpItsSlotAgain(t *testing.T) {
	each, total := yields(t, 0)
	if total < 14*24*3600 || !slices.Equal(each[:6], []float64{600, 600, 600, 600, 600, 750}) {
		t.Errorf("it keeps its slot for %v s", each)
	}
}

func TestAJobThatHasStarvedForMaxWaitIsLeftToFail(t *testing.T) {
	if each, _ := yields(t, 1000); !slices.Equal(each, []float64{500, 500}) {
		t.Errorf("it keeps its slot for %v s", each)
	}
}

func TestWaitsForSoftwareCountTowardMaxWait(t *testing.T) {
	directory := &api.Directory{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 60, MaxWaitS: 1000}}}
	run := &queue.Run{Attempt: &api.Attempt{Outcome: api.Outcome_OUTCOME_STOPPED, Reason: api.NoSoftwareReason}}
	if after := yieldAfterS([]*queue.Run{run, run}, directory); after != 0 {
		t.Errorf("it gives up its slot once more, after %v s", after)
	}
}
