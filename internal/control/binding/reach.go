package binding

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
)

// A pilot cannot tell a server that is gone from one that only it cannot reach. So a binding says which the leader hears.

// heard returns the addresses of the stores that keep saves and parts, and of some regions' caches, that are up. It has none for an attempt whose word is to be final.
func (b *Builder) heard(final bool, regions ...string) (addresses []string) {
	if b.Nodes == nil || final {
		return nil
	}
	nodes, d := b.Nodes(), new(api.Directory)
	for _, state := range nodes {
		d.Nodes = append(d.Nodes, state.GetNode())
	}
	central := placement.AtCentre(d)
	for _, state := range nodes {
		n := state.GetNode()
		if state.GetUp() && (slices.Contains(central, n) || n.GetRole() == api.Role_ROLE_CACHE && slices.Contains(regions, n.GetRegion())) {
			addresses = append(addresses, n.GetAddress())
		}
	}
	return addresses
}
