package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// With a bare quorum at work, a member that restarts cannot be replaced. Nor can it recover without the silent ones:
// it may have formed a quorum with those alone, and forgotten that. So the leader rules this out beforehand, by logging
// that they are demoted. From when a log holds that change until a later one is known to have committed:
//
//   - a demoted member is not elected, and no election counts more than one demoted member's vote;
//   - it is sent only entries that two of the voters that stay have synced.
//
// Every later leader holds the change. So each election that is won, and each entry that is committed, is known to two
// that stay, and that includes the change that ends the demotion. A member may therefore recover without the demoted, if
// all the others that stay vouch that they have forgotten nothing and hold no later change.
//
// If both of those two lose their disks, the demoted may have the only log that can win. So a member that has had to recover
// the usual way renounces the demotion: it does not vouch for it. Once two have, no later start of either is vouched for,
// and each renounces again. Their votes may then elect a demoted member. Both lived when its term began, since recovery
// spends the vote of any term that has.
//
// To Raft the demoted are still voters, so a quorum is as large as before, and as many disks may be lost. One that
// returns also makes up for another that has failed meanwhile. See journal/demotion.md.

// leastStaying is how many voters must stay. With two, a vote that is borrowed would complete a quorum.
const leastStaying = 3

// A borrowedVote is the one of a demoted member that an election has counted.
type borrowedVote struct{ term, from uint64 }

func (m *Membership) demotes() bool { return m.find((*Member).GetDemoted) != nil }

// demoting returns a copy of m in which exactly the members picked are demoted.
func (m *Membership) demoting(pick func(*Member) bool) *Membership {
	next := proto.CloneOf(m)
	for _, x := range next.Members {
		x.Demoted = pick(x)
	}
	return next
}

// takeBack ends a demotion when one of its members returns. That comes before any other change: a member that
// abstains from its own removal might be one of the two that must have each entry.
func (c *Core) takeBack() bool {
	members := c.applied.Membership
	m := members.find(func(m *Member) bool { return m.Demoted && (c.active(m.Id) || hearsay{c}.within(ElectionTicks, m.Id)) })
	if m == nil || !c.change(pb.ConfChangeUpdateNode, m, members.demoting(nobody)) {
		return false
	}
	c.cfg.Logger.Info("a demoted matchmaker has returned; taking it back", "name", m.Name)
	return true
}

// demote demotes the members that have long been silent, if the rest are a bare quorum.
func (c *Core) demote() {
	members := c.applied.Membership
	if members.demotes() {
		return
	}
	silent := func(m *Member) bool {
		return m.Id != c.id() && c.longSilent(m.Id) && !hearsay{c}.within(returnTicks, m.Id)
	}
	staying := 0
	for _, m := range members.Members {
		if m.Voter && !silent(m) {
			staying++
		}
	}
	if staying == members.voters()/2+1 && staying >= leastStaying && c.cfg.MayDemote() && c.change(pb.ConfChangeUpdateNode, members.find(silent), members.demoting(silent)) {
		c.cfg.Logger.Warn("demoting the matchmakers that have long been silent, so that a restart of another need not wait for them")
	}
}

func nobody(*Member) bool { return false }

// demoted reports whether this member must treat id as demoted.
func (c *Core) demoted(id uint64) bool { return c.loggedDemoted(id) && !c.stranded() }

func (c *Core) loggedDemoted(id uint64) bool {
	return c.known.byID(id).GetDemoted() || c.log.demotions[id] > c.known.GetSince().GetIndex()
}

// stranded reports whether an operator has declared so many of those that stay lost that the demotion could never end.
func (c *Core) stranded() bool {
	left := 0
	for _, m := range c.known.GetMembers() {
		if m.Voter && !c.loggedDemoted(m.Id) && !slices.Contains(c.lost, m.Id) {
			left++
		}
	}
	return len(c.lost) > 0 && left < 2
}

func (c *Core) stays(m *Member) bool { return m.Voter && !c.demoted(m.Id) }

// releases reports whether id stays, and has renounced this member's demotion.
func (c *Core) releases(id uint64) bool {
	p := c.peers[id]
	return p != nil && !c.demoted(id) && p.renounced >= max(c.known.GetSince().GetIndex(), c.log.demotions[c.id()])
}

// mayStand reports whether this member could win an election. The others would stand back for one that cannot.
func (c *Core) mayStand() bool {
	releasing := 0
	for _, m := range c.known.GetMembers() {
		if m.Voter && c.releases(m.Id) {
			releasing++
		}
	}
	return !c.demoted(c.id()) || releasing >= 2
}

// countsVote reports whether a vote that was granted to this member may be counted.
func (c *Core) countsVote(m *pb.Message) bool {
	vote := borrowedVote{m.GetTerm(), m.GetFrom()}
	switch {
	case c.demoted(c.id()):
		return c.releases(vote.from)
	case !c.demoted(vote.from):
		return true
	case vote.term > c.borrowed.term:
		c.borrowed = vote
	}
	return vote == c.borrowed
}

// withhold takes out of m the entries that its receiver must not have yet. Raft sends them again, as if they had been lost.
func (c *Core) withhold(m *pb.Message) {
	if !c.demoted(m.GetTo()) {
		return
	}
	var first, second uint64
	for _, x := range c.applied.GetMembership().GetMembers() {
		if match := c.progress(x.Id).Match; c.stays(x) && m.GetTerm() == c.ballot.Term {
			first, second = max(first, match), max(second, min(first, match))
		}
	}
	if i := slices.IndexFunc(m.Entries, func(e *pb.Entry) bool { return e.GetIndex() > second }); i >= 0 {
		m.Entries = m.Entries[:i]
	}
}

func (c *Core) vouches() bool {
	since := c.known.GetSince().GetIndex()
	return !c.behind() && since > c.recovery.renounced && c.work.snapshot == nil && c.work.lastChange <= max(since, c.applied.GetPosition().GetIndex())
}

// vouchedFor reports whether this round needs no report from the demoted. A member that has moved
// needs them all the same, since they would go on listening to its old address.
func (c *Core) vouchedFor() bool {
	doubts := func(m *Member) bool {
		r := c.recovery.reports[m.Name]
		vouches := r.id == m.Id && r.GetVouches() && proto.Equal(r.Membership.GetSince(), c.known.Since)
		return m.Voter && !m.Demoted && m.Name != c.cfg.Name && !vouches
	}
	return c.known.demotes() && c.known.find(doubts) == nil && !c.moved()
}
