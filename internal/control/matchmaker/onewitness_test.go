package matchmaker

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestOnePilotOfFortyNineRaisesNoWarningOfASlowStore(t *testing.T) {
	got := slowWarnings(&api.GridState{
		Nodes: []*api.NodeState{{Node: &api.Node{Name: "sound", Role: api.Role_ROLE_STORE}, Up: true}},
		Sites: []*api.SiteState{{Pilots: 49}}, SlowForPilots: map[string]uint32{"sound": 1},
	})
	bugtest.Shows(t, len(got) == 1, "2581: its word alone is enough", got)
}
