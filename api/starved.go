package api

import "strings"

const (
	// StarvedReason is in the reason of an attempt that gave up its slot because an input did not come.
	StarvedReason = "it gave up its slot, to wait in the queue for its input"
	// NoSoftwareReason is in that of one that did so because its sent files, software or image did not.
	NoSoftwareReason = "it gave up its slot, since its region's caches got none of this from the stores"
)

// Starved reports whether the attempt ended for want of an input.
func (a *Attempt) Starved() bool { return a.stoppedFor(StarvedReason) }

// GotNoSoftware reports whether it ended for want of its sent files, software or image.
func (a *Attempt) GotNoSoftware() bool { return a.stoppedFor(NoSoftwareReason) }

func (a *Attempt) stoppedFor(reason string) bool {
	return a.GetOutcome() == Outcome_OUTCOME_STOPPED && strings.Contains(a.GetReason(), reason)
}
