package core

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
)

// Recovery asks the members that a disk lists. A disk from when the group had one or two voters lists only those that
// may have been put back with it, and a restored backup lists nobody. Such a member can lead a history of its own, so
// it takes any sign of another: a membership that cannot have come about without it, a Mark that is not of its past,
// or a member of another group that is at work.

// ErrOutdated is why a member stops when its disk is shown to be older than the group's history.
// The driver records that on the disk, and starts the member again.
var ErrOutdated = errors.New("this matchmaker's disk is older than the grid's history")

// A Mark is a committed point in a group's history, which a leader gives to those it serves.
type Mark struct {
	Group, Term, Index uint64
	Run                uint64 // of the leader's process, since two histories may each have a leader in one term
}

// Mark returns the newest point that this member has applied as leader. On others only Group is set.
func (c *Core) Mark() Mark {
	if c.leader == nil {
		return Mark{Group: c.group}
	}
	return Mark{Group: c.group, Term: c.leader.term, Index: c.applied.Position.Index, Run: c.incarnation}
}

// Lacks reports whether this member leads, and m is of its group but not of its past. If a Barrier
// that began after m arrived has succeeded, m is not of a later leader either, and so is of another history.
func (c *Core) Lacks(m Mark) bool {
	switch l := c.leader; {
	case l == nil || m.Group != c.group:
		return false
	case m.Term < l.term:
		term, err := c.log.Term(m.Index)
		return m.Index >= l.first || err == nil && term != m.Term
	default:
		return m.Term > l.term || m.Run != c.incarnation
	}
}

// Small reports whether the disks that may be put back at one time could be all that this member asks.
// That is a doubt about the disk at the start, so a group that shrinks while this member takes part does not become small.
func (c *Core) Small() bool { return c.FewVoters() && !c.wasLarge }

// AlwaysSmall reports whether the group is small, and did not get so by removing members.
func (c *Core) AlwaysSmall() bool {
	m := c.applied.GetMembership()
	return c.Small() && len(m.GetMembers())+len(m.GetRemoved()) <= 2
}

// FewVoters reports whether the group would be Small after a start.
func (c *Core) FewVoters() bool { return c.applied.GetMembership().voters() <= 2 }

func (c *Core) noteSize() {
	c.wasLarge = c.wasLarge || c.lead != raft.None && !c.behind() && c.known.voters() > 2
}

// Outdate stops the member, for a sign that its history is not the grid's.
func (c *Core) Outdate(sign string) {
	c.err = fmt.Errorf("%w: %s", ErrOutdated, sign)
	c.suspend()
}

// indispensable reports whether, by this disk, the membership cannot have changed: every quorum
// includes this member, and its log holds no change.
func (c *Core) indispensable() bool {
	m := c.applied.GetMembership()
	return c.FewVoters() && m.isVoter(c.id()) && c.work.lastChange <= m.Since.Index && c.work.snapshot == nil
}

// noteNewer judges the disk by a membership that it has not applied. Any start from
// a disk that is too old to know it may have logged a history of its own.
func (c *Core) noteNewer() {
	switch {
	case c.outdated:
		c.cfg.Logger.Warn("this disk is older than the grid's history; discarding it")
		c.outdated, c.ballot = false, &Ballot{}
		c.discard()
	case c.alone() || c.indispensable():
		c.Outdate("the other matchmakers have changed since")
	}
}

// discard forgets the state and the log, so that only a snapshot can follow. A copy stays, in case the others are wrong after all.
func (c *Core) discard() {
	c.applied, c.settled, c.work.yields = nil, nil, true
	c.log.Reset(nil)
	c.work.last, c.work.lastChange, c.work.compact = c.log.last(), 0, nil
}

// probeStrangers looks for other histories at the addresses that are known, and are no member's.
func (c *Core) probeStrangers() {
	addresses := slices.DeleteFunc(slices.Concat(c.cfg.Seeds(), slices.Collect(maps.Keys(c.callers))), func(address string) bool {
		return c.known.find(func(m *Member) bool { return m.Address == address }) != nil
	})
	c.sendProbe(&Probe{Round: c.recovery.round, Membership: c.known}, addresses)
}

// A rival is a member of another group of the same grid, which may have a leader or come to have one.
type rival struct {
	address string
	until   uint64 // tick
}

// receiveForeign handles a message from another group. One that is of a single member, as it is after a
// restore, gives way: to a leader at any time, and while it starts to any that could elect one.
func (c *Core) receiveForeign(env *Envelope) {
	c.recovery.foreigner = env.Name
	c.noteCaller(env, true)
	if env.GetProbe() != nil {
		c.answerProbe(env)
	}
	r := env.GetReport()
	if r == nil || !c.alone() {
		return
	}
	waitsForUs := env.Behind && r.Membership.find(func(m *Member) bool { return m.Address == c.cfg.Address }) != nil
	if r.Led || c.recovery.pending && !waitsForUs {
		c.recovery.rival = rival{env.Address, c.ticks + 2*ElectionTicks}
		if !c.recovery.pending {
			c.cfg.Logger.Error("another group of this grid's matchmakers has a leader; waiting until one of the two is stopped", "address", env.Address)
			c.suspend()
		}
	}
	// Once they are known to have a leader, their silence may be only a pause.
	if g := &c.recovery; r.Led || len(g.atWork) > 0 && !waitsForUs {
		g.atWork[env.Address] = true
	} else {
		delete(g.atWork, env.Address)
	}
	c.seedSettled(env.Address)
}

// Refused reports that nothing listens at an address.
func (c *Core) Refused(address string) { delete(c.recovery.atWork, address) }

// suspend takes the member out of Raft until it has recovered anew.
func (c *Core) suspend() {
	c.restart(c.id(), c.ballot.GetTerm(), c.ballot.GetVote())
	c.reopen, c.recovery.pending, c.recovery.incarnations, c.recovery.led = false, true, nil, c.ticks
	clear(c.recovery.lost)
	c.newRound()
}

// barred says why this member may not end its recovery, whatever the others report.
func (c *Core) barred() string {
	switch g := &c.recovery; {
	case c.outdated:
		return "its disk is older than what the grid's servers or tokens have seen. Start the other matchmakers. If it has none with a newer disk, " +
			"stop it, run `tess admin backup FILE --dir` on its folder, and restore that or a newer backup"
	case c.ticks < g.rival.until:
		return fmt.Sprintf("the matchmaker at %s belongs to another group of this grid, and only one may run. "+
			"Restore a backup on one matchmaker, with all others stopped, and then start those with empty folders", g.rival.address)
	case len(g.atWork) > 0:
		return fmt.Sprintf("the matchmaker at %s was at work in another group of this grid, and only one may run. It is silent, and may be only paused or cut off. "+
			"If it has been stopped for good, start this one again", slices.Min(slices.Collect(maps.Keys(g.atWork))))
	case c.leftBehind():
		return fmt.Sprintf("it has moved to %s, and this is its old folder; it takes part again if the member stays silent there", g.movedTo)
	case c.ticks < g.twin.until:
		return fmt.Sprintf("it is still running at %s; stop one of the two", g.twin.address)
	}
	return ""
}
