package retry

import (
	"fmt"
	"strings"

	"example.org/tess/api"
)

// The queue calls this file as it applies the log, so what it does with an outcome never changes.

const (
	// Tries is how many times a job's program may fail.
	Tries = 3
	// A job fails after losing this many pilots in a row, or this many attempts, without saving any progress.
	maxLostPilots = 50
	maxLosses     = 500
)

// Counts is what a job, or a piece of one, has been charged.
type Counts struct {
	Tries      uint32
	Losses     uint32 // since it last made progress
	LostPilots uint32 // of those, the ones on another pilot than the attempt before

	MemoryRaises, TimeRaises, DiskRaises uint32 // each doubles the request
}

// Charge counts an attempt that has ended unfinished, and says why the job must fail, if it must.
func (c *Counts) Charge(a *api.Attempt, progressed, newPilot bool) (fails string) {
	switch cost := rules[plain[a.GetOutcome()]].job; {
	case cost == theJob:
		return Describe(a)
	case cost == aTry:
		if c.Tries++; c.Tries >= Tries {
			return fmt.Sprintf("%s (after %d tries)", Describe(a), c.Tries)
		}
		c.raise(a.GetOutcome())
	case !progressed:
		c.Losses++
		if newPilot {
			c.LostPilots++
		}
		if c.LostPilots >= maxLostPilots || c.Losses >= maxLosses {
			return fmt.Sprintf("was interrupted %d times in a row without saving progress; the last time: %s", c.Losses, Describe(a))
		}
	}
	return ""
}

func (c *Counts) raise(o api.Outcome) {
	switch o {
	case api.Outcome_OUTCOME_OUT_OF_MEMORY:
		c.MemoryRaises++
	case api.Outcome_OUTCOME_OUT_OF_TIME:
		c.TimeRaises++
	case api.Outcome_OUTCOME_OUT_OF_DISK:
		c.DiskRaises++
	default:
	}
}

// Describe says how an attempt ended, in a user's words.
func Describe(a *api.Attempt) string {
	switch {
	case a.GetReason() != "":
		return a.GetReason()
	case a.GetOutcome() == api.Outcome_OUTCOME_FAILED && a.GetExitCode() != 0:
		return fmt.Sprintf("exit code %d", a.GetExitCode())
	}
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(a.GetOutcome().String(), "OUTCOME_")), "_", " ")
}
