package matchmaker

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestAServerIsNamedIfAnotherOrManyPilotsFindItSlow(t *testing.T) {
	store := func(name string, up bool, findsSlow ...string) *api.NodeState {
		return &api.NodeState{Node: &api.Node{Name: name, Role: api.Role_ROLE_STORE}, Up: up, Status: &api.NodeStatus{FindsSlow: findsSlow}}
	}
	got := slowWarnings(&api.GridState{
		Nodes: []*api.NodeState{store("a", true), store("b", true, "a", "down"), store("c", true), store("down", false, "b")},
		Sites: []*api.SiteState{{Pilots: 1000}}, SlowForPilots: map[string]uint32{"b": 3, "c": 300},
	})
	if !slices.Equal(got, []string{
		"store a is far slower than its peers, so these go around it: b",
		"store c is far slower than its peers, so these go around it: 300 of the pilots",
	}) {
		t.Errorf("%q", got)
	}
}
