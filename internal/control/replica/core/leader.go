package core

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	maxBatch   = 1 << 20   // bytes of commands in one entry, unless a single one is larger
	maxWaiting = 256 << 20 // bytes of commands that are proposed and not applied

	// clockSlack is how far the leader's clock may be from the voters' median and still be used.
	clockSlack = int64(5 * time.Second)
)

// A Proposal is a command and its proposer.
type Proposal struct {
	Command *Command
	Term    uint64 // if not 0, the only term in which it may be logged
	Rewind  bool   // take applied time back, if it is Ahead
	Done    func(result any, err error)
}

func (p Proposal) size() int { return len(p.Command.Data) + entryOverhead }

// leadership is the state of one term as leader.
type leadership struct {
	term   uint64
	first  uint64 // the index of its first entry
	serial uint64

	queued  []Proposal // not yet in the log
	logged  []logged   // in log order
	waiting int        // bytes in both

	newReads []func(error)
	reads    []read // in the order asked

	joins    map[string]join // by name
	removals []removal

	// Until this tick it logs nothing, and tries to hand over to a member that is not shunned.
	leavingUntil uint64
	shunned      []string

	// Commit indexes at the last tick and the last two election timeouts, against
	// which followers' progress is judged.
	tickCommit, recentCommit, oldCommit uint64
}

type logged struct {
	serial    uint64
	proposals []Proposal
}

type read struct {
	serial uint64
	index  uint64 // 0 until a quorum has confirmed that we still lead
	done   []func(error)
}

func (c *Core) beginLeading() {
	commit := c.ballot.Commit
	c.leader = &leadership{
		term: c.ballot.Term, first: c.applied.Position.Index, joins: map[string]join{},
		tickCommit: commit, recentCommit: commit, oldCommit: commit,
	}
	c.cfg.Logger.Info("leading the matchmakers", "term", c.ballot.Term)
}

func (c *Core) resign() {
	l := c.leader
	if l == nil {
		return
	}
	c.leader = nil
	c.cfg.Logger.Info("no longer leading the matchmakers", "term", l.term)
	for _, batch := range l.logged {
		refuse(batch.proposals, ErrUnknownOutcome)
	}
	refuse(l.queued, ErrNotLeader)
	for _, r := range append(l.reads, read{done: l.newReads}) {
		r.finish(ErrNotLeader)
	}
	for _, r := range l.removals {
		r.done(ErrUnknownOutcome)
	}
}

// Stop fails every waiting request. The Core must not be used afterwards.
func (c *Core) Stop() { c.resign() }

func refuse(proposals []Proposal, err error) {
	for _, p := range proposals {
		p.Done(nil, err)
	}
}

func (r read) finish(err error) {
	for _, done := range r.done {
		done(err)
	}
}

func (c *Core) tickLeader() {
	l := c.leader
	if l != nil {
		l.tickCommit = c.ballot.Commit
		if c.ticks < l.leavingUntil && c.node.BasicStatus().LeadTransferee == raft.None {
			c.HandOver(l.shunned...)
		}
		if c.ticks%ElectionTicks == 0 {
			l.oldCommit, l.recentCommit = l.recentCommit, c.ballot.Commit
		}
	}
	c.handOverIfStalled()
}

// HandOver asks the most advanced voter not named in avoid to take over, and reports whether there is one.
func (c *Core) HandOver(avoid ...string) bool {
	return c.role == raft.StateLeader && c.handOver(1, avoid...)
}

// LeavingTicks is how long a leader that steps aside gives its successor to catch up.
const LeavingTicks = 15 * ElectionTicks

// StepAside is HandOver for a leader whose entries are slow to arrive. Raft gives an attempt one election timeout,
// and what it then logs would keep the successor behind for ever.
func (c *Core) StepAside(avoid ...string) bool {
	if c.leader == nil || !c.HandOver(avoid...) {
		return false
	}
	c.leader.leavingUntil, c.leader.shunned = c.ticks+LeavingTicks, avoid
	return true
}

func (c *Core) handOver(atLeast uint64, avoid ...string) bool {
	var successor uint64
	for _, m := range c.applied.Membership.Members {
		if match := c.progress(m.Id).Match; m.Id != c.id() && m.Voter && c.sound(m.Id) && !c.peers[m.Id].lagging && match >= atLeast && !slices.Contains(avoid, m.Name) {
			successor, atLeast = m.Id, match+1
		}
	}
	if successor != 0 {
		c.node.TransferLeader(successor)
	}
	return successor != 0
}

// Propose queues a command. Those accepted in one term are applied in order.
func (c *Core) Propose(p Proposal) {
	switch l := c.leader; {
	case l == nil || p.Term != 0 && p.Term != l.term:
		p.Done(nil, ErrNotLeader)
	case l.waiting > maxWaiting:
		p.Done(nil, ErrBusy)
	default:
		l.queued = append(l.queued, p)
		l.waiting += p.size()
	}
}

// proposeQueued packs the queued commands into entries. It waits while our disk
// is busy, which costs nothing, since they could not be written sooner, and makes
// batches grow with the load. It also waits out an attempt to hand over.
func (c *Core) proposeQueued() {
	l := c.leader
	for len(l.queued) > 0 && c.work.write == nil && c.ticks >= l.leavingUntil {
		batch, size := &Batch{Now: c.stamp(), Serial: l.serial + 1}, 0
		for _, p := range l.queued {
			size += p.size()
			if size > maxBatch && len(batch.Commands) > 0 {
				break
			}
			batch.Commands = append(batch.Commands, p.Command)
			batch.Rewinds = batch.Rewinds || p.Rewind && c.Ahead()
		}
		if c.node.Propose(mustMarshal(batch)) != nil {
			return
		}
		n := len(batch.Commands)
		l.serial++
		l.logged = append(l.logged, logged{l.serial, l.queued[:n:n]})
		l.queued = l.queued[n:]
	}
	if len(l.queued) == 0 {
		l.queued = nil
	}
}

// Now is the time of day. On the leader it is what an entry would get, which one wrong clock does not move.
func (c *Core) Now() time.Time {
	if c.leader == nil {
		return time.Unix(0, c.clock)
	}
	return time.Unix(0, c.stamp())
}

// Ahead reports whether this member leads, and most voters' clocks agree that applied time is over a minute ahead.
func (c *Core) Ahead() bool {
	if c.leader == nil {
		return false
	}
	stamp := c.stamp()
	agreeing := slices.DeleteFunc(c.clocks(), func(clock int64) bool { return clock > stamp+clockSlack || clock < stamp-clockSlack })
	return c.applied.Now > stamp+int64(time.Minute) && 2*len(agreeing) > c.applied.Membership.voters()
}

// clocks lists ours and those of the other voters that are active, in order.
func (c *Core) clocks() []int64 {
	clocks := append(make([]int64, 0, 8), c.clock)
	for _, m := range c.applied.Membership.Members {
		if m.Voter && m.Id != c.id() && c.active(m.Id) {
			clocks = append(clocks, c.peers[m.Id].clock)
		}
	}
	slices.Sort(clocks)
	return clocks
}

// stamp returns the time for an entry. Applied time goes back only on request, so a clock
// that jumped ahead would hold it there; the other voters' clocks overrule one.
func (c *Core) stamp() int64 {
	clocks := c.clocks()
	if median := c.median(clocks); c.clock > median+clockSlack || c.clock < median-clockSlack {
		return median
	}
	// Alone among several voters, we cannot tell whether our clock is right.
	if len(clocks) == 1 && c.applied.Membership.voters() > 1 {
		return c.applied.Now
	}
	return c.clock
}

// median returns the middle one of some clocks in order. Of two in the middle it takes the nearer to applied time, which has not jumped.
func (c *Core) median(clocks []int64) int64 {
	lower, upper := clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
	if c.applied.Now > lower+(upper-lower)/2 {
		return upper
	}
	return lower
}

// answer completes the requests that the applied state satisfies.
func (c *Core) answer(outcomes []Outcome) {
	l := c.leader
	for _, o := range outcomes {
		if o.Term != l.term || len(l.logged) == 0 || l.logged[0].serial != o.Serial {
			continue
		}
		for i, p := range l.logged[0].proposals {
			l.waiting -= p.size()
			p.Done(o.Results[i], nil)
		}
		l.logged[0] = logged{}
		l.logged = l.logged[1:]
	}
	for len(l.reads) > 0 && l.reads[0].index != 0 && l.reads[0].index <= c.applied.Position.Index {
		l.reads[0].finish(nil)
		l.reads = l.reads[1:]
	}
	l.removals = slices.DeleteFunc(l.removals, func(r removal) bool {
		gone := c.applied.Membership.byName(r.name) == nil
		if gone {
			r.done(nil)
		}
		return gone
	})
}

// Barrier calls done once the machines reflect every command acknowledged so far.
func (c *Core) Barrier(done func(error)) {
	if c.leader == nil {
		done(ErrNotLeader)
		return
	}
	c.leader.newReads = append(c.leader.newReads, done)
}

// startReads confirms leadership once for all new reads. Each confirmation is a
// round of heartbeats, so only a few are in flight.
func (c *Core) startReads() {
	l := c.leader
	const inFlight = 4
	if n := len(l.reads); len(l.newReads) == 0 || n >= inFlight && l.reads[n-inFlight].index == 0 {
		return
	}
	l.reads = append(l.reads, read{serial: c.askToConfirm(), done: l.newReads})
	l.newReads = nil
}

func (c *Core) askToConfirm() (serial uint64) {
	c.leader.serial++
	c.node.ReadIndex(binary.BigEndian.AppendUint64(nil, c.leader.serial))
	return c.leader.serial
}

// askReadsAgain follows a change of members. Raft looks at a read only when a heartbeat is answered, and one who is left alone sends none.
func (c *Core) askReadsAgain() {
	if l := c.leader; l != nil && len(l.reads) > 0 {
		c.askToConfirm()
	}
}

func (c *Core) confirmReads(states []raft.ReadState) {
	if c.leader == nil || len(states) == 0 {
		return
	}
	// A confirmation also covers the reads asked before it.
	for _, s := range states {
		serial := binary.BigEndian.Uint64(s.RequestCtx)
		for i := range c.leader.reads {
			if r := &c.leader.reads[i]; r.index == 0 && r.serial <= serial {
				r.index = s.Index
			}
		}
	}
	c.answer(nil)
}
