package matchmaker

import (
	"testing"

	"example.org/tess/api"
)

func TestOnePilotOfFortyNineRaisesNoWarningOfASlowStore(t *testing.T) {
	got := slowWarnings(&api.GridState{
		Nodes: []*api.NodeState{{Node: &api.Node{Name: "sound", Role: api.Role_ROLE_STORE}, Up: true}},
		Sites: []*api.SiteState{{Pilots: 49}}, SlowForPilots: map[string]uint32{"sound": 1},
	})
	if len(got) > 0 {
		t.Error(got)
	}
}
