// Package backend starts, lists and stops pilots on the systems that lend machines:
// this machine, Slurm, EC2, or whatever an admin's commands drive.
package backend

import (
	"context"
	"errors"
	"strconv"
	"time"
)

// State is how far a pilot has got. A state that a back end does not know is
// Pending: counting it as nothing is how factories come to submit without end.
type State string

// The states of a pilot that has not ended.
const (
	Pending State = "pending"
	Running State = "running"
)

// Pilot is one of a factory's pilots as its back end sees it.
type Pilot struct {
	Name     string
	ID       string // the back end's own
	State    State
	Stuck    string // why it is pending, if waiting will not change that
	MayStart bool   // all the same, since that reason is not always lasting
}

// ErrThrottled means that the back end works, but takes no more calls just now. The call did nothing.
var ErrThrottled = errors.New("calls are being throttled")

// ErrRefused means that the back end has answered that it starts nothing.
var ErrRefused = errors.New("refused")

// A Batcher starts many pilots in one call.
type Batcher interface {
	// StartBatch asks for the pilots that Member names for 0 to n-1, and returns how many of the first it has started.
	// After an error they may still appear.
	StartBatch(ctx context.Context, batch string, n int) (started int, err error)
}

// Member names one of a batch's pilots.
func Member(batch string, i int) string { return batch + batchMark + strconv.Itoa(i) }

const batchMark = "."

// Backend keeps no state in memory, so a new one finds the pilots of the last. It is safe for concurrent use.
type Backend interface {
	// Start asks for a pilot. After an error it may still appear.
	Start(ctx context.Context, name string) error
	// List returns every pilot of this factory that has not ended, or else an error.
	List(ctx context.Context) ([]Pilot, error)
	// Stop gives a listed pilot notice, or withdraws it. One that has just ended is no error.
	Stop(ctx context.Context, p Pilot) error
	// Lag is how long List may omit a pilot after Start has returned.
	Lag() time.Duration
	// Describe says what Start would do.
	Describe(name string) string
}
