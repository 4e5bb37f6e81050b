package cache

import "testing"

func TestAWayThatConnectsAndCarriesNothingIsGoneAround(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 1<<30)
	c := r.startBehind("mute", func(string) bool { return true })
	c.muteTo.Store(r.origins[0].node.Address, true)
	r.settle()
	r.readWith(r.clientOfOnly(c), r.ownedBy(c, 9*block))
}
