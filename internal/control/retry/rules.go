// Package retry judges attempts that end unfinished: who is charged, where the job may go next, and how often that may happen.
// It is a function of a job's attempts alone, so the leader, a later leader and the simulator all judge alike.
package retry

import "example.org/tess/api"

// A cost is what an ending takes from its job.
type cost uint8

const (
	aLoss  cost = iota // one of the many interruptions that a job may have between two saves
	aTry               // one of Tries
	theJob             // it fails at once
)

// Blame is how an ending counts against its pilot. One attempt seldom shows whether a fault is the machine's or the job's.
type Blame uint8

// Each of these includes those before it.
const (
	Blameless   Blame = iota
	IfDisproved       // if the same steps then succeed elsewhere
	IfShared          // if another user's job has just met a fault there too
	AtOnce
)

// A shun is how the job's later attempts treat the place.
type shun uint8

const (
	anywhere shun = iota
	outgrown      // any other is better, but it now asks for more, and may come back
	missed        // it keeps away for a while, since what it could not reach from there may be back soon
	failed        // it keeps away while there is any other
)

type rule struct {
	outcome api.Outcome
	job     cost
	pilot   Blame
	place   shun
	times   int // how often it is let pass, where that is less than any loss is
}

var rules = [...]rule{ //nolint:gochecknoglobals // a constant table
	api.Cause_CAUSE_PROGRAM:           {api.Outcome_OUTCOME_FAILED, aTry, IfDisproved, failed, 0},
	api.Cause_CAUSE_OUT_OF_MEMORY:     {api.Outcome_OUTCOME_OUT_OF_MEMORY, aTry, Blameless, outgrown, 0},
	api.Cause_CAUSE_OUT_OF_TIME:       {api.Outcome_OUTCOME_OUT_OF_TIME, aTry, Blameless, outgrown, 0},
	api.Cause_CAUSE_OUT_OF_DISK:       {api.Outcome_OUTCOME_OUT_OF_DISK, aTry, Blameless, outgrown, 0},
	api.Cause_CAUSE_INPUT_UNAVAILABLE: {api.Outcome_OUTCOME_INPUT_UNAVAILABLE, theJob, Blameless, anywhere, 0},

	api.Cause_CAUSE_MACHINE: {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, AtOnce, failed, 0},
	api.Cause_CAUSE_GRID:    {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, IfShared, failed, 0},
	// After so many faults with no save between, it has followed the job from host to host, and costs a try.
	api.Cause_CAUSE_UNEXPLAINED: {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, IfShared, failed, 5},
	// By then the scheduler prefers another site, and the next attempt takes what it cannot reach for lost.
	api.Cause_CAUSE_OUT_OF_REACH: {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, IfShared, missed, 3},
	// Then the job stays with its output, far from the losses at which it would fail.
	api.Cause_CAUSE_NO_STORES: {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, AtOnce, failed, 10},
	// Each move has a step confirmed or done, so there is an end to them.
	api.Cause_CAUSE_PASSED_ON: {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, IfDisproved, failed, 0},
	// Then the job waits for the other machine. It goes back at no risk, so that a passing failure need not wait for a full region.
	api.Cause_CAUSE_REPEATED: {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, IfDisproved, failed, 2},
	// Its whole site is shunned. After so many, or back on a pilot that has barred it, no site will have it, and that costs a try.
	api.Cause_CAUSE_BARRED: {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, Blameless, failed, 20},
	// That is for each step.
	api.Cause_CAUSE_SPARED: {api.Outcome_OUTCOME_SYSTEM_FAULT, aLoss, IfDisproved, failed, 1},

	// These two count together. So many last for 17 days at the default lease, and then the job keeps its slot.
	api.Cause_CAUSE_STARVED:     {api.Outcome_OUTCOME_STOPPED, aLoss, Blameless, anywhere, 32},
	api.Cause_CAUSE_NO_SOFTWARE: {api.Outcome_OUTCOME_STOPPED, aLoss, Blameless, missed, 32},
	// If it comes back to a machine that may be reclaimed, it stays.
	api.Cause_CAUSE_SAVE_TOO_LARGE: {api.Outcome_OUTCOME_STOPPED, aLoss, Blameless, anywhere, 1},
	api.Cause_CAUSE_STOPPED:        {api.Outcome_OUTCOME_STOPPED, aLoss, Blameless, anywhere, 0},
	api.Cause_CAUSE_OUTRUN:         {api.Outcome_OUTCOME_STOPPED, aLoss, Blameless, anywhere, 0},
	api.Cause_CAUSE_RECLAIMED:      {api.Outcome_OUTCOME_RECLAIMED, aLoss, Blameless, anywhere, 0},
	api.Cause_CAUSE_LOST:           {api.Outcome_OUTCOME_LOST, aLoss, Blameless, anywhere, 0},
}

// plain is the cause of an ending of which only the outcome is known.
var plain = map[api.Outcome]api.Cause{ //nolint:gochecknoglobals // a constant table
	api.Outcome_OUTCOME_FAILED:            api.Cause_CAUSE_PROGRAM,
	api.Outcome_OUTCOME_OUT_OF_MEMORY:     api.Cause_CAUSE_OUT_OF_MEMORY,
	api.Outcome_OUTCOME_OUT_OF_TIME:       api.Cause_CAUSE_OUT_OF_TIME,
	api.Outcome_OUTCOME_OUT_OF_DISK:       api.Cause_CAUSE_OUT_OF_DISK,
	api.Outcome_OUTCOME_INPUT_UNAVAILABLE: api.Cause_CAUSE_INPUT_UNAVAILABLE,
	api.Outcome_OUTCOME_SYSTEM_FAULT:      api.Cause_CAUSE_GRID,
	api.Outcome_OUTCOME_STOPPED:           api.Cause_CAUSE_STOPPED,
	api.Outcome_OUTCOME_RECLAIMED:         api.Cause_CAUSE_RECLAIMED,
	api.Outcome_OUTCOME_LOST:              api.Cause_CAUSE_LOST,
}

// An Ending is a report, or an attempt as it is logged.
type Ending interface {
	GetOutcome() api.Outcome
	GetCause() api.Cause
	GetReason() string
	GetUsage() *api.Usage
}

// CauseOf returns why an attempt ended unfinished, or no cause if it has finished or still runs.
// A cause that this build does not know, or that does not go with the outcome, gives way to the outcome.
func CauseOf(e Ending) api.Cause {
	switch c := e.GetCause(); {
	case c == api.Cause_CAUSE_UNSPECIFIED:
		return causeBefore07(e)
	case c > 0 && int(c) < len(rules) && rules[c].outcome == e.GetOutcome():
		return c
	}
	return plain[e.GetOutcome()]
}

func ruleOf(e Ending) rule { return rules[CauseOf(e)] }

// Outcome returns the outcome that goes with a cause.
func Outcome(c api.Cause) api.Outcome { return rules[c].outcome }

// CostsTry reports whether an outcome is the program's fault. All the causes of one outcome cost the job the same.
func CostsTry(o api.Outcome) bool { return rules[plain[o]].job == aTry }

// BlameOf says how an ending counts against its pilot.
func BlameOf(e Ending) Blame {
	if passedOn(e) {
		return IfDisproved
	}
	return ruleOf(e).pilot
}

// passedOn reports whether steps failed on a last try, and wait for another machine to confirm that, whatever then ended the attempt.
func passedOn(e Ending) bool { return e.GetUsage().GetFailedEnd() > 0 }
