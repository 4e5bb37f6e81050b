package placement

import "example.org/tess/api"

// Speed is known only by comparison. A sender cannot tell a slow store from its own slow link, except by trying another store at the same moment.

// Lead is how many times faster than a store another must be, to be sent what a sender in a region is sending to the first.
// One that is further away must be far faster, since it takes a link that others need and leaves the copy where its readers are not.
func Lead(from string, store, other *api.Node) float64 {
	if To(other, from) > To(store, from) {
		return 8
	}
	return 2
}

// StandsIn tells whether a store may take what a sender would have given a slow one. It may not if that takes another region's link,
// or puts a store's second copy at its own site.
func StandsIn(sender *api.Node) func(slow, other *api.Node) bool {
	return func(slow, other *api.Node) bool {
		from := sender.GetRegion()
		return !other.GetDraining() && site(other) != site(sender) && To(other, from) <= max(To(slow, from), Central)
	}
}
