package core

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft is safe only if members never forget a vote or an acknowledgement. A
// disk restored from an old image has forgotten both, and looks like any other.
// So no start trusts its disk: the member takes no part in Raft until one of two
// things has happened.
//
// Either every other member has reported its term and last entry. Whoever holds
// a forgotten vote or acknowledgement is among them, so the member takes the
// highest term, with its vote spent, and the freshest log as its floor. Until its
// own log reaches the floor it does not campaign, and votes only for candidates
// that have. A majority's reports would not do: a candidate outside that majority
// could still complete its election with the forgotten vote.
//
// Or the others, being a quorum without it, replace it with a learner under a new
// id. To Raft the old id is then a member that crashed for good. Empty disks
// always go this way; others do when some member is not answering. If too few
// are left for that, the stores answer for the silent ones (testimony.go).
type recovery struct {
	pending bool
	floor   *Position // nil once the log has reached it
	spare   uint64    // an id never used, under which to ask to join

	// Reports are gathered in rounds. A round counts only if nobody has restarted
	// since the round before; otherwise a leader could commit with a forgotten
	// acknowledgement after its followers reported, then report from a new run.
	round        uint64
	reports      map[string]report // of this round, by name
	incarnations map[string]uint64 // of the last complete round
	lost         map[string]bool   // names that an operator told this run not to wait for

	reportedAt map[string]uint64 // by name, the tick of its last report
	testimony  *Testimony
	outrun     bool // the stores know of an entry that no member which answers has

	seeds     map[string]bool // addresses that have neither answered nor refused
	foreigner string          // a member of another group that answered
	rival     rival
	atWork    map[string]bool // the addresses of rivals that had a leader, and are not known to have stopped
	twin      rival           // another process with this member's name
	movedTo   string          // where the member has gone from this disk and address
	stayedAt  uint64          // the last tick at which it had not
	reached   bool            // a probe has been answered, so the others can reach this address

	led    uint64 // the last tick at which a report told of a leader that is free to change the membership
	probed uint64 // the tick of the last probe
}

type report struct {
	*Report
	id      uint64
	address string
	lost    []uint64
}

func (c *Core) startRecovery() {
	c.recovery = recovery{pending: true, lost: map[string]bool{}, reportedAt: map[string]uint64{}, seeds: map[string]bool{}, atWork: map[string]bool{}}
	c.recovery.spare = c.newID()
	for _, address := range c.cfg.Seeds() {
		if address != c.cfg.Address {
			c.recovery.seeds[address] = true
		}
	}
	if c.moved() && c.alone() {
		c.recovery.seeds[c.known.byName(c.cfg.Name).Address] = true
	}
	c.newRound()
	if c.cfg.SkipRecovery && c.isMember() {
		c.recovery.pending = false
		c.restart(c.id(), c.ballot.Term, c.ballot.Vote)
		return
	}
	c.probe()
	c.judge()
}

// newID avoids 0 and the highest values, which Raft reserves.
func (c *Core) newID() uint64 { return 1 + c.cfg.Rand.Uint64N(1<<62) }

func (c *Core) newRound() {
	c.recovery.round, c.recovery.reports = c.cfg.Rand.Uint64(), map[string]report{}
}

func (c *Core) isMember() bool { return c.applied != nil && c.known.byID(c.id()) != nil }

// behind reports whether this member's log may lack something it once acknowledged.
func (c *Core) behind() bool {
	if c.recovery.floor != nil && !c.work.last.before(c.recovery.floor) {
		c.recovery.floor = nil
	}
	return c.recovery.pending || c.recovery.floor != nil
}

func (c *Core) tickRecovery() {
	maps.DeleteFunc(c.callers, func(_ string, p caller) bool { return c.ticks-p.contacted >= ElectionTicks })
	if c.recovery.movedTo == "" {
		c.recovery.stayedAt = c.ticks
	}
	c.noteSize()
	if c.ticks == ElectionTicks {
		clear(c.recovery.seeds)
	}
	if c.ticks == ElectionTicks || c.alone() {
		c.judge()
	}
	// A member that hears no leader may have been replaced, and must find out.
	if c.behind() || c.silence > ElectionTicks && c.ticks%heartbeatTicks == 0 {
		c.probe()
	} else if c.leader != nil && c.ticks%(ElectionTicks/2) == 0 {
		c.probeStrangers()
	}
}

func (c *Core) probe() {
	g := &c.recovery
	g.probed = c.ticks
	p := &Probe{Round: g.round, Membership: c.known}
	if c.needsTestimony() {
		p.Asks = c.incarnation
	}
	switch {
	case c.outdated || !g.reached:
	case c.leftBehind():
		if c.ticks > g.stayedAt+returnTicks {
			p.Join = g.spare
		}
	default:
		if !c.isMember() || g.pending && (c.ticks > ElectionTicks || c.moved()) {
			p.Join = g.spare
		}
		p.Claim = g.pending && c.ticks > g.led+claimTicks && c.barred() == ""
	}
	addresses := slices.AppendSeq(slices.Clone(c.cfg.Seeds()), maps.Keys(g.atWork))
	for _, m := range c.known.GetMembers() {
		addresses = append(addresses, m.Address, c.seatOf(m.Id))
	}
	for _, r := range g.reports {
		addresses = append(addresses, r.Elsewhere...)
	}
	for address, heard := range c.callers {
		if !heard.foreign || c.alone() {
			addresses = append(addresses, address)
		}
	}
	if c.ticks < g.twin.until {
		addresses = []string{g.twin.address} // so that the others hear only that one
	}
	c.sendProbe(p, addresses)
}

func (c *Core) sendProbe(p *Probe, addresses []string) {
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if address != c.cfg.Address {
			c.send(Outgoing{Address: address}, &Envelope_Probe{p})
		}
	}
}

func (c *Core) answerProbe(env *Envelope) {
	if c.leftBehind() || c.ticks < c.recovery.twin.until {
		return // the report would be taken for that of the other copy
	}
	asks := env.GetProbe().Asks
	if asks != 0 && c.applied != nil {
		c.hearing.asked[asks] = true
	}
	c.send(Outgoing{Address: env.Address}, &Envelope_Report{&Report{
		Round: env.GetProbe().Round, Life: c.incarnation, Term: c.ballot.GetTerm(),
		Last: c.work.last, LastChange: c.work.lastChange, Membership: c.known,
		Led: c.lead != raft.None, Seat: c.seatOf(env.From), Claims: maps.Clone(c.claims), Elsewhere: c.elsewhere(),
		Testimony: c.testimonyFor(asks),
	}})
}

func (c *Core) receiveReport(env *Envelope) {
	g, r := &c.recovery, report{env.GetReport(), env.From, env.Address, env.Lost}
	c.learn(r.Membership)
	delete(g.seeds, env.Address)
	g.reached = g.reached || r.Round == g.round
	if r.Led && r.LastChange <= r.Membership.GetSince().GetIndex() {
		g.led = c.ticks
	}
	switch {
	case env.Name == c.cfg.Name:
		c.noteTwin(env)
	case r.Round != g.round || c.ofOldCopy(env.Name, r):
	case !g.pending && c.unseats(r.Report) && (!env.Behind || c.silence > claimTicks): // one that has just started may yet learn of the claim
		c.cfg.Logger.Warn("the others listen to this matchmaker at another address", "address", r.Seat)
		c.suspend()
	default:
		g.reports[env.Name], g.reportedAt[env.Name] = r, c.ticks
		c.takeTestimony(r.Testimony)
	}
	c.judge()
}

func (c *Core) seedSettled(address string) {
	if c.recovery.seeds[address] {
		delete(c.recovery.seeds, address)
		c.judge()
	}
}

// learn takes note of a committed membership.
func (c *Core) learn(m *Membership) {
	if c.forsaken(c.known) {
		c.known = c.applied.Membership
	}
	if c.forsaken(m) || c.group != 0 && m.GetGroup() != c.group || m.GetSince().GetIndex() <= c.known.GetSince().GetIndex() {
		return
	}
	// A change at an index where this member has applied another entry is of another history, and the smaller group yields.
	if m != c.applied.GetMembership() && m.Since.Index <= c.applied.GetPosition().GetIndex() && !c.FewVoters() && !c.outdated {
		return
	}
	c.keepClaims(m)
	c.known = m
	c.noteMove()
	maps.DeleteFunc(c.recovery.reports, c.ofOldCopy)
	switch {
	case c.applied == nil:
	case slices.Contains(m.Removed, c.cfg.Name):
		c.err = ErrRemoved
	case m != c.applied.Membership:
		c.noteNewer()
	}
}

// alone reports whether, by this disk, the group has no other member. Nobody else
// can then have changed the membership.
func (c *Core) alone() bool { return len(c.applied.GetMembership().GetMembers()) == 1 }

// unheard lists the members whose reports this round still needs.
func (c *Core) unheard() (names []string) {
	testified := c.testified()
	for _, m := range c.known.GetMembers() {
		if _, ok := c.recovery.reports[m.Name]; !ok && m.Name != c.cfg.Name && !c.excused(m) && (!testified || c.answers(m)) {
			names = append(names, m.Name)
		}
	}
	return names
}

// changing reports whether a voter holds a change past the known membership. One that none holds has not been committed.
func (c *Core) changing() bool {
	since := c.known.Since.Index
	for _, r := range c.recovery.reports {
		if c.known.isVoter(r.id) && r.LastChange > since {
			return true
		}
	}
	return c.work.lastChange > since
}

// judge closes the round if it is complete, and ends recovery or lowers the floor.
func (c *Core) judge() {
	g := &c.recovery
	own := c.known.byName(c.cfg.Name)
	if !c.behind() || own == nil || len(c.unheard()) > 0 || c.err != nil || g.pending && c.barred() != "" {
		return
	}
	// A disk from before the group grew lists too few to ask, so the seeds get a
	// moment to object.
	if len(g.seeds) > 0 {
		return
	}
	term, floor, incarnations, intact, changing := c.ballot.Term, &Position{}, map[string]uint64{}, 0, c.changing()
	seated, oneGroup, testified := true, true, c.testified()
	for name, r := range g.reports {
		if c.known.byName(name) == nil {
			continue
		}
		seated = seated && !c.unseats(r.Report)
		oneGroup = oneGroup && (r.Membership == nil || r.Membership.Group == c.known.Group)
		incarnations[name] = r.Life
		term = max(term, r.Term)
		if c.known.isVoter(r.id) {
			intact++
		}
		// A learner's log commits nothing and could never win an election, unless
		// it has been promoted by a change that we cannot see yet.
		if (c.known.isVoter(r.id) || changing && r.LastChange > c.known.Since.Index) && floor.before(r.Last) {
			floor = r.Last
		}
	}
	if g.outrun = testified && fresher(floor, c.work.last).before(g.testimony.Committed); testified {
		term, floor = c.nextEra(max(term, g.testimony.Term)), fresher(floor, g.testimony.Committed)
	}
	steady := maps.Equal(incarnations, g.incarnations)
	g.incarnations = incarnations
	if steady && g.pending {
		c.adoptClaims()
	}
	c.newRound()
	recovered := func(id, vote uint64) {
		g.pending, g.floor = false, floor
		c.restart(id, term, vote)
	}
	switch {
	case !steady && len(incarnations) == 0:
		c.judge()
	case !steady:
		c.probe()
	case g.outrun:
	case g.pending && !c.isMember():
		// Half of the voters cannot elect a leader to admit us, yet every quorum
		// included one of them. So we take our name's place, as the oldest of disks.
		// One more than half cannot admit us either while one of them abstains from its removal.
		stuck := 2*intact == c.known.voters() || 2*intact == c.known.voters()+1 && changing && c.ticks > 3*ElectionTicks
		// While a change is pending, even more may need our vote.
		stuck = stuck || 2*intact > c.known.voters() && changing && c.ticks > g.led+claimTicks || testified && 2*intact < c.known.voters()
		if own.Voter && own.Address == c.cfg.Address && stuck && oneGroup {
			c.group = c.known.Group
			recovered(own.Id, own.Id)
		}
	case g.pending && !seated:
	case g.pending:
		vote := c.ballot.Vote
		if term > c.ballot.Term || vote == 0 {
			vote = c.id()
		}
		recovered(c.id(), vote)
	case floor.before(g.floor):
		// Every steady round gives a safe floor. The first may be out of reach,
		// if a leader reported entries and died before it had written them.
		g.floor = floor
	}
}

// takeSpare switches to the spare id, which a leader has admitted.
func (c *Core) takeSpare(group uint64) {
	c.cfg.Logger.Info("joining the matchmakers as a learner")
	if c.group == 0 {
		c.group, c.known = group, nil
	}
	c.restart(c.recovery.spare, c.ballot.GetTerm(), c.recovery.spare)
	c.recovery.pending, c.recovery.floor, c.recovery.spare = false, nil, c.newID()
}

// admit reports whether Raft may see m.
func (c *Core) admit(m *pb.Message) bool {
	at := &Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeatResp, pb.MsgPreVoteResp, pb.MsgVoteResp:
		return true
	case pb.MsgVote, pb.MsgPreVote:
		return !c.behind() || !at.before(c.recovery.floor)
	case pb.MsgTimeoutNow:
		return !c.behind()
	case pb.MsgHeartbeat:
		return c.checkHeartbeat(m, at)
	default:
		return false
	}
}

// checkHeartbeat compares the log with the last entry that the leader believes
// we acknowledged. Raft commits up to there unchecked, and never sends it again.
func (c *Core) checkHeartbeat(m *pb.Message, acknowledged *Position) bool {
	c.drain()
	switch {
	case m.GetTerm() < c.ballot.Term, acknowledged.Index <= c.ballot.Commit, c.log.Holds(acknowledged):
		return true
	case acknowledged.Term == 0: // the leader has compacted it
		m.Commit = new(uint64(0))
		if acknowledged.Index <= c.log.lastIndex() {
			return true
		}
	}
	// Only an election makes a leader forget, and a higher term brings one about.
	c.cfg.Logger.Warn("this disk has lost entries that it acknowledged; fetching them again", "index", acknowledged.Index)
	c.restart(c.id(), m.GetTerm()+1, 0)
	return false
}

// waiting says why this member does not vote yet.
func (c *Core) waiting() string {
	switch unheard := c.unheard(); {
	case c.recovery.pending && c.barred() != "":
		return c.barred()
	case c.recovery.pending && c.recovery.foreigner != "" && !c.alone():
		return fmt.Sprintf("%s belongs to another group, as after a restore; empty this matchmaker's directory to join it", c.recovery.foreigner)
	case !c.isMember():
		return "waiting for the leader to admit it"
	case c.recovery.pending && c.recovery.outrun:
		return "the stores know of entries that these disks lack, so it is waiting to hear from the silent matchmakers; if those are lost, restore a backup"
	case c.recovery.pending && len(unheard) > 0 && c.hearing.refusal != nil:
		return fmt.Sprintf("waiting to hear from %s, since %v", strings.Join(unheard, ", "), c.hearing.refusal)
	case c.recovery.pending && len(unheard) > 0:
		return "waiting to hear from " + strings.Join(unheard, ", ")
	case c.recovery.pending && c.moved():
		return "waiting for the others to take its new address"
	case c.behind() || !c.known.isVoter(c.id()):
		return "catching up"
	}
	return ""
}
