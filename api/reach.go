package api

import "strings"

// OutOfReachReason is in the reason of an attempt that left its job to another pilot, rather than take its save or its parts for lost.
const OutOfReachReason = "its pilot cannot reach servers that are up and may have the job's progress"

// OutOfReach reports whether the attempt ended that way.
func (a *Attempt) OutOfReach() bool {
	return a.GetOutcome() == Outcome_OUTCOME_SYSTEM_FAULT && strings.Contains(a.GetReason(), OutOfReachReason)
}
