package queue

import (
	"cmp"
	"slices"
)

// What each release since the first has added to the log. A member stops at a command that it does not know, and ignores
// such a field. Members are upgraded one at a time, so a leader holds the new ones back until all know them.
const (
	Abandoning = 1 + iota // Command.abandon, and the catalogue's commands of that release
	KeepUntold            // Batch.keep_untold
	Pieces                // Command.piece_batch and archive_visits, and the registry's Credentials
	Chains                // Command.start and register, the other fields numbered from 40, and the catalogue's Command.forget and Seal.version_floor
	Packs                 // Command.add_pack, add_software and remove_software, and the other fields numbered from 50
	Trimming              // Command.trim_tombstones
	OldUsage              // Command.archive_usage
	Safeguards            // all that past05 names, and what the catalogue and the registry have gained since release 0.5
	Nights                // all that past06 names, and what the catalogue and the registry have gained since release 0.6
)

// Needed is the last addition that a member must know to open the records at all.
func (q *Queue) Needed() uint32 {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch q.counters.GetVersion() {
	case formatPast06:
		return Nights
	case formatPast05:
		return Safeguards
	case formatPast04:
		return OldUsage
	}
	return 0
}

// NeedsChains reports whether a member that lacks Chains would run the task wrongly.
func (i *Info) NeedsChains() bool {
	return len(i.GetAwaits()) > 0 || i.GetMaySkip()+i.GetRerunsCancelled() > 0 || i.GetSpec().GetHardTime()
}

// past04 reports whether release 0.4 would misread what c leaves. Holding c back is not enough: a snapshot or a backup
// takes such a member past the command at which it would have stopped.
func (c *Command) past04() bool {
	switch c.GetKind().(type) {
	case *Command_Batch, *Command_Control, *Command_Reserve, *Command_Keep, *Command_Abandon, *Command_Unblock,
		*Command_Sweep, *Command_Restored, *Command_RemoveDataset:
		return false
	case *Command_Submit:
		return c.GetSubmit().GetInfo().NeedsChains()
	}
	return true
}

// past05 reports whether release 0.5 would misread c or what it leaves. That release stops at such a command.
func (c *Command) past05() bool {
	return c.hasStay() || slices.ContainsFunc(cmp.Or(c.GetBatch(), c.GetPieceBatch()).GetOps(), (*Op).GetRegained) ||
		c.GetRefusal() != nil || c.GetControl().GetSettlesRules() || c.GetStart().GetNewBundle() ||
		c.GetControl().GetLasting() || c.GetControl().GetLeavesMark() || c.GetSweep().GetTimesHolds() || c.GetSubmit().GetSeal().GetKeepsJobHolds() ||
		len(c.GetSubmit().GetInfo().GetIntent()) > 0 || c.GetSubmit().GetInfo().GetStrictPlan() ||
		len(c.GetSubmit().GetInfo().GetHiddenFrom()) > 0
}

// past06 reports whether release 0.6 would misread c or what it leaves. That release stops at such a command.
func (c *Command) past06() bool {
	return false
}

// format is the oldest format of the records that can hold what c leaves.
func (c *Command) format() uint32 {
	switch {
	case c.past06():
		return formatPast06
	case c.past05():
		return formatPast05
	case c.past04():
		return formatPast04
	}
	return version
}
