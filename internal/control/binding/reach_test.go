package binding

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/retry"
)

func TestAFewPilotsAfterEachSaveAreToldWhichServersAreUp(t *testing.T) {
	b := NewBuilder(nil, nil, &api.Directory{})
	b.Nodes = func() []*api.NodeState {
		return []*api.NodeState{
			{Node: &api.Node{Address: "cache", Role: api.Role_ROLE_CACHE, Region: "east"}, Up: true},
			{Node: &api.Node{Address: "down", Role: api.Role_ROLE_CACHE, Region: "east"}},
			{Node: &api.Node{Address: "far", Role: api.Role_ROLE_CACHE, Region: "west"}, Up: true},
			{Node: &api.Node{Address: "store", Role: api.Role_ROLE_STORE}, Up: true},
		}
	}
	// An attempt saved (s), was lost (l), could not reach the servers (r), or has been forgotten.
	for story, told := range map[string]bool{"s": true, "sllll": true, "srlr": true, "srlrr": false, "srrrs": true, "s--r": false, "s---srr": true} {
		var earlier []*queue.Run
		var past retry.Past
		for i, what := range story {
			a := &api.Attempt{Id: &api.AttemptID{Attempt: uint32(i + 1)}, Region: "east", Outcome: api.Outcome_OUTCOME_LOST}
			switch what {
			case 's':
				a.Usage = &api.Usage{Saves: 1}
			case 'r':
				a.Outcome, a.Cause = api.Outcome_OUTCOME_SYSTEM_FAULT, api.Cause_CAUSE_OUT_OF_REACH
			case '-':
				continue
			}
			earlier, past.Own = append(earlier, &queue.Run{Attempt: a}), append(past.Own, a)
		}
		next := uint32(len(story) + 1)
		heard := b.resumes(&api.AttemptID{Attempt: next}, earlier, past.FinalOnReach(next))[0].GetHeard()
		if told && !slices.Equal(heard, []string{"cache", "store"}) || !told && heard != nil {
			t.Errorf("after %s it is told of %v", story, heard)
		}
	}
}
