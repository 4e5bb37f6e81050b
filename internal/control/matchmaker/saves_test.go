package matchmaker

import (
	"testing"

	"example.org/tess/api"
)

func TestSavesThatRestOnAPeerWhichHasStoppedFailTheCheck(t *testing.T) {
	for _, c := range []struct {
		up          bool
		incarnation string
		restOn      map[string]string
		problems    int
	}{{true, "1", map[string]string{"b": "1"}, 0}, {true, "2", map[string]string{"b": "1"}, 1}, {false, "1", map[string]string{"b": "1"}, 1}, {false, "1", nil, 0}} {
		holder := &api.NodeState{Node: &api.Node{Name: "a"}, Up: true, Status: &api.NodeStatus{SavesRestOn: c.restOn}}
		peer := &api.NodeState{Node: &api.Node{Name: "b"}, Up: c.up, Status: &api.NodeStatus{SavesIncarnation: c.incarnation}}
		if got := savesInDoubt(&api.GridState{Nodes: []*api.NodeState{holder, peer}}, holder); len(got) != c.problems {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
