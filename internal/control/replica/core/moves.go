package core

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A folder that was copied to move a member may be started in both places. Two processes under one id would let one
// acknowledge an entry and the other vote without it. So an id takes part in Raft from one address only, the logged
// one, and a member that starts elsewhere asks to be replaced: the new id is the copy's, and the old one is nobody's.
//
// That needs a leader. A member that has long been without one claims its id for its new address instead. Each of the
// others stops listening to the old address before it reports, and recovery ends only when all have. To Raft the
// old process has then crashed, and the new one is its restart from an older disk.
//
// Neither is asked for until an answer has come to the new address. And a move can be given up: once the member has
// long been silent at its new address, the old folder gets a new id, which is safe from any disk.

// ErrMoved is why the old copy of a member that has moved stops.
var ErrMoved = errors.New("this folder is the old copy of a matchmaker that has moved")

// claimTicks leaves the others the time to elect a leader that can replace this member.
const claimTicks = 3 * ElectionTicks

// returnTicks is how long a member that has moved may be silent before its old folder replaces it.
const returnTicks = 10 * ElectionTicks

// A caller is what was last heard from an address, whoever that is.
type caller struct {
	name            string
	foreign, behind bool
	empty           bool
	contacted       uint64 // tick
}

func (c *Core) noteCaller(env *Envelope, foreign bool) {
	c.callers[env.Address] = caller{env.Name, foreign, env.Behind, env.From == 0, c.ticks}
}

// elsewhere lets two members that have both moved find each other.
func (c *Core) elsewhere() (addresses []string) {
	for address, p := range c.callers {
		if m := c.known.byName(p.name); m != nil && m.Address != address && !p.foreign {
			addresses = append(addresses, address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// seatOf returns the address from which a member takes part, or nothing for an unknown id.
func (c *Core) seatOf(id uint64) string {
	if address, ok := c.claims[id]; ok {
		return address
	}
	return c.known.byID(id).GetAddress()
}

// seated reports whether env comes from its id's address, after granting its claim if the old one is silent.
func (c *Core) seated(env *Envelope) bool {
	seat := c.seatOf(env.From)
	if seat == "" || seat == env.Address {
		return true
	}
	claims := env.GetProbe().GetClaim() || !env.Seated && env.GetRaft() != nil
	if !claims || c.callers[seat].name == env.Name || env.From == c.id() {
		return false
	}
	c.claims[env.From] = env.Address
	return true
}

// keepClaims forgets those that the next membership settles.
func (c *Core) keepClaims(next *Membership) {
	maps.DeleteFunc(c.claims, func(id uint64, _ string) bool { return next.byID(id).GetAddress() != c.known.byID(id).GetAddress() })
}

// adoptClaims restores, from a round of reports, the claims that this member granted before it started.
func (c *Core) adoptClaims() {
	for _, name := range slices.Sorted(maps.Keys(c.recovery.reports)) {
		r := c.recovery.reports[name]
		for id, address := range r.Claims {
			if _, ok := c.claims[id]; !ok && id != c.id() && r.Membership.GetSince().GetIndex() == c.known.Since.Index {
				c.claims[id] = address
			}
		}
	}
}

// unseats reports whether r's sender listens to this member's id at another address.
func (c *Core) unseats(r *Report) bool { return r.Seat != "" && r.Seat != c.cfg.Address }

// moved reports whether the group has this member's name at another address.
func (c *Core) moved() bool {
	own := c.known.byName(c.cfg.Name)
	return own != nil && own.Address != c.cfg.Address
}

// noteMove looks whether the member has moved on from this disk and address. While it is being replaced it has no address.
func (c *Core) noteMove() {
	was, is := c.applied.GetMembership().byName(c.cfg.Name), c.known.byName(c.cfg.Name)
	switch {
	case is == nil:
	case c.moved() && was.GetAddress() == c.cfg.Address && (is.Id != c.id() || is.Id == was.Id):
		c.recovery.movedTo = is.Address
	default:
		c.recovery.movedTo = ""
	}
}

// leftBehind reports whether this is the old copy of a member that has moved, unless another member has that address by now.
func (c *Core) leftBehind() bool {
	there, ok := c.callers[c.recovery.movedTo]
	return c.recovery.movedTo != "" && (!ok || there.name == c.cfg.Name)
}

// longSilent reports whether id has taken no part for returnTicks of this leader's time in office.
func (c *Core) longSilent(id uint64) bool {
	since := c.elected
	if p := c.peers[id]; p != nil {
		since = max(since, p.active)
	}
	return c.ticks > since+returnTicks
}

// ofOldCopy reports whether r comes from where the named member was before it moved and got its present id.
func (c *Core) ofOldCopy(name string, r report) bool {
	is := c.known.byName(name)
	return is != nil && is.Id != r.id && is.Address != r.address && r.Membership.byName(name).GetAddress() == r.address
}

// noteTwin handles a report from another process with this member's name. A copy that waits gives way to one that
// takes part or is at the logged address. Between equals the lower address stays.
func (c *Core) noteTwin(env *Envelope) {
	switch {
	case !c.moved():
	case c.leftBehind() && env.Address == c.recovery.movedTo:
		c.err = fmt.Errorf("%w to %s, where it is running; delete the folder", ErrMoved, env.Address)
	case c.recovery.pending && (!env.Behind || env.Address == c.known.byName(c.cfg.Name).Address || env.Address < c.cfg.Address):
		c.recovery.twin = rival{env.Address, c.ticks + ElectionTicks}
	}
}
