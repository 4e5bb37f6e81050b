package placement

import (
	"slices"

	"example.org/tess/api"
)

// Speed is known only by comparison. A sender cannot tell a slow store from its own slow link, except by trying another store at the same moment.

// Lead is how many times faster than a store another must be, to be sent what a sender in a region is sending to the first.
// One that is further away must be far faster, since it takes a link that others need and leaves the copy where its readers are not.
func Lead(from string, store, other *api.Node) float64 {
	if To(other, from) > To(store, from) {
		return 8
	}
	return 2
}

// BySpeed moves each store behind the one that has outrun it, whose name outrunBy gives.
func BySpeed(stores []*api.Node, outrunBy func(*api.Node) string) []*api.Node {
	for i := len(stores) - 2; i >= 0; i-- {
		slow, name := stores[i], outrunBy(stores[i])
		if ahead := slices.IndexFunc(stores[i:], func(n *api.Node) bool { return n.GetName() == name }); ahead > 0 {
			copy(stores[i:], stores[i+1:i+ahead+1])
			stores[i+ahead] = slow
		}
	}
	return stores
}
