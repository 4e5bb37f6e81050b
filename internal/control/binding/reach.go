package binding

import (
	"slices"

	"example.org/tess/api"
)

// A pilot cannot tell a server that is gone from one that only it cannot reach. So a binding says which the leader hears.

// heard returns the addresses of the stores, and of some regions' caches, that are up. It has none for an attempt whose word is to be final.
func (b *Builder) heard(final bool, regions ...string) (addresses []string) {
	if b.Nodes == nil || final {
		return nil
	}
	for _, state := range b.Nodes() {
		n := state.GetNode()
		if state.GetUp() && (n.GetRole() == api.Role_ROLE_STORE || n.GetRole() == api.Role_ROLE_CACHE && slices.Contains(regions, n.GetRegion())) {
			addresses = append(addresses, n.GetAddress())
		}
	}
	return addresses
}
