package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A leader that hears no majority for an election timeout cannot tell why. If it can send but not receive, its
// heartbeats keep the others from electing another. If the whole network has stalled, nobody could do better, and
// stepping down would add an election to the stall.
//
// Its followers can tell, by whether they had a gap too. So it says on each message that it is deaf, and those
// that have heard it all along replace it at once. After a second timeout it steps down, to free its callers.
const (
	unheardTicks = ElectionTicks     // for which it says so
	gapTicks     = ElectionTicks / 2 // between a leader's messages that count as a gap
	excuseTicks  = 2 * ElectionTicks // after a gap, for which it is not believed
)

// tickUnheard is Tick for a leader that hears no majority. Raft's own check of that must not run.
func (c *Core) tickUnheard() {
	c.unheardFor++
	if c.unheardFor > unheardTicks {
		c.cfg.Logger.Warn("most matchmakers have been silent for two election timeouts; stepping down", "term", c.ballot.Term)
		c.restart(c.id(), c.ballot.Term, c.ballot.Vote)
	} else if c.ticks%heartbeatTicks == 0 {
		c.beat()
	}
}

func (c *Core) deaf() bool { return c.role == raft.StateLeader && c.unheardFor > 0 && !c.hearsQuorum() }

func (c *Core) beat() {
	c.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}) // Raft takes it only from a local sender
}

// noteLeader takes note of a message of the leader's, and reports whether it is still to be followed.
func (c *Core) noteLeader(deaf bool) bool {
	if c.ticks-c.led > gapTicks {
		c.gapEnded = c.ticks
	}
	c.led = c.ticks
	if !deaf || c.ticks-c.gapEnded < excuseTicks {
		return true
	}
	if c.lead != raft.None {
		c.cfg.Logger.Warn("the leader can send, but does not hear most matchmakers", "term", c.ballot.Term)
		c.forgetLeader()
	}
	return false
}

// A grant is a pre-vote that has been granted to this member, and is to be counted at a later tick.
type grant struct {
	*pb.Message
	due uint64
}

// receiveGrant holds a pre-vote for a moment if the leader was given up for its silence.
// The grant may be the first sign that a stall has ended, with the leader's messages just behind it.
func (c *Core) receiveGrant(m *pb.Message) {
	g := grant{m, c.ticks}
	if c.silence >= ElectionTicks {
		g.due += heartbeatTicks
	}
	c.grants = append(c.grants, g)
	c.countGrants()
}

func (c *Core) countGrants() {
	for ; len(c.grants) > 0 && c.grants[0].due <= c.ticks; c.grants = c.grants[1:] {
		if !c.yielding.now {
			c.step(c.grants[0].Message)
		}
	}
}
