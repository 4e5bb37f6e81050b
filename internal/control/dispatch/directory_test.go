package dispatch_test

import (
	"testing"

	"example.org/tess/api"
)

func TestARelayTellsPilotsOfOtherRegionsCaches(t *testing.T) {
	g := start(t, nil)
	p := g.pilot("p")
	g.Join(&api.Node{Name: "far", Role: api.Role_ROLE_CACHE, Region: "r1", CapacityBytes: 1 << 30}, "")
	g.eventually("the pilot hears of it", func() bool {
		req := p.request(nil)
		req.DirectoryEpoch = 0
		return must(p.client.Sync(t.Context(), req)).GetDirectory().Node("far") != nil
	})
}
