package retry

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

// yields returns how long each attempt of a job keeps its slot through an endless outage, until one never gives it up.
func yields(t *testing.T, maxWaitS float64) (each []float64, total float64) {
	p := &Past{Own: []*api.Attempt{{Outcome: api.Outcome_OUTCOME_STOPPED}}} // moved, which does not count
	for len(each) < 40 {
		after := p.YieldAfter(60, maxWaitS)
		if after == 0 {
			return each, total
		}
		each, total = append(each, after), total+after
		p.Own = append(p.Own, &api.Attempt{Outcome: api.Outcome_OUTCOME_STOPPED, Cause: api.Cause_CAUSE_STARVED})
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
	a := &api.Attempt{Outcome: api.Outcome_OUTCOME_STOPPED, Cause: api.Cause_CAUSE_NO_SOFTWARE}
	if after := (&Past{Own: []*api.Attempt{a, a}}).YieldAfter(60, 1000); after != 0 {
		t.Errorf("it gives up its slot once more, after %v s", after)
	}
}
