package receipts

import "testing"

// Stores of release 0.8 give both receipts at one site while the other is away.
func TestReceiptsOfOneSiteCountOnlyIfTheGridHasNoOther(t *testing.T) {
	holder := store{holdings: "1", has: true}
	for name, c := range map[string]struct {
		third    store
		site     string
		draining bool
		want     Verdict
	}{
		"the other site is down":      {store{down: true}, "south", false, Pending},
		"it is back":                  {store{holdings: "2"}, "south", false, Pending},
		"it has been sent a copy":     {store{holdings: "2", has: true}, "south", false, Kept},
		"an admin has given it up":    {store{down: true}, "south", true, Kept},
		"the grid has no second site": {store{down: true}, "north", false, Kept},
	} {
		checker, object, _ := newChecker("1", holder, holder, c.third)
		nodes := checker.Nodes()
		nodes[0].Node.Site, nodes[1].Node.Site, nodes[2].Node.Site, nodes[2].Node.Draining = "north", "north", c.site, c.draining
		if got := checker.Check(t.Context(), object)[0]; got != c.want {
			t.Errorf("%s: the verdict is %d, want %d", name, got, c.want)
		}
	}
}
