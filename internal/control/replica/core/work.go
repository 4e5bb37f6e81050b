package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Output is the I/O that a driver must do. At most one Write and one Apply are
// outstanding; they may run at the same time, and what arrives meanwhile goes
// into the next.
type Output struct {
	Send  []Outgoing
	Write *Write // then call Wrote
	Apply *Apply // then call Applied
}

// A Write changes the log, and must be synced.
type Write struct {
	// Yields says that the member has given its history up. The driver first keeps a copy of the disk as it is.
	Yields bool

	// Install, if set, describes the staged snapshot. It replaces the machines'
	// state and empties the log first. No Apply is outstanding meanwhile.
	Install *Applied

	Compact *Position   // if set, entries up to here are deleted
	Entries []*pb.Entry // consecutive
	OldLast uint64      // entries after Entries and up to here are deleted
	Ballot  *Ballot

	// Sole says that no other member has a copy, so that nobody else would notice if the entries went missing.
	Sole bool
}

// An Apply is a run of committed entries for the machines.
type Apply struct {
	After   *Applied
	Entries []*pb.Entry
}

// An Outcome holds the machines' results for one entry's commands.
type Outcome struct {
	Term, Serial uint64
	Results      []any
}

// work is the disk work that Raft has asked for and that has not finished.
type work struct {
	last       *Position // of the log, once writes are done
	lastChange uint64

	writes       []*pb.Message // the first `writing` of them are in flight
	writing      int
	write        *Write
	writeSince   uint64
	slow, slowAt uint64 // the longest recent write, in ticks, and when that was last revised
	reading      uint64 // ticks for which the oldest read of the disk has been under way
	ballotDirty  bool
	yields       bool // for the next Write
	compact      *Position
	snapshot     *Applied // accepted and not yet installed

	applies  []*pb.Message // the first `applying` of them are in flight
	applying int
}

func (w *work) dropResponses() {
	for _, m := range slices.Concat(w.writes, w.applies) {
		m.Responses = nil
	}
}

// Flush returns the I/O that the events since the last Flush call for.
func (c *Core) Flush() Output {
	for {
		c.drain()
		if c.leader != nil {
			c.reconfigure()
			c.proposeQueued()
			c.startReads()
			c.drain()
		}
		c.startApply()
		if !c.startWrite() {
			break
		}
	}
	out := c.out
	c.out = Output{}
	return out
}

// drain collects what Raft wants done.
func (c *Core) drain() {
	if w := &c.work; c.reopen && w.write == nil && len(w.writes)+len(w.applies) == 0 {
		c.open()
	}
	for c.node != nil && c.node.HasReady() {
		rd := c.node.Ready()
		if hs := rd.HardState; !raft.IsEmptyHardState(hs) {
			changed := hs.GetTerm() != c.ballot.Term || hs.GetVote() != c.ballot.Vote
			c.work.ballotDirty = c.work.ballotDirty || changed
			c.ballot = &Ballot{Name: c.cfg.Name, Id: c.id(), Term: hs.GetTerm(), Vote: hs.GetVote(), Commit: hs.GetCommit()}
		}
		if rd.SoftState != nil {
			if c.role != raft.StateLeader && rd.RaftState == raft.StateLeader {
				c.elected, c.unheardFor = c.ticks, 0
			}
			if c.role != raft.StateCandidate && rd.RaftState == raft.StateCandidate {
				c.campaignLater() // the pre-vote may have taken most of the countdown
			}
			c.role, c.lead = rd.RaftState, rd.Lead
		}
		if c.lead != raft.None {
			c.ledTerm = c.ballot.Term
		}
		if c.leader != nil && (c.role != raft.StateLeader || c.leader.term != c.ballot.Term) {
			c.resign()
			c.campaignSoon()
		}
		c.confirmReads(rd.ReadStates)
		c.route(rd.Messages)
		c.noteSettled()
	}
}

func (c *Core) route(messages []*pb.Message) {
	var held []*pb.Message
	for _, m := range messages {
		switch {
		case m.GetTo() == raft.LocalAppendThread:
			c.queueWrite(m)
		case m.GetTo() == raft.LocalApplyThread:
			c.work.applies = append(c.work.applies, m)
		case c.needsOurDisk(m):
			held = append(held, m)
		default:
			c.sendRaft(m)
		}
	}
	if len(held) > 0 {
		c.work.writes = append(c.work.writes, &pb.Message{Responses: held})
	}
}

// needsOurDisk picks the messages that recovery needs to follow our own write,
// though Raft does not. A candidate must be able to report a term in which it got
// votes, and a learner must not hold a fresher log than any voter.
func (c *Core) needsOurDisk(m *pb.Message) bool {
	return m.GetType() == pb.MsgVote || m.GetType() == pb.MsgApp && !c.known.isVoter(m.GetTo())
}

func (c *Core) queueWrite(m *pb.Message) {
	w := &c.work
	w.writes = append(w.writes, m)
	if meta := m.GetSnapshot().GetMetadata(); meta != nil {
		w.last, w.lastChange = &Position{Term: meta.GetTerm(), Index: meta.GetIndex()}, 0
	}
	for _, e := range m.Entries {
		if e.GetType() == pb.EntryConfChange {
			w.lastChange = e.GetIndex()
		}
	}
	if n := len(m.Entries); n > 0 {
		w.last = &Position{Term: m.Entries[n-1].GetTerm(), Index: m.Entries[n-1].GetIndex()}
	}
}

// startWrite merges the waiting writes into one. It returns true if they needed
// no disk and are already done, so that Raft may have more to say.
func (c *Core) startWrite() bool {
	w := &c.work
	if w.write != nil || len(w.writes) == 0 {
		return false
	}
	next := &Write{Ballot: c.ballot, Compact: w.compact, OldLast: c.log.lastIndex(), Sole: c.applied.GetMembership().voters() == 1}
	if w.writes[0].Snapshot != nil {
		if len(w.applies) > 0 {
			return false
		}
		next = &Write{Ballot: c.ballot, Install: w.snapshot}
	}
	for i, m := range w.writes {
		if i > 0 && m.Snapshot != nil {
			// The commit index describes a log that this write does not produce.
			next.Ballot = proto.CloneOf(c.ballot)
			next.Ballot.Commit = 0
			break
		}
		if len(m.Entries) > 0 {
			from := m.Entries[0].GetIndex()
			for n := len(next.Entries); n > 0 && next.Entries[n-1].GetIndex() >= from; n-- {
				next.Entries = next.Entries[:n-1]
			}
			next.Entries = append(next.Entries, m.Entries...)
		}
		w.writing++
	}
	next.Ballot = proto.CloneOf(next.Ballot)
	next.Ballot.Lost = c.lost
	w.write, w.writeSince = next, c.ticks
	// A new commit index alone can wait for the next write.
	if !w.ballotDirty && next.Install == nil && next.Compact == nil && len(next.Entries) == 0 {
		c.finishWrite()
		return true
	}
	next.Yields, w.yields = w.yields, false
	w.ballotDirty, w.compact = false, nil
	c.out.Write = next
	return false
}

// Wrote reports that the outstanding Write is on disk.
func (c *Core) Wrote() {
	c.noteWrite()
	c.finishWrite()
}

func (c *Core) finishWrite() {
	w := &c.work
	if state := w.write.Install; state != nil {
		c.log.Reset(state.Position)
		c.applied, w.snapshot = state, nil
		c.noteSettled()
		c.learn(state.Membership)
	}
	for _, e := range w.write.Entries {
		c.log.Append(e)
	}
	done := w.writes[:w.writing]
	w.writes, w.writing, w.write = slices.Clone(w.writes[w.writing:]), 0, nil
	c.respond(done)
}

func (c *Core) respond(done []*pb.Message) {
	for _, m := range done {
		for _, r := range m.Responses {
			switch {
			case r.GetType() == pb.MsgAppResp && !r.GetReject() && c.abstains(r.GetIndex()):
			case r.GetTo() == c.id():
				c.step(r)
			default:
				c.sendRaft(r)
			}
		}
	}
}

func (c *Core) startApply() {
	w := &c.work
	if w.applying > 0 || len(w.applies) == 0 {
		return
	}
	c.out.Apply = &Apply{After: c.applied}
	for _, m := range w.applies {
		c.out.Apply.Entries = append(c.out.Apply.Entries, m.Entries...)
	}
	w.applying = len(w.applies)
}

// Applied reports that the outstanding Apply is in the database.
func (c *Core) Applied(state *Applied, outcomes []Outcome) {
	c.drain()
	w := &c.work
	done := w.applies[:w.applying]
	w.applies, w.applying = slices.Clone(w.applies[w.applying:]), 0
	c.applied = state
	c.noteSettled()
	for _, m := range done {
		for _, e := range m.Entries {
			// Raft already has the configuration of a snapshot that it accepted.
			if e.GetType() == pb.EntryConfChange && c.node != nil && w.snapshot == nil {
				change := &pb.ConfChange{}
				if err := proto.Unmarshal(e.Data, change); err != nil {
					c.err = err
					return
				}
				c.node.ApplyConfChange(change)
				c.askReadsAgain()
			}
		}
	}
	c.learn(state.Membership)
	c.respond(done)
	if c.leader == nil && c.role == raft.StateLeader && state.Position.Term == c.ballot.Term {
		c.beginLeading()
	}
	if c.leader != nil {
		c.answer(outcomes)
	}
	c.compact()
}

// compact keeps between one and two KeepLog of applied entries. For a member or a store that is catching up, a leader keeps
// up to sixteen, and the size of a state on top. A link on which the log grows by more during a state's transfer could never keep up.
func (c *Core) compact() {
	keep, size := c.cfg.KeepLog, c.log.bytesTo(c.applied.Position.Index)
	if size < 2*keep || c.work.snapshot != nil {
		return
	}
	index := c.log.indexAt(size - keep)
	if c.leader != nil {
		var readers []uint64
		var stateSize uint64
		if c.cfg.Readers != nil {
			readers, stateSize = c.cfg.Readers()
		}
		for _, m := range c.applied.Membership.Members {
			if p := c.progress(m.Id); c.active(m.Id) {
				readers = append(readers, max(p.Match, p.PendingSnapshot))
			}
		}
		for _, has := range readers {
			if has >= c.log.baseIndex && has < index && size-c.log.bytesTo(has) < 15*keep+stateSize {
				index = has
			}
		}
	}
	if c.log.bytesTo(index) < keep/2 {
		return
	}
	c.work.compact = &Position{Term: c.log.at(index).term, Index: index}
	c.log.compact(index)
}
