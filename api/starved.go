package api

import "strings"

// StarvedReason is in the reason of an attempt that gave up its slot because an input did not come.
const StarvedReason = "it gave up its slot, to wait in the queue for its input"

// Starved reports whether the attempt ended that way.
func (a *Attempt) Starved() bool {
	return a.GetOutcome() == Outcome_OUTCOME_STOPPED && strings.Contains(a.GetReason(), StarvedReason)
}
