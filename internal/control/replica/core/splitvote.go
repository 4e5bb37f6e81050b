package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft keeps candidates apart by random timers, which works while messages are much quicker than their spread.
// Ours is short, so that a dead leader is soon replaced, and between distant or starved members votes would split.
//
// So a member that hears a pre-vote which it will grant stands back for a moment, and of two that have both
// asked, the one with the lesser log or id does. It does so once for each rival, who may be unable to hear the answers.
type yielding struct {
	to  map[uint64]bool // since a leader was last heard, that leader included
	now bool            // this member's own pre-votes are not to be counted
}

func (y *yielding) reset(leader uint64) {
	clear(y.to)
	y.to[leader], y.now = true, false
}

// yield takes note of a rival's pre-vote.
func (c *Core) yield(m *pb.Message) {
	rival, theirs := m.GetFrom(), &Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	switch {
	case c.yielding.to[rival], c.lead != raft.None, m.GetTerm() <= c.ballot.Term, theirs.before(c.work.last), c.peers[rival].lagging:
	case c.role == raft.StatePreCandidate && !c.work.last.before(theirs) && rival < c.id():
	default:
		c.yielding.to[rival], c.yielding.now = true, true
		c.countdown = max(c.countdown, ElectionTicks/2+c.cfg.Rand.IntN(ElectionTicks/4))
	}
}
