package job

import (
	"context"
	"io"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// shown is one attempt's inputs, in one of the forms in which a program can get them. Inputs are numbered as in the binding.
// Only Begin's listener is called from other goroutines.
type shown interface {
	// Disk is how many bytes of the job's disk are set aside for them.
	Disk() int64
	// Await returns when a program in box can read a step's inputs. Steps only go forward.
	Await(ctx context.Context, box *sandbox.Sandbox, step int) error
	// Name is what the program gets for the i-th input, once that has been awaited.
	Name(i int) string
	// Close ends them. If the program stays up, linger is set, and may be given what must wait until it has stopped reading.
	Close(linger func(end func()))

	copiesOf
	readsOf
}

// copiesOf is what speaks against a run whose inputs lie on this machine's disk.
type copiesOf interface {
	// Check fails if a file that is in the sandbox has changed.
	Check() error
	// Unread returns the files whose bytes Check leaves unread, since the next step has them too.
	Unread() items
}

// readsOf is what speaks against a run whose reads the pilot answers.
type readsOf interface {
	// Begin lets the program read, unless it is doing so. Until untold is called, failed hears of each read that the grid cannot serve.
	Begin(failed func(error)) (untold func())
	// End follows the end of the program.
	End()
	// Failure returns the error of the first read that did not get its bytes.
	Failure() error
	// Scouting reports whether a run that is spoilt should go on all the same.
	Scouting() bool
	// StopAt says from when the program is stopped, which its reads' timers do not know.
	// It reports whether the program has now been stopped for long enough to time a read out.
	StopAt(t time.Time) (long bool)
	// Settle waits until it is known whether the program gave up on a read, which Failure then tells.
	Settle(ctx context.Context)
	// Doubts is Settle for a program that goes on. cleared reports whether its reads so far are known to be sound.
	Doubts() (cleared func() (bool, error))
}

// inputsConfig is what inputs need of their attempt and its machine.
type inputsConfig struct {
	binding *api.Binding
	plan    plan
	span    *span
	next    int // the first step to be run
	meter   *meter
	// wait runs a wait for data.
	wait func(context.Context, func(context.Context) error) error

	streams *stream.Server
	store   *store
	// private is set if a program could write to its copies, which no other may then have.
	private bool
}

// openInputs gives the inputs the form that the task asks for, and starts fetching what the next step reads. It needs no sandbox.
func openInputs(ctx context.Context, cfg inputsConfig) (shown, error) {
	all := cfg.binding.GetInputs()
	for _, input := range all { // a program reads nothing of an empty file, so no read would check it
		if input.GetFile().UncheckedEmpty() {
			if err := cfg.meter.fetch(ctx, io.Discard, input, 0, 0); err != nil {
				return nil, err
			}
		}
	}
	switch {
	case len(all) == 0:
		return none{}, nil
	case cfg.binding.GetProgram().GetStream():
		return openStreamed(cfg)
	}
	return openStaged(ctx, cfg), nil
}

// none is the inputs of a job that has none. The other forms embed it for what does not concern them.
type none struct{}

func (none) Disk() int64                                        { return 0 }
func (none) Await(context.Context, *sandbox.Sandbox, int) error { return nil }
func (none) Name(int) string                                    { return "" }
func (none) Close(func(func()))                                 {}
func (none) Check() error                                       { return nil }
func (none) Unread() items                                      { return nil }
func (none) Begin(func(error)) func()                           { return func() {} }
func (none) End()                                               {}
func (none) Failure() error                                     { return nil }
func (none) Scouting() bool                                     { return false }
func (none) StopAt(time.Time) bool                              { return false }
func (none) Settle(context.Context)                             {}
func (none) Doubts() func() (bool, error)                       { return func() (bool, error) { return true, nil } }
