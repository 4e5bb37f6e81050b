package core

// Status is one member's view of the group.
type Status struct {
	ID       uint64
	Term     uint64
	Leader   string // the leader's name; empty if none is known
	Leading  bool   // this member leads and has applied all earlier entries
	Waiting  string // why this member does not vote yet; empty if it does
	Barred   bool   // and the others' return would not change that
	Commit   uint64
	Applied  uint64
	LogBytes uint64
	Members  []MemberStatus // in name order
}

// A MemberStatus describes one matchmaker of the group.
type MemberStatus struct {
	ID      uint64
	Name    string
	Address string
	Voter   bool
	Healthy bool // answering, caught up and voting; known on the leader only
	// These are known while there is no leader, when each member calls all the others.
	Silent bool
	Behind bool // it has started again, and does not vote freely yet
	Empty  bool // it has started again with no state
}

// Margin is how many more voters may fail before commits stop. It is
// meaningful on the leader.
func (s Status) Margin() int {
	voters, healthy := 0, 0
	for _, m := range s.Members {
		if m.Voter {
			voters++
			if m.Healthy {
				healthy++
			}
		}
	}
	return healthy - (voters/2 + 1)
}

// Status describes the member as of the last Flush.
func (c *Core) Status() Status {
	s := Status{
		ID: c.id(), Term: c.ballot.GetTerm(), Leader: c.known.byID(c.lead).GetName(), Leading: c.leader != nil,
		Waiting: c.waiting(), Barred: c.recovery.pending && c.barred() != "", Commit: c.ballot.GetCommit(), Applied: c.applied.GetPosition().GetIndex(),
		LogBytes: c.log.bytesTo(c.log.lastIndex()),
	}
	for _, m := range c.known.GetMembers() {
		healthy := c.leader != nil && m.Voter && c.caughtUp(m.Id, c.leader.oldCommit)
		member := MemberStatus{ID: m.Id, Name: m.Name, Address: m.Address, Voter: m.Voter, Healthy: healthy, Silent: true}
		if m.Name == c.cfg.Name {
			member.Silent, member.Behind = false, c.recovery.pending || c.recovery.floor != nil
			member.Empty = c.applied == nil
		}
		for _, p := range c.callers { // by name, since an emptied member has no id
			if p.name == m.Name && !p.foreign {
				member.Silent, member.Behind = false, member.Behind || p.behind
				member.Empty = member.Empty || p.empty
			}
		}
		s.Members = append(s.Members, member)
	}
	return s
}

// Leader returns the address of a leader that takes proposals, if one is known,
// and its term if it is this member.
func (c *Core) Leader() (address string, term uint64) {
	switch {
	case c.leader != nil:
		return c.cfg.Address, c.leader.term
	case c.lead == 0 || c.lead == c.id():
		return "", 0
	}
	return c.addressOf(c.lead), 0
}
