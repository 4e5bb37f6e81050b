package binding

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestTheLastSaveIsNamedAfterManyAttemptsThatSavedNothing(t *testing.T) {
	b := NewBuilder(nil, nil, &api.Directory{Nodes: []*api.Node{
		{Name: "a", Role: api.Role_ROLE_CACHE, Region: "east"}, {Name: "b", Role: api.Role_ROLE_CACHE, Region: "west"},
	}})
	for _, told := range []uint32{0, 3} { // a lost attempt may not have told of its saves
		var earlier []*queue.Run
		add := func(region string, outcome api.Outcome, saves uint32) {
			id := &api.AttemptID{Attempt: uint32(len(earlier) + 1)}
			earlier = append(earlier, &queue.Run{Attempt: &api.Attempt{Id: id, Region: region, Outcome: outcome, Usage: &api.Usage{Saves: saves, SaveSerial: uint64(saves)}}})
		}
		add("east", api.Outcome_OUTCOME_LOST, told)
		for range 30 {
			add("west", api.Outcome_OUTCOME_LOST, 0)
			add("west", api.Outcome_OUTCOME_SYSTEM_FAULT, 0)
		}
		resumes := b.resumes(&api.AttemptID{Attempt: 62}, earlier, false)
		var caches []string
		for _, r := range resumes {
			for _, n := range r.GetCaches() {
				caches = append(caches, n.GetName())
			}
		}
		if last := resumes[len(resumes)-1]; last.GetAttempt() != 1 || last.GetSerial() != uint64(told) || len(resumes) != 31 || !slices.Equal(caches, []string{"b", "a"}) {
			t.Errorf("%d attempts are named, down to %v, with the caches %v", len(resumes), last, caches)
		}
	}
}

func TestAnAttemptThatWasLostInAnotherRegionMayHaveRunOn(t *testing.T) {
	for region, ranOn := range map[string]bool{"east": true, "west": false} {
		earlier := []*queue.Run{
			{Attempt: &api.Attempt{Id: &api.AttemptID{Attempt: 1}, Region: region, Outcome: api.Outcome_OUTCOME_LOST}},
			{Attempt: &api.Attempt{Id: &api.AttemptID{Attempt: 2}, Region: "west", Outcome: api.Outcome_OUTCOME_LOST}},
		}
		if resumes := NewBuilder(nil, nil, &api.Directory{}).resumes(&api.AttemptID{Attempt: 3}, earlier, false); resumes[1].GetRanOn() != ranOn {
			t.Errorf("after one in the %s: %v", region, resumes)
		}
	}
}

func TestAnImageThatWasRefusedHidesNoLaterSave(t *testing.T) {
	run := func(attempt uint32, u *api.Usage) *queue.Run {
		return &queue.Run{Attempt: &api.Attempt{Id: &api.AttemptID{Attempt: attempt}, Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: u}}
	}
	earlier := []*queue.Run{run(1, &api.Usage{Saves: 9, SaveSerial: 9, SavedS: 900}), run(2, &api.Usage{Saves: 2, SaveSerial: 2, SavedS: 60, Refused: "a library differs"})}
	if resumes := NewBuilder(nil, nil, &api.Directory{}).resumes(&api.AttemptID{Attempt: 3}, earlier, false); len(resumes) != 1 {
		t.Errorf("the further save would be taken: %v", resumes)
	}
}
