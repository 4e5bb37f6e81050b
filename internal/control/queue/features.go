package queue

import (
	"slices"

	"example.org/tess/api"
)

// A member stops at a command that it does not know, and ignores such a field. Members are upgraded one at a time, so a
// leader holds back what a release adds to the log until all know it. Each reports the last addition that it knows.
const (
	// Paced is all that release 0.8 knows. Only a restore asks for it, of a stored history.
	Paced = 10 + iota
	// Ruled is all that release 0.9 knows. A member that knows less stops at the first command of this build.
	Ruled
	// Mended is all that past09 names, and what the catalogue, the registry and the log's copy have gained since release 0.9.
	Mended
)

// Needed is the last addition that a member must know to open the records at all.
func (q *Queue) Needed() uint32 {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch q.counters.GetVersion() {
	case formatPast09:
		return Mended
	case formatPast08:
		return Ruled
	case formatPast07:
		return Paced
	}
	return 0
}

// past09 reports whether release 0.9 would misread c or what it leaves. That release stops at such a command.
func (c *Command) past09() bool {
	return c.GetVersion() == formatPast09 || c.rereads() ||
		c.GetSubmit().GetInfo().GetSteps() != 0 || c.GetStart().GetInfo().GetSteps() != 0 ||
		slices.ContainsFunc(c.GetBatch().GetOps(), func(op *Op) bool { return op.GetCause() == api.Cause_CAUSE_BARRED || op.GetAdopt().GetMeasured() }) ||
		c.GetJudge() != nil || c.GetSubmit().GetInfo().GetSpec().GetNeedsVerdict()
}

// past08 is the same for release 0.8. With past07 and past06, it gives the commands of old logs the formats that they had when they were first applied.
func (c *Command) past08() bool {
	return c.GetVersion() == formatPast08 || c.GetControl().GetSalvages() || c.GetSalvaged() != nil || c.GetArchiveJobs() != nil || c.GetRecall() != nil ||
		c.GetSubmit().GetInfo().GetSpec().ListsFriends() || c.GetSubmit().GetInfo().GetSpec().GetFinalExit() != 0 ||
		c.GetSubmit().GetInfo().GetSpec().GetNoJobNumber() || slices.ContainsFunc(c.GetBatch().GetOps(), func(op *Op) bool { return op.GetStay().GetLogs() != nil || op.GetBind().GetSeals() }) ||
		c.GetSubmit().GetInfo().GetSpec().GetProgram().GetSeedsPerFile() > 0 || c.GetSubmit().GetSeal().GetSeedsKey() != 0 || c.GetStart().GetSeal().GetSeedsKey() != 0 || c.GetRestored().GetSkipsSeeds()
}

func (c *Command) past07() bool {
	return slices.ContainsFunc(c.GetBatch().GetOps(), func(op *Op) bool { return op.GetUnheard() || op.GetStay().GetTells() || op.GetAdopt().GetBegun() }) ||
		slices.ContainsFunc(c.GetDelivered().GetAdvances(), func(a *Advance) bool { return a.GetRemoved() > 0 || a.GetFound() > 0 || a.GetUrl() != "" }) ||
		c.GetSubmit().GetInfo().GetCountsRanges() || c.GetSubmit().GetInfo().GetTakesRangeSeeds() ||
		c.GetControl().GetWary() || c.GetSubmit().GetInfo().GetSparse() ||
		c.GetBill() != nil || c.GetVersion() == formatPast07
}

func (c *Command) past06() bool {
	return c.GetSubmit().GetInfo().GivesMore() || c.GetStart().GetInfo().GivesMore() ||
		c.keepsOutputs() || c.GetDropCopies() != nil || c.GetAddStock() != nil || c.GetSweep().GetNamesHolds() || c.GetSubmit().GetInfo().GetWantsGpus() ||
		c.GetSubmit().GetInfo().GetSampled() ||
		c.GetSubmit().GetInfo().GetPriority() != 0 || c.GetControl().GetAction() == Control_ACTION_PRIORITISE ||
		len(c.GetSubmit().GetInfo().GetRecipe()) > 0 ||
		slices.ContainsFunc(c.GetBatch().GetOps(), func(op *Op) bool {
			return op.GetCause() != 0 || op.GetBind().Racer() || op.GetBind().GetToken() != "" || op.GetAdopt() != nil || op.GetStay().GetCpuS() != 0 || len(op.GetReport().GetStored().GetRegions()) > 0
		})
}

// keepsOutputs reports whether c is about delivery, expiry or groups' quotas.
func (c *Command) keepsOutputs() bool {
	info := c.GetSubmit().GetInfo()
	return info.GetDelivery() != nil || info.GetKeepMs() != 0 ||
		c.GetExport() != nil || c.GetDelivered() != nil || c.GetProlong() != nil || c.GetExpire() != nil || c.GetGroupQuotas() != nil
}

// format is that of c and of the records once it has been applied. Holding c back is not enough: a snapshot or a backup
// takes an older member past the command at which it would have stopped.
func (c *Command) format() uint32 {
	switch {
	case c.past09():
		return formatPast09
	case c.past08():
		return formatPast08
	case c.past07():
		return formatPast07
	case c.past06():
		return formatPast06
	}
	return formatPast05
}
