package health

import (
	"testing"

	"example.org/tess/api"
)

func TestAnOutputMustFitOneDisk(t *testing.T) {
	store := &api.NodeState{Node: &api.Node{Role: api.Role_ROLE_STORE}, Up: true, Status: &api.NodeStatus{FreeBytes: 80, LargestDiskBytes: 20}}
	if s := SurveyStores([]*api.NodeState{store, store}); s.TooLarge(30) == "" || s.TooLarge(20) != "" {
		t.Errorf("%+v", s)
	}
}
