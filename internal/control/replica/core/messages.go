package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// Outgoing is a message for a peer. Any may be lost, repeated or reordered.
type Outgoing struct {
	Address  string
	Envelope *Envelope

	// Bulk marks entries, which should not delay other messages.
	Bulk bool

	// SnapshotFor, if not 0, asks the driver to send the machines' state with
	// the envelope, and then to call SnapshotSent with this id.
	SnapshotFor uint64
}

// A peer is what was last heard from an id.
type peer struct {
	address   string
	clock     int64
	behind    bool
	lagging   bool
	diskTicks uint64
	contacted uint64 // tick of the last message of any kind
	padAt     uint64 // tick from which the next heartbeat or reply to it is padded
	active    uint64 // tick until which its last Raft message counts as recent
}

// Receive handles a peer's message.
func (c *Core) Receive(env *Envelope) {
	if env.Address == c.cfg.Address { // its own, sent to another name of its host
		return
	}
	if c.group != 0 && env.Group != 0 && env.Group != c.group {
		c.receiveForeign(env)
		return
	}
	delete(c.recovery.atWork, env.Address)
	if c.noteDiverged(env) && env.GetRaft() != nil {
		return
	}
	if c.learn(env.GetProbe().GetMembership()); c.err != nil {
		return
	}
	p := c.hear(env)
	// The group may have changed without this disk, or the sender may have moved.
	stranger := p == nil || env.Group != 0 && c.known.byID(env.From) == nil && c.indispensable()
	if stranger && env.GetReport() == nil && !c.recovery.pending && c.ticks != c.recovery.probed {
		c.probe()
	}
	switch body := env.Body.(type) {
	case *Envelope_Probe:
		c.answerProbe(env)
		c.noteJoin(env)
		c.noteRestart(env)
	case *Envelope_Report:
		c.receiveReport(env)
	case *Envelope_Diverged:
		c.receiveDiverged(body.Diverged)
	case *Envelope_Raft:
		if stranger || c.outdated {
			return
		}
		if m := c.addressedToUs(env, body.Raft); m != nil && c.admit(m) {
			if m.GetType() != pb.MsgPreVote { // whose sender does not hear the leader
				p.active = c.ticks + ElectionTicks
			}
			c.stepPeer(m, env.Deaf)
			if m.GetType() == pb.MsgHeartbeat && env.From == c.lead && env.Seated {
				c.setLost(env.Lost)
			}
		}
	}
}

// hear returns nil if env does not come from its id's address.
func (c *Core) hear(env *Envelope) *peer {
	seated := c.seated(env)
	c.noteCaller(env, false)
	c.noteReturn(env.Name)
	if !seated {
		return nil
	}
	p := c.peers[env.From]
	if p == nil {
		p = &peer{}
		c.peers[env.From] = p
	}
	p.address, p.clock, p.contacted = env.Address, env.Clock, c.ticks
	p.behind, p.lagging, p.diskTicks = env.Behind, env.Lagging, env.DiskTicks
	return p
}

// addressedToUs decodes a Raft message, or returns nil if our node must not get it.
func (c *Core) addressedToUs(env *Envelope, data []byte) *pb.Message {
	m := &pb.Message{}
	if proto.Unmarshal(data, m) != nil || m.GetFrom() != env.From || m.GetTerm() == 0 || env.Group == 0 {
		return nil
	}
	if m.GetTo() == c.recovery.spare && c.err == nil {
		c.drain()
		c.takeSpare(env.Group)
		c.silence = 0
	}
	if c.reopen {
		c.drain()
	}
	if c.node == nil || m.GetTo() != c.id() {
		return nil
	}
	return m
}

// noteRestart gives up a leader whose address has a new process, which is recovering. The old
// one's last messages may have come after its connections broke, and made it seem alive again.
func (c *Core) noteRestart(probe *Envelope) {
	c.drain()
	if probe.Behind && c.role == raft.StateFollower && c.lead != raft.None && probe.Address == c.addressOf(c.lead) {
		c.cfg.Logger.Warn("the leader has started again", "term", c.ballot.Term)
		c.forgetLeader()
	}
}

func (c *Core) stepPeer(m *pb.Message, deaf bool) {
	leads := (m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat) && m.GetTerm() >= c.node.BasicStatus().GetTerm()
	if m.GetType() == pb.MsgPreVote && m.GetFrom() == c.lead && m.GetTerm() > c.ballot.Term {
		c.forgetLeader() // it has stepped down
	}
	switch {
	case m.GetType() == pb.MsgPreVote:
		c.yield(m)
	case m.GetType() == pb.MsgPreVoteResp && !m.GetReject():
		c.receiveGrant(m)
		return
	case leads && !c.noteLeader(deaf):
		return
	}
	c.step(m)
	if leads {
		c.silence, c.grants = 0, nil
		c.yielding.reset(m.GetFrom())
		c.campaignLater()
	}
}

// ReceiveSnapshot offers state that the driver has staged. If it returns true,
// a later Write installs that state; otherwise the driver discards it.
func (c *Core) ReceiveSnapshot(env *Envelope, state *Applied) bool {
	if c.work.snapshot != nil || c.alone() || env.Group != state.GetMembership().GetGroup() || c.group != 0 && env.Group != c.group {
		return false
	}
	if c.outdated || c.hear(env) == nil {
		return false
	}
	m := c.addressedToUs(env, env.GetRaft())
	// The state was read after Raft asked for it, perhaps under a later leader.
	if m.GetType() != pb.MsgSnap || state.Position == nil || state.Position.Term > m.GetTerm() {
		return false
	}
	m.Snapshot = state.snapshot()
	c.step(m)
	c.drain()
	for _, w := range c.work.writes {
		if w.Snapshot != nil {
			c.work.snapshot = state
		}
	}
	return c.work.snapshot != nil
}

// SnapshotSent reports the end of a transfer that an Outgoing asked for.
func (c *Core) SnapshotSent(id uint64, ok bool) {
	if c.node == nil {
		return
	}
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	c.node.ReportSnapshot(id, status)
}

func (c *Core) addressOf(id uint64) string {
	seat := c.seatOf(id)
	if p := c.peers[id]; p != nil && seat == "" {
		return p.address
	}
	return seat
}

func (c *Core) send(o Outgoing, body isEnvelope_Body) {
	o.Envelope = &Envelope{
		Group: c.group, From: c.id(), Name: c.cfg.Name, Address: c.cfg.Address,
		Clock: c.clock, Behind: c.behind(), Lagging: c.lagging(), DiskTicks: c.diskTicks(), Deaf: c.deaf(), Seated: true, Lost: c.lost,
		Settled: c.settled, Body: body,
	}
	c.out.Send = append(c.out.Send, o)
}

func (c *Core) sendRaft(m *pb.Message) {
	o := Outgoing{Address: c.addressOf(m.GetTo()), Bulk: m.GetType() == pb.MsgApp}
	if o.Address == "" {
		return
	}
	switch m.GetType() {
	case pb.MsgSnap:
		o.SnapshotFor = m.GetTo()
	case pb.MsgVoteResp:
		if !m.GetReject() {
			c.campaignLater()
		}
	case pb.MsgHeartbeat:
		// Raft leaves these two fields of a heartbeat unused. See checkHeartbeat.
		match := c.progress(m.GetTo()).Match
		term, _ := c.log.Term(match)
		if match > c.log.lastIndex() {
			term = m.GetTerm() // only our own entries reach a follower before our disk
		}
		m.Index, m.LogTerm = new(match), new(term)
	}
	c.send(o, &Envelope_Raft{mustMarshal(m)})
	if p := c.peers[m.GetTo()]; p != nil && c.ticks >= p.padAt && (m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgHeartbeatResp) {
		p.padAt, c.out.Send[len(c.out.Send)-1].Envelope.Padding = c.ticks+ElectionTicks/2, make([]byte, padding)
	}
}

// padding is more than the largest packet. A link that passes only small ones would let a leader keep office
// and commit nothing. With a large message among them, the heartbeats behind it on their connection stop too.
const padding = 10 << 10

func (c *Core) progress(id uint64) (found tracker.Progress) {
	c.node.WithProgress(func(of uint64, _ raft.ProgressType, p tracker.Progress) {
		if of == id {
			found = p
		}
	})
	return found
}

func mustMarshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err) // only invalid UTF-8 could fail, and names and addresses are checked or were decoded
	}
	return data
}
