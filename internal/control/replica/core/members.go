package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

func (m *Membership) find(match func(*Member) bool) *Member {
	if i := slices.IndexFunc(m.GetMembers(), match); i >= 0 {
		return m.Members[i]
	}
	return nil
}

func (m *Membership) byID(id uint64) *Member {
	return m.find(func(x *Member) bool { return x.Id == id })
}

func (m *Membership) byName(name string) *Member {
	return m.find(func(x *Member) bool { return x.Name == name })
}

func (m *Membership) isVoter(id uint64) bool { return m.byID(id).GetVoter() }

func (m *Membership) voters() (n int) {
	for _, x := range m.GetMembers() {
		if x.Voter {
			n++
		}
	}
	return n
}

func (m *Membership) confState() *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, x := range m.GetMembers() {
		if x.Voter {
			state.Voters = append(state.Voters, x.Id)
		} else {
			state.Learners = append(state.Learners, x.Id)
		}
	}
	return state
}

// with returns a copy of m in which name stands for member, or for nobody if that is nil. Nobody is demoted in it.
func (m *Membership) with(name string, member *Member) *Membership {
	next := proto.CloneOf(m)
	for _, x := range next.Members {
		x.Demoted = false
	}
	next.Members = slices.DeleteFunc(next.Members, func(x *Member) bool { return x.Name == name })
	next.Removed = slices.DeleteFunc(next.Removed, func(x string) bool { return x == name })
	if member != nil {
		next.Members = append(next.Members, member)
		slices.SortFunc(next.Members, func(a, b *Member) int { return cmp.Compare(a.Name, b.Name) })
	}
	return next
}

// MembershipAfter returns the membership that a change of configuration results in.
func MembershipAfter(e *pb.Entry) (*Membership, error) {
	change, next := &pb.ConfChange{}, &Membership{}
	if err := proto.Unmarshal(e.Data, change); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(change.Context, next); err != nil {
		return nil, err
	}
	next.Since = &Position{Term: e.GetTerm(), Index: e.GetIndex()}
	return next, nil
}

// A join is a request to be admitted. Its sender repeats it until it is.
type join struct {
	id      uint64
	was     uint64 // the id on its disk
	address string
	empty   bool
	knows   *Membership // nil from release 0.5
	expires uint64
	proof   uint64 // as of a removal, once one is due
}

type removal struct {
	name string
	done func(error)
	// Those that stay must show by that tick that they can write, with an entry of this index. Heartbeats need no disk.
	proof, until uint64
}

func (c *Core) noteJoin(env *Envelope) {
	if id := env.GetProbe().Join; id != 0 && c.leader != nil {
		j := join{id, env.From, env.Address, env.Group == 0, env.GetProbe().Membership, c.ticks + ElectionTicks/4, 0}
		if earlier := c.leader.joins[env.Name]; earlier.id == id {
			j.proof = earlier.proof
		}
		c.leader.joins[env.Name] = j
	}
}

// Remove takes a member out of the group for good, and then calls done.
func (c *Core) Remove(name string, done func(error)) {
	switch {
	case c.leader == nil:
		done(ErrNotLeader)
	case c.applied.Membership.byName(name) == nil:
		done(fmt.Errorf("no matchmaker is named %q", name))
	case c.node.Propose(nil) != nil: // it is handing over
		done(ErrNotLeader)
	default:
		c.leader.removals = append(c.leader.removals, removal{name, done, c.log.lastIndex() + 1, c.ticks + LeavingTicks})
	}
}

// active reports whether id has taken part in Raft lately.
func (c *Core) active(id uint64) bool {
	return id == c.id() || c.peers[id] != nil && c.peers[id].active > c.ticks
}

func (c *Core) hearsQuorum() bool {
	heard := 0
	for _, m := range c.applied.Membership.Members {
		if m.Voter && c.active(m.Id) {
			heard++
		}
	}
	return heard > c.applied.Membership.voters()/2
}

// sound reports whether id is active and has recovered.
func (c *Core) sound(id uint64) bool { return id == c.id() || c.active(id) && !c.peers[id].behind }

// canRemove reports whether m's removal can commit, and leaves a working quorum that has the log up to an index.
func (c *Core) canRemove(m *Member, index uint64) bool {
	voters, others := c.applied.Membership.voters(), 0
	for _, x := range c.applied.Membership.Members {
		if x.Voter && x.Id != m.Id && c.sound(x.Id) && c.progress(x.Id).Match >= index {
			others++
		}
	}
	return !m.Voter || others > (voters-1)/2 && (c.active(m.Id) || others > voters/2)
}

// abstains reports whether this member must not acknowledge its log up to index, because that holds its own removal.
// Recovery asks only those that stay, so a quorum of them must hold every entry, before the removal or after.
// With an even number of voters, any quorum includes one. With an odd number, ours could be the deciding copy.
func (c *Core) abstains(index uint64) bool {
	at, removed := c.log.removals[c.id()]
	return removed && at <= index
}

// leavesEven returns the id that a change concerns, and whether it is a removal that leaves an even number of voters.
func leavesEven(e *pb.Entry) (id uint64, ok bool) {
	change := &pb.ConfChange{}
	next, err := MembershipAfter(e) // applying the entry reports one that does not decode
	ok = err == nil && proto.Unmarshal(e.Data, change) == nil && change.GetType() == pb.ConfChangeRemoveNode && next.voters()%2 == 0
	return change.GetNodeId(), ok
}

// reconfigure proposes the next change of membership, if one is due. Changes are
// made one at a time, each from the applied membership.
func (c *Core) reconfigure() {
	if c.work.lastChange <= c.applied.Position.Index && !c.removeOne() && !c.admitOne() {
		c.promoteOne()
	}
}

func (c *Core) removeOne() bool {
	l, members := c.leader, c.applied.Membership
	for len(l.removals) > 0 {
		r := l.removals[0]
		m := members.byName(r.name)
		switch {
		case !c.canRemove(m, 0), c.ticks > r.until && !c.canRemove(m, r.proof):
			r.done(fmt.Errorf("without %s too few matchmakers would be working; start or add one first", r.name))
			l.removals = l.removals[1:]
		case !c.canRemove(m, r.proof):
			return false
		case m.Id == c.id():
			// The caller hears that the leader changed, and asks the next one.
			return c.HandOver()
		default:
			next := members.with(m.Name, nil)
			next.Removed = append(next.Removed, m.Name)
			return c.change(pb.ConfChangeRemoveNode, m, next)
		}
	}
	return false
}

func (c *Core) admitOne() bool {
	joins, members := c.leader.joins, c.applied.Membership
	if len(joins) == 0 {
		return false
	}
	for _, name := range slices.Sorted(maps.Keys(joins)) {
		j, old := joins[name], members.byName(name)
		switch {
		case j.expires < c.ticks, members.byID(j.id) != nil, !j.empty && slices.Contains(members.Removed, name), !c.cfg.MayJoin(name, j.address):
			delete(joins, name)
		case old == nil:
			m := &Member{Id: j.id, Name: name, Address: j.address}
			return c.change(pb.ConfChangeAddLearnerNode, m, members.with(name, m))
		case !j.empty && j.address != old.Address && j.knows != nil && j.knows.Since.Index < members.Since.Index:
			delete(joins, name) // it may be the old copy of a member that has moved, and will wait when it learns that
		case !j.empty && j.address != old.Address && j.was != old.Id && !c.longSilent(old.Id):
			// An old copy must not evict a member that is away for a moment.
		case c.active(old.Id) || !c.canRemove(old, j.proof):
			// A second process with the name of a working member must not evict it.
		case j.proof == 0 && old.Voter:
			// One that has just died is still active. A removal that only it could help to commit would stop the rest for good.
			if c.node.Propose(nil) == nil {
				j.proof = c.log.lastIndex() + 1
				joins[name] = j
			}
		default:
			return c.change(pb.ConfChangeRemoveNode, old, members.with(name, nil))
		}
	}
	return false
}

// promoteOne makes a voter of a learner that has caught up, logs a member's new address, or ends a demotion by release 0.8.
func (c *Core) promoteOne() {
	members := c.applied.Membership
	for _, m := range members.Members {
		address := c.addressOf(m.Id)
		if m.Id == c.id() {
			address = c.cfg.Address
		}
		kind := pb.ConfChangeUpdateNode
		if !m.Voter && c.caughtUp(m.Id, max(c.leader.tickCommit, members.Since.Index)) && c.mayGrow() {
			kind = pb.ConfChangeAddNode
		} else if address == m.Address && !m.Demoted {
			continue
		}
		next := &Member{Id: m.Id, Name: m.Name, Address: address, Voter: m.Voter || kind == pb.ConfChangeAddNode}
		c.change(kind, next, members.with(m.Name, next))
		return
	}
}

// mayGrow holds back only a group whose disks could all be put back, and then go on without the members that it has gained.
func (c *Core) mayGrow() bool {
	m := c.applied.Membership
	return m.voters() > 1 && !c.Small() || c.cfg.MayGrow == nil || c.cfg.MayGrow(m.Since.Index)
}

func (c *Core) caughtUp(id, index uint64) bool {
	p := c.progress(id)
	return c.sound(id) && p.State != tracker.StateSnapshot && p.Match >= index
}

func (c *Core) change(kind pb.ConfChangeType, m *Member, next *Membership) bool {
	if c.node.ProposeConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(m.Id), Context: mustMarshal(next)}) != nil {
		return false
	}
	c.cfg.Logger.Info("changing the matchmakers", "change", kind, "name", m.Name, "address", m.Address)
	return true
}
