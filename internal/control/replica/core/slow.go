package core

import "slices"

// A vote is synced before it is sent, so with disks that are slower than the election timeout every election
// would be called off before it could end. Members therefore tell each other how long their writes take.

// forgetSlowTicks is the half-life of the memory of a slow write, while the disk has been quicker since.
const forgetSlowTicks = 10 * ElectionTicks

// noteWrite records how long the write that has just ended took.
func (c *Core) noteWrite() {
	w := &c.work
	if w.write.Install != nil { // an installation's length says nothing of a sync's
		return
	}
	took := c.ticks - w.writeSince
	if age := (c.ticks - w.slowAt) / forgetSlowTicks; age > 0 || took > w.slow {
		w.slow, w.slowAt = max(took, w.slow>>age), c.ticks
	}
}

// diskTicks is how long this member's next write may take.
func (c *Core) diskTicks() uint64 {
	w := &c.work
	if w.write != nil {
		return max(w.slow, w.reading, c.ticks-w.writeSince)
	}
	return max(w.slow, w.reading)
}

// NoteReading says for how many ticks the oldest unfinished read of the disk has been under way.
func (c *Core) NoteReading(ticks uint64) { c.work.reading = ticks }

// ReadsHang reports whether that is long enough for a leader to hand over.
func (c *Core) ReadsHang() bool { return c.work.reading > 2*ElectionTicks }

// electionSlack is how many ticks to give an election that is under way, beyond the usual timeout.
// It follows the fastest quorum, so one hung disk delays nothing.
func (c *Core) electionSlack() int {
	if c.ballot.GetTerm() == c.ledTerm {
		return 0
	}
	times := []uint64{c.diskTicks()}
	for _, m := range c.applied.GetMembership().GetMembers() {
		if p := c.peers[m.Id]; m.Voter && m.Id != c.id() && p != nil && c.ticks-p.contacted < 2*ElectionTicks {
			times = append(times, p.diskTicks)
		}
	}
	slices.Sort(times)
	return 3 * int(times[min(c.applied.GetMembership().voters()/2, len(times)-1)])
}

// handOverIfStalled hands over to a member whose disk has got further and is much quicker.
// Heartbeats need no disk, so a leader whose disk hangs would lead for ever.
func (c *Core) handOverIfStalled() {
	stalled, atLeast := c.ticks-c.work.writeSince, c.log.lastIndex()+1
	if c.ReadsHang() {
		stalled, atLeast = c.work.reading, c.ballot.Commit
	} else if c.work.write == nil || stalled <= 2*ElectionTicks {
		return
	}
	var slow []string
	for _, m := range c.applied.Membership.Members {
		if p := c.peers[m.Id]; p != nil && 3*p.diskTicks > stalled {
			slow = append(slow, m.Name)
		}
	}
	if c.handOver(atLeast, slow...) && stalled%ElectionTicks == 1 {
		c.cfg.Logger.Warn("a read or write has taken over two election timeouts; handing over", "term", c.ballot.Term)
	}
}
