package matchmaker

import (
	"testing"

	"example.org/tess/api"
)

func TestADrainingServerFailsTheCheckUntilItHasHandedOverItsSaves(t *testing.T) {
	for _, c := range []struct {
		draining bool
		left     uint64
		problems int
	}{{true, 3, 1}, {true, 0, 0}, {false, 3, 0}} {
		got := reported(&api.Node{Role: api.Role_ROLE_CACHE, Draining: c.draining}, &api.NodeStatus{UnhandedSaves: c.left})
		if len(got) != c.problems {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
