package delivery

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

// Bug 5103.
func TestAnOutputWhoseThirdCopyIsAtTheCentreIsDeliveredFromThere(t *testing.T) {
	live := []*api.Node{{Name: "r0-a", Region: "r0"}, {Name: "r0-b", Region: "r0"}, {Name: "r1-a", Region: "r1"}, {Name: "c0"}, {Name: "c1"}}
	asked := likelyHolders([]*load{{stored: &api.Stored{Regions: []string{"r0"}}}}, live)
	holders := only(asked, func(n *api.Node) bool { return n.GetName() != "c0" })
	if got := carriers(&api.Destination{}, holders, live, nil); !slices.Equal(got, live[4:]) || slices.Contains(asked, live[2]) {
		t.Errorf("it asks %v, and delivers from %v", asked, got)
	}
}
