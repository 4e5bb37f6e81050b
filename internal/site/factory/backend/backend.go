// Package backend starts, lists and stops pilots on the systems that lend machines:
// this machine, Slurm, HTCondor, Kubernetes, EC2, or whatever an admin's commands drive.
package backend

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"
)

// State is how far a pilot has got. A state that a back end does not know is
// Pending: counting it as nothing is how factories come to submit without end.
// A pilot that was suspended, or whose host is silent, has started and may hold results, so it is Running.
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
	Waits    string // why it is pending, or has started and does no work, if the back end says
	Stuck    string // that, if waiting will not change it
	MayStart bool   // all the same, since that reason is not always lasting
	// Allocation is its batch, if those start and end together. Stopping one of them stops them all.
	Allocation string
	Missed     bool // that was sized for a hole which has passed
}

// ErrThrottled means that the back end works, but takes no more calls just now. The call did nothing.
var ErrThrottled = errors.New("calls are being throttled")

// ErrRefused means that the back end has answered that it starts nothing.
var ErrRefused = errors.New("refused")

// A Batcher starts many pilots in one call.
type Batcher interface {
	// StartBatch asks for up to n pilots, and names those that it has started. After an error they may still appear.
	// They are the batch's Members, unless the back end chooses how their names end.
	StartBatch(ctx context.Context, batch string, n int) (started []string, err error)
}

// A Sweeper keeps something of a pilot that has ended.
type Sweeper interface {
	// Sweep takes the last list, and removes what is left of other pilots, but for their Logs.
	Sweep(ctx context.Context, listed []Pilot) error
}

// Members names the first n of a batch's pilots.
func Members(batch string, n int) (names []string) {
	for i := range n {
		names = append(names, batch+batchMark+strconv.Itoa(i))
	}
	return names
}

// IsMember reports whether Members could have given a name.
func IsMember(name string) bool {
	_, number, _ := strings.Cut(name, batchMark)
	_, err := strconv.Atoi(number)
	return err == nil
}

// Batch is the name under which a pilot was asked for.
func Batch(name string) string {
	batch, _, _ := strings.Cut(name, batchMark)
	return batch
}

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
