package tail

import (
	"testing"

	"example.org/tess/api"
)

func TestAChainIsCurrentOnlyInTheLifeAndGroupThatWasVouchedFor(t *testing.T) {
	leader, restored := &api.TailPoint{Group: 1, Term: 2}, &api.TailPoint{Epoch: 1, Group: 2, Term: 2}
	c := new(Chain).Revive(7)
	step := func(what string, m *api.TailAppend, taken, current bool) {
		t.Helper()
		if _, err := c.Append(m); (err == nil) != taken || c.Standing().Current != current {
			t.Errorf("%s: %v, and it stands so: %v", what, err, c.Standing())
		}
	}
	step("a claim", &api.TailAppend{Leader: leader, Claim: c.Standing()}, true, false)
	step("a leader that is not in office", &api.TailAppend{Leader: leader, Vouches: 7}, true, false)
	vouch := &api.TailAppend{Leader: leader, Committed: leader.At(2, 5), Vouches: 7}
	step("one that is", vouch, true, true)
	seen := c.Standing()
	c = c.Revive(8)
	step("a word for the last life", vouch, true, false)
	step("a claim on the word of the last life", &api.TailAppend{Leader: restored, Claim: seen}, false, false)
	vouch.Vouches = 8
	step("a word for this one", vouch, true, true)
	step("another group", &api.TailAppend{Leader: restored, Claim: c.Standing(), Committed: restored.At(2, 3)}, true, false)
}

func TestAStateOfALaterTermReplacesAllThoughItsIndexIsEarlier(t *testing.T) {
	group, c := &api.TailPoint{Group: 1}, new(Chain)
	c.Rebase(&api.TailStanding{Leader: group.At(2, 0), Base: group.At(2, 9)})
	c.Rebase(&api.TailStanding{Leader: group.At(5, 0), Base: group.At(5, 7)})
	if s := c.Standing(); s.Last.Compare(s.Base) != 0 || s.Certain.Compare(s.Base) != 0 {
		t.Errorf("it stands so: %v", s)
	}
}
