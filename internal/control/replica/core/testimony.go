package core

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Recovery asks every member, because an entry may be only on a silent one and on disks that have been put back.
// When a majority runs and has no leader, the stores answer for the silent ones instead.
//
// Nobody is told of an entry until two stores have it, and stores are sent only committed entries. So a testimony names the
// furthest entry that the stores know to be committed. If the majority's disks are sound, one of them has it. If none has, they wait.
// Otherwise the member recovers as usual, with that entry as its floor.
//
// The invariant is that a leader has every entry that anybody was told of. It is weaker than Raft's: old disks may have
// forgotten a vote, or an entry that was committed and had yet to reach the stores. Three rules make that harmless.
//
//   - The member moves to a term far above all that can have been used, which begins a new era. A forgotten vote is then
//     for a term that is over, and a term and an index still name one entry only.
//   - The first leader of an era claims the stores before it tells anything (see package logtail). If an earlier leader has
//     got one more entry to them meanwhile, they refuse it. No promise therefore rests on the clock that numbers the eras.
//   - Each message says how far its sender's log is committed. A leader that lacks such an entry of an earlier era counts
//     nothing from that member, and has it copy the state anew. It keeps a copy of its disk, and its id, since the leader may need it for a quorum.

const (
	eraBits = 20
	// testimonyTicks leaves the others the time to elect a leader, and a member that is starting the time to answer.
	testimonyTicks = 3 * ElectionTicks / 2
)

// Era is 0 until some member has recovered on the stores' word.
func Era(term uint64) uint64 { return term >> eraBits }

// nextEra goes by the clock, so that it is also past an era that only the silent members know of.
func (c *Core) nextEra(term uint64) uint64 {
	era := max(Era(term)+1, uint64(max(c.clock/int64(time.Second), 0)))
	return era<<eraBits | c.cfg.Rand.Uint64N(1<<(eraBits-1))
}

// A hearing is what a member does for those that need the stores' word. One with an empty disk cannot ask the stores itself.
type hearing struct {
	asked     map[uint64]bool // the lives that have asked since the last Question
	answered  []uint64        // those that had asked before the stores were, so that the testimony covers their earlier lives
	testimony *Testimony
	refusal   error
}

// answers reports whether a member has lately sent this one a report.
func (c *Core) answers(m *Member) bool {
	at, ok := c.recovery.reportedAt[m.Name]
	return m.Name == c.cfg.Name || ok && c.ticks < at+ElectionTicks
}

// needsTestimony reports whether a majority runs, has no leader, and waits for members that are silent.
// A member that has moved needs them all the same, since they would go on listening to its old address.
func (c *Core) needsTestimony() bool {
	running, silent := 0, false
	for _, m := range c.known.GetMembers() {
		if !c.answers(m) {
			silent = silent || !c.excused(m)
		} else if m.Voter {
			running++
		}
	}
	return silent && 2*running > c.known.voters() && c.behind() && !c.moved() && c.ticks > c.recovery.led+testimonyTicks
}

// testified reports whether recovery does without the members that do not answer.
func (c *Core) testified() bool { return c.recovery.testimony != nil && c.needsTestimony() }

// Question returns the members' lives that need the stores' word. If there are any, the driver asks the stores, and passes both to Testify.
func (c *Core) Question() (lives []uint64) {
	if c.needsTestimony() {
		c.hearing.asked[c.incarnation] = true
	}
	defer clear(c.hearing.asked)
	return slices.Sorted(maps.Keys(c.hearing.asked))
}

// Unapplied returns the commands on disk past the applied state, and the last entry there.
func (c *Core) Unapplied() (commands []*Command, last *Position, err error) {
	for next := max(c.applied.GetPosition().GetIndex(), c.log.baseIndex) + 1; next <= c.log.lastIndex(); {
		entries, err := c.log.Entries(next, c.log.lastIndex()+1, maxBatch)
		if err != nil {
			return nil, nil, err
		}
		for _, e := range entries {
			if batch := new(Batch); e.GetType() == pb.EntryNormal {
				if err := proto.Unmarshal(e.Data, batch); err != nil {
					return nil, nil, err
				}
				commands = append(commands, batch.Commands...)
			}
		}
		next += uint64(len(entries))
	}
	return commands, c.log.last(), nil
}

// NoteRefusal takes the reason for which the stores gave no testimony when they were last asked, or nil. It is only shown.
func (c *Core) NoteRefusal(why error) { c.hearing.refusal = why }

// Testify takes the word of stores that must know of every confirmed entry (see package logtail).
func (c *Core) Testify(lives []uint64, t *Testimony) {
	c.hearing.answered, c.hearing.testimony = lives, t
	c.takeTestimony(c.testimonyFor(c.incarnation))
}

func (c *Core) testimonyFor(life uint64) *Testimony {
	if !slices.Contains(c.hearing.answered, life) {
		return nil
	}
	return c.hearing.testimony
}

func (c *Core) takeTestimony(t *Testimony) {
	if t != nil {
		c.recovery.testimony = t.With(c.recovery.testimony)
	}
}

// With returns a testimony that says all that either does.
func (t *Testimony) With(other *Testimony) *Testimony {
	return &Testimony{Term: max(t.GetTerm(), other.GetTerm()), Committed: fresher(t.GetCommitted(), other.GetCommitted())}
}

func fresher(p, q *Position) *Position {
	if p.before(q) {
		return q
	}
	return p
}

// noteSettled notes the last entry that this member will never give up. The log on disk may have others there while writes are under way.
func (c *Core) noteSettled() {
	c.settled = c.applied.GetPosition()
	if index := c.ballot.GetCommit(); index > c.settled.GetIndex() && c.log.Holds(c.work.last) {
		if term, err := c.log.Term(index); err == nil {
			c.settled = &Position{Term: term, Index: index}
		}
	}
}

// noteDiverged reports whether this member leads, and lacks what a message's sender has committed.
// A sender whose entry has been compacted here gets a snapshot anyway.
func (c *Core) noteDiverged(env *Envelope) bool {
	at := env.Settled
	if c.role != raft.StateLeader || Era(at.GetTerm()) >= Era(c.ballot.Term) || at.GetIndex() < c.log.baseIndex || c.log.Holds(at) {
		return false
	}
	c.send(Outgoing{Address: env.Address}, &Envelope_Diverged{&Diverged{Settled: at, Term: c.ballot.Term}})
	return true
}

// receiveDiverged makes this member the oldest of disks. What is on its disk stays until the leader's snapshot replaces it.
// The leader says it again if this member is busy.
func (c *Core) receiveDiverged(d *Diverged) {
	w := &c.work
	if c.drain(); c.recovery.pending || d.Term < c.ballot.Term || !proto.Equal(d.Settled, c.settled) || len(w.writes)+len(w.applies) > 0 {
		return
	}
	c.cfg.Logger.Warn("the other matchmakers have gone on without entries that this one holds, and that nobody was told of; copying their state")
	c.restart(c.id(), c.ballot.Term, c.ballot.Vote)
	c.ballot.Commit, c.recovery.floor = 0, fresher(&Position{Term: d.Term}, c.recovery.floor)
	c.discard()
}

// forsaken reports whether a membership that this member has not applied is of an era that it has left.
func (c *Core) forsaken(m *Membership) bool {
	return m.GetSince().GetIndex() > c.applied.GetMembership().GetSince().GetIndex() && Era(m.Since.Term) < Era(c.applied.GetPosition().GetTerm())
}
