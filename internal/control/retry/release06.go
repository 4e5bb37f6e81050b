package retry

import (
	"strings"

	"example.org/tess/api"
)

// Before release 0.7 these sentences were the only record of a cause, so they are a stored format. Logs of that time have them.
const (
	starved06    = "it gave up its slot, to wait in the queue for its input"
	noSoftware06 = "it gave up its slot, since its region's caches got none of this from the stores"
	outOfReach06 = "its pilot cannot reach servers that are up and may have the job's progress"
	noStores06   = "cannot reach any store"
	spared06     = "; it did not on another machine, so it keeps its last try"
	tooLarge06   = "the checkpoint is too large for the region's caches and for the stores"
)

func causeBefore07(e Ending) api.Cause {
	c, reason := plain[e.GetOutcome()], e.GetReason()
	report, _ := e.(*api.Report)
	switch fault, stop := c == api.Cause_CAUSE_GRID, c == api.Cause_CAUSE_STOPPED; {
	case fault && report.GetFault() == api.Fault_FAULT_MACHINE:
		return api.Cause_CAUSE_MACHINE
	case fault && report.GetFault() == api.Fault_FAULT_UNEXPLAINED:
		return api.Cause_CAUSE_UNEXPLAINED
	case fault && strings.Contains(reason, outOfReach06):
		return api.Cause_CAUSE_OUT_OF_REACH
	case fault && strings.HasSuffix(reason, noStores06):
		return api.Cause_CAUSE_NO_STORES
	case fault && passedOn(e) && strings.HasSuffix(reason, spared06):
		return api.Cause_CAUSE_SPARED
	case fault && passedOn(e):
		return api.Cause_CAUSE_PASSED_ON
	case stop && strings.Contains(reason, starved06):
		return api.Cause_CAUSE_STARVED
	case stop && strings.Contains(reason, noSoftware06):
		return api.Cause_CAUSE_NO_SOFTWARE
	}
	return c
}

// SaveTooLarge reports whether an attempt goes on unsaved because no server would ever take a save of its size.
func SaveTooLarge(u *api.Usage) bool {
	return u.GetSaveTooLarge() || strings.Contains(u.GetUnsaved(), tooLarge06)
}
