// Package core makes every decision of one member of the replicated log. It has
// no clock, socket, goroutine or random source of its own: a driver feeds it
// events, calls Flush, and does the I/O that Flush asks for. The same code thus
// runs in a matchmaker and in a seeded simulation.
//
// On top of etcd's Raft it adds batching, membership by name, and the recovery that
// makes it safe for a member to return with an old or empty disk (recovery.go),
// to have a disk from before the others joined (history.go), or to run twice (moves.go).
// A majority does without the silent members on the stores' word (testimony.go).
package core

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// ElectionTicks is how many calls of Tick make an election timeout.
	ElectionTicks  = 20
	heartbeatTicks = 2
)

// Errors given to callers' callbacks, and the reason for stopping. Package
// replica says what each means to a caller.
var (
	ErrNotLeader      = errors.New("this matchmaker is not the leader")
	ErrUnknownOutcome = errors.New("the leader changed before the request was confirmed")
	ErrBusy           = errors.New("too many requests are waiting for the log")
	ErrRemoved        = errors.New("this matchmaker was removed from the group; empty its directory to add it again")
)

// Config is what a member knows apart from its disk.
type Config struct {
	Name    string
	Address string
	Seeds   func() []string // addresses of other members, from outside the log
	KeepLog uint64          // bytes of applied log kept for followers that lag
	Rand    *rand.Rand
	Logger  *slog.Logger

	// Readers returns how far those have got who follow the log from outside Raft, and the bytes of a state. It may be nil.
	Readers func() (indexes []uint64, stateSize uint64)
	// MayJoin reports whether the grid has a matchmaker of that name at that address.
	MayJoin func(name, address string) bool
	// MayGrow reports whether a small group may give a vote to a learner of the membership at an index. Nil means that it may.
	MayGrow func(index uint64) bool

	// SkipRecovery makes the member trust its disk. It loses acknowledged commands,
	// and exists so that the simulation can show that it would notice.
	SkipRecovery bool
}

// Saved is what a disk held at start.
type Saved struct {
	Ballot  *Ballot
	Applied *Applied // nil on an empty disk
	Log     *Log

	Outdated bool // a run from this disk ended with ErrOutdated
}

// A Core is one member. It is not safe for concurrent use.
type Core struct {
	cfg         Config
	incarnation uint64
	ticks       uint64
	clock       int64
	err         error

	// node is nil until recovery ends, and while it is rebuilt.
	node   *raft.RawNode
	reopen bool // build node as soon as no disk work is outstanding
	role   raft.StateType
	lead   uint64

	group   uint64
	ballot  *Ballot     // the newest handed to the disk; replaced, never changed
	applied *Applied    // likewise never changed
	known   *Membership // the newest committed one seen here or reported by a peer
	settled *Position   // the last entry that is known to be committed
	log     *Log
	peers   map[uint64]*peer
	callers map[string]caller // of the last election timeout, by address
	claims  map[uint64]string // addresses that override the logged ones, by id

	lost     []uint64 // ids declared lost and not heard since; replaced, never changed
	outdated bool     // until the disk is discarded
	wasLarge bool     // this run has taken part in a group of three or more

	silence    int    // ticks since the leader was heard
	led        uint64 // the tick at which its last Raft message came
	gapEnded   uint64 // the tick at which they last began to come steadily
	unheardFor int    // ticks for which it has led without hearing a majority
	countdown  int    // ticks until this member campaigns
	elected    uint64 // the tick at which it last won; the first of its votes may be old by then
	ledTerm    uint64 // the last term known to have had a leader

	grants   []grant // oldest first
	yielding yielding
	hearing  hearing
	recovery recovery
	work     work
	leader   *leadership // nil unless this member leads and has applied its term's first entry
	out      Output
}

// New returns a member that starts by asking the others what it may have forgotten.
func New(cfg Config, saved Saved) *Core {
	c := &Core{
		cfg: cfg, incarnation: cfg.Rand.Uint64(),
		group: saved.Applied.GetMembership().GetGroup(), ballot: saved.Ballot,
		applied: saved.Applied, known: saved.Applied.GetMembership(),
		log: saved.Log, peers: map[uint64]*peer{}, yielding: yielding{to: map[uint64]bool{}},
		callers: map[string]caller{}, claims: map[uint64]string{}, lost: saved.Ballot.GetLost(), outdated: saved.Outdated,
	}
	c.work.last, c.work.lastChange = c.log.last(), c.log.lastChange
	c.hearing.asked = map[uint64]bool{}
	c.noteSettled()
	c.startRecovery()
	return c
}

// SetClock tells the member the time of day, which it uses only to stamp commands.
func (c *Core) SetClock(now time.Time) { c.clock = now.UnixNano() }

// Err is non-nil once the member must stop.
func (c *Core) Err() error { return c.err }

// Tick advances timeouts by one step.
func (c *Core) Tick() {
	c.drain()
	c.ticks++
	c.silence++
	c.tickRecovery()
	switch {
	case c.node == nil:
	case c.role == raft.StateLeader && !c.hearsQuorum() && c.ticks-c.elected >= ElectionTicks:
		c.silence = 0
		c.tickUnheard()
	case c.role == raft.StateLeader:
		c.silence, c.unheardFor = 0, 0
		c.node.Tick()
		c.tickLeader()
	default:
		// Followers keep their own election timer, because Raft's draws on a
		// random source that cannot be seeded.
		if c.silence >= ElectionTicks {
			if c.lead != raft.None {
				c.cfg.Logger.Warn("the leader has been silent for an election timeout", "term", c.ballot.Term)
			}
			_ = c.node.ForgetLeader() // cannot fail on a follower
		}
		c.countGrants()
		c.countdown--
		if c.countdown <= -c.electionSlack() && c.work.write == nil {
			c.campaign()
		}
	}
}

// TickBusy is Tick for when messages may have arrived that the driver has been too busy to deliver. A leader then
// cannot tell that the others are silent, so it only lets them hear it. A follower that is wrong about a silence is ignored.
func (c *Core) TickBusy() {
	c.drain()
	if c.node == nil || c.role != raft.StateLeader {
		c.Tick()
		return
	}
	c.beat()
}

// NoteLeaderAlive reports that the leader has just answered some other call. Its heartbeats are then late only because
// it is busy, which an election would make worse. That is believed for three timeouts after the last of them.
func (c *Core) NoteLeaderAlive() {
	if c.role == raft.StateFollower && c.lead != raft.None && c.ticks-c.led < 3*ElectionTicks {
		c.silence = 0
		c.campaignLater()
	}
}

func (c *Core) campaign() {
	c.countdown = ElectionTicks/4 + c.cfg.Rand.IntN(ElectionTicks)
	if c.behind() || !c.applied.GetMembership().isVoter(c.id()) {
		return
	}
	if !c.lagging() || c.silence > 2*ElectionTicks || c.alone() {
		c.yielding.now = false
		_ = c.node.Campaign() // a refusal is retried when the countdown ends
	}
}

// lagging reports whether this member would be slow to begin leading, which needs
// every earlier entry applied. It lets the others try first.
func (c *Core) lagging() bool {
	applied := c.applied.GetPosition().GetIndex()
	commit := min(c.ballot.GetCommit(), c.log.lastIndex())
	return commit > applied && c.log.bytesTo(commit)-c.log.bytesTo(applied) > 8*maxBatch
}

func (c *Core) campaignSoon() { c.countdown = 1 + c.cfg.Rand.IntN(ElectionTicks/4) }

func (c *Core) campaignLater() { c.countdown = ElectionTicks + c.cfg.Rand.IntN(ElectionTicks/2) }

// Unreachable reports that a connection to address broke or was refused.
func (c *Core) Unreachable(address string) {
	c.seedSettled(address)
	c.drain()
	if c.node == nil {
		return
	}
	for _, m := range c.applied.GetMembership().GetMembers() {
		switch {
		case m.Id == c.id() || c.addressOf(m.Id) != address:
		case c.role == raft.StateLeader:
			c.node.ReportUnreachable(m.Id)
		case m.Id == c.lead:
			// A killed leader is noticed without waiting out the timeout. If it
			// is alive after all, the members that still hear it ignore us.
			c.cfg.Logger.Warn("the connection to the leader broke", "term", c.ballot.Term)
			c.forgetLeader()
		}
	}
}

func (c *Core) forgetLeader() {
	_ = c.node.ForgetLeader() // cannot fail
	c.campaignSoon()
}

func (c *Core) id() uint64 { return c.ballot.GetId() }

// restart replaces the Raft node with one that has the given identity, term and vote.
func (c *Core) restart(id, term, vote uint64) {
	c.node, c.reopen = nil, true
	c.role, c.lead = raft.StateFollower, raft.None
	c.resign()
	c.work.dropResponses()
	c.ballot = &Ballot{Name: c.cfg.Name, Id: id, Term: term, Vote: vote, Commit: c.ballot.GetCommit()}
}

func (c *Core) open() {
	commit := max(c.ballot.Commit, c.applied.GetPosition().GetIndex())
	// A member may hold its own promotion without knowing that it committed.
	// If it has the freshest log too, nobody else could be elected to tell it.
	if since := c.known.GetSince(); c.log.Holds(since) {
		commit = max(commit, since.GetIndex())
	}
	c.ballot = &Ballot{
		Name: c.cfg.Name, Id: c.id(), Vote: c.ballot.Vote,
		Term: max(c.ballot.Term, c.log.last().Term), Commit: min(commit, c.log.last().Index),
	}
	c.work.ballotDirty = true
	c.reopen = false
	c.node, c.err = raft.NewRawNode(&raft.Config{
		ID: c.id(), ElectionTick: ElectionTicks, HeartbeatTick: heartbeatTicks,
		Storage: storage{c.log, c}, Applied: c.applied.GetPosition().GetIndex(),
		AsyncStorageWrites: true, MaxCommittedSizePerReady: 16 * maxBatch,
		MaxSizePerMsg: maxBatch, MaxInflightMsgs: 512, MaxInflightBytes: 32 * maxBatch,
		CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		Logger: raftLogger(c.cfg.Logger),
	})
	c.campaignSoon()
	if c.applied.GetMembership().voters() == 1 {
		c.campaign()
	}
}

// step gives Raft a message. Raft refuses only answers from members it does
// not know, which is the same as losing them.
func (c *Core) step(m *pb.Message) { _ = c.node.Step(m) }
