package dispatch

// A region's return
//
// While a region hears no leader it goes on working, and only its relays and pilots know what becomes of its jobs. Their first word
// afterwards says nothing of the rest, which may take minutes to cross a thin link. So the invariant is:
//
// A region is back only when its relays have said all that they know. Until then, no silence there ends an attempt, and nothing
// that was left to the region is given to another pilot.
//
// A relay knows two things, and says in its vouches (Alive) how far it has told each. Both answers carry a reading of the leader's
// own clock, so a message from before the cut counts for nothing.
//
//   - Its ledger. It owes that to each leader that it finds after a silence, a restart or an election.
//   - Which pilots live. It knows that only once they have had a lease in which to call it.
//
// So a region goes through these stages, and to the first whenever all its relays fall silent. A new leader begins at the second.
//
//	away       Its stock, and after five leases its attempts, are left to it for as long as other regions have other work.
//	returning  A relay is heard, and some relay may still owe its ledger. What is left to the region stays so.
//	told       No relay owes anything, so the stock is the leader's again. Pilots that have not been heard keep their jobs.
//	back       Each relay has accounted for a lease of calls since it was first heard again. Leases run out as usual.
//
// A relay may also come to owe its ledger later, as after a restart. No lease in its region runs out meanwhile.
//
// A region that falls silent again on its way back gets five leases, as any does.
//
// No job waits for ever. A relay that is not heard is given half a lease to be. One that owes, but returns nothing, is given five, not
// counting the time in which the leader refuses ledgers for want of stores. All else must be said within ten, however often a link or a relay fails.

import (
	"math"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
)

// A contact is what the leader has heard from the relays of a region.
type contact struct {
	hearing
	standing standing
	began    float64            // when it set out on its way back
	owed     bool               // a relay that is heard has more of its ledger to return
	refused  float64            // when the leader would last have refused that, for want of stores
	behind   float64            // by how much its leases' clock is slow, since a relay has yet to say who has called
	doubted  map[uint64]float64 // by incarnation, when the pilots of doubted handouts last called a relay, or were first doubted
}

// returnLeases is how long a region may take to come back, apart from its ledgers.
const returnLeases = 2 * silentLeases

type standing int

const (
	returning standing = iota
	told
	back
)

func (r returns) hearRegion(name string) {
	c := r.contact[name]
	if c == nil {
		c = &contact{hearing: hearing{heard: math.Inf(-1)}, doubted: map[uint64]float64{}}
		r.contact[name] = c
	}
	afresh := c.standing == back || r.now > c.heard+silentLeases*r.lease()
	if !c.hear(r.reconciler) {
		return
	}
	if c.standing = returning; afresh {
		c.began = r.now
	}
	r.stocks.SetReturning(name)
	r.recall(name)
}

// recall takes back the offers of a region's jobs that were made for silence. Its own idle pilots would be the first to take them.
func (r returns) recall(name string) {
	for _, a := range r.orphans {
		if a.pilot.region == name && a.pilot.expired && r.awaits(a.pilot) {
			r.withdrawOffer(a)
		}
	}
}

// awaits reports whether p's region may be about to tell of p, or of what it has left.
func (r returns) awaits(p *pilot) bool {
	c := r.contact[p.region]
	if c == nil || r.now > min(c.heard+silentLeases*r.lease(), p.heard+api.CutLeases*r.lease()) {
		return false
	}
	return c.owed || c.standing < back && p.heard <= c.back && r.now < c.began+returnLeases*r.lease()
}

// hasAsked reports whether the leader has acted on a request that p made since its region was last silent. p may be nil.
func (r returns) hasAsked(p *pilot) bool {
	return p != nil && p.request != nil && !p.fresh && r.inTouch(p.region) && p.asked >= r.contact[p.region].back
}

func (r returns) inTouch(name string) bool {
	c := r.contact[name]
	return c != nil && !c.silent(r.reconciler)
}

// hasSpoken reports whether a region is back, and its relays have nothing more to say.
func (r returns) hasSpoken(name string) bool {
	return r.inTouch(name) && r.contact[name].standing == back && !r.contact[name].owed
}

// expectOthers is for a relay that has been alone. So may have been any region that has yet to tell this leader otherwise.
func (r returns) expectOthers() {
	for _, region := range r.dir.GetLayout().GetRegions() {
		if name, c := region.GetName(), r.contact[region.GetName()]; c == nil || c.standing == returning {
			if r.stocks.SetAway(name, true); r.inTouch(name) {
				r.stocks.SetReturning(name)
			}
		}
	}
}

func (r returns) sweep() {
	r.endDoubts()
	unkept := r.Unkept != nil && r.Unkept()
	for _, region := range r.dir.GetLayout().GetRegions() {
		if name := region.GetName(); r.inTouch(name) {
			if unkept {
				r.contact[name].refused = r.now
			}
			r.review(name)
		} else if r.contact[name] != nil || r.now > r.lease()/2+dial.MatchmakerSilence.Seconds() {
			r.stocks.SetAway(name, true)
		}
	}
}

// review moves a region that is in touch on, as far as its relays' words allow.
func (r returns) review(name string) {
	c, lease := r.contact[name], r.lease()
	missing := r.dir.Servers(api.Role_ROLE_RELAY, name)
	owed, cleared, accounted := false, true, r.now > c.back+lease
	for _, rel := range r.relays {
		if rel.region != name || rel.silent(r.reconciler) {
			continue
		}
		missing = slices.DeleteFunc(slices.Clone(missing), func(n *api.Node) bool { return n.GetName() == rel.name })
		since := max(rel.back, c.back)
		owed = owed || rel.owes && r.now < max(since, rel.returned, c.refused)+silentLeases*lease
		cleared = cleared && rel.cleared >= since
		accounted = accounted && rel.accounted+unconfirmedLeases*lease > since+lease
	}
	wasOwed := c.owed
	if c.owed = owed; owed && !wasOwed {
		r.recall(name)
	}
	late := r.now >= c.began+returnLeases*lease
	awaited := !cleared || len(missing) > 0 && r.now < c.back+lease/2
	if owed || awaited && !late {
		return
	}
	r.stocks.SetAway(name, false)
	if c.standing = max(c.standing, told); accounted || late {
		c.standing = back
	}
}

// hopeUntil is when the attempts of a pilot whose lease has run out are given up, even if nobody else has taken their jobs.
func (r returns) hopeUntil(p *pilot) float64 {
	leases := float64(orphanLeases)
	if p.hungUp == 0 && !r.inTouch(p.region) {
		leases = api.CutLeases
	}
	return max(p.heard+leases*r.lease(), r.graceUntil)
}
