package delivery

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestAStoreThatIsUnheardIsNotTakenToReadDroppedOutputs(t *testing.T) {
	for _, c := range []struct {
		logged uint32
		status *api.NodeStatus
		old    bool
	}{
		{0, nil, true}, {0, &api.NodeStatus{Problems: []string{"its disk hangs"}}, true}, {0, &api.NodeStatus{Holdings: "a", Delivers: true}, false},
		{api.Vocabulary, nil, false}, {api.Vocabulary, &api.NodeStatus{Holdings: "a"}, true},
	} {
		if mayBeOldStore(&api.NodeState{Node: &api.Node{Role: api.Role_ROLE_STORE, Vocabulary: c.logged}, Status: c.status}) != c.old {
			t.Errorf("%+v", c)
		}
	}
}

func TestAStoreThatHasBeenDownSinceTheUpgradeKeepsNoCopies(t *testing.T) {
	old := mayBeOldStore(&api.NodeState{Node: &api.Node{Role: api.Role_ROLE_STORE}})
	bugtest.Shows(t, old, "4418: a store of 0.7.0 that no new leader has heard is taken for one of 0.6", old)
}
