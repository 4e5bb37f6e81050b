// Package inputs gives a program its data, as files or as URLs. A new form implements Inputs, and Open picks it.
package inputs

import (
	"context"
	"io"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/meter"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// Inputs is one attempt's inputs, in one of the forms in which a program can get them. Inputs are numbered as in Binding.Data.
// Calls must not overlap, but the listener given to Begin is called at any time.
type Inputs interface {
	// Disk is how many bytes of the job's disk are set aside for them.
	Disk() int64
	// Await returns when a program in box can read a step's inputs. Steps only go forward.
	Await(ctx context.Context, box *sandbox.Sandbox, step int) error
	// Show has the program get a view for the i-th input, which has been awaited, or with nil the input itself. An input has only one view.
	// To read one of its hidden objects is a Failure.
	Show(ctx context.Context, i int, v *rootfile.View) error
	// Name is what the program gets for the i-th input, once that has been awaited.
	Name(i int) string
	// Close ends them. If the program stays up, linger is set, and may be given what must wait until it has stopped reading.
	Close(linger func(end func()))

	Copies
	Reads
}

// Copies is what speaks against a run whose inputs lie on this machine's disk.
type Copies interface {
	// Check fails if a file that is in the sandbox has changed.
	Check() error
	// Unread returns the files whose bytes Check leaves unread, since the next step has them too.
	Unread() local.Items
}

// Reads is what speaks against a run whose reads the pilot answers.
type Reads interface {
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
	// Left fails, after Settle, if the task demands whole reads and the program has left one of its own accord.
	Left() error
	// Doubts is Settle for a program that goes on. cleared reports whether its reads so far are known to be sound.
	Doubts() (cleared func() (bool, error))
	// Address and Greeting are those of a stream.Session.
	Address() string
	Greeting(local, peer string, sent, read int64) ([]byte, error)
}

// Config is what inputs need of their attempt and its machine.
type Config struct {
	Binding *api.Binding
	Plan    plan.Plan
	Span    *plan.Span
	Next    int // the first step to be run
	Meter   *meter.Meter
	// Wait runs a wait for data.
	Wait func(context.Context, func(context.Context) error) error

	// Seen tells what the tracer has seen of the program that was last started.
	Seen func() sandbox.Seen
	// Touched, if set, hears of each range of a streamed input that the program asks for. Calls overlap.
	Touched func(file *api.File, offset, length int64)

	Streams *stream.Server
	Store   *local.Store
	// Private is set if a program could write to its copies, which no other may then have.
	Private bool
	// Mounted is set if the sandbox will have a FUSE mount for them.
	Mounted bool
	// Movable asks for URLs that a later attempt can have too. Address, if set, is that of an earlier attempt's.
	Movable bool
	Address string

	files  []*api.Input
	common bool // they are those of --with
}

// Open gives the inputs the form that the task asks for, and starts fetching what the next step reads. It needs no sandbox.
func Open(ctx context.Context, cfg Config) (Inputs, error) {
	for _, input := range cfg.Binding.Data() { // a program reads nothing of an empty file, so no read would check it
		if input.GetFile().UncheckedEmpty() {
			if err := cfg.Meter.Fetch(ctx, io.Discard, input, 0, 0); err != nil {
				return nil, err
			}
		}
	}
	cfg.files = cfg.Binding.Paired()
	in, err := openPaired(ctx, cfg)
	if len(cfg.Binding.GetWith()) == 0 || err != nil {
		return in, err
	}
	first := len(cfg.files)
	cfg.files, cfg.common = cfg.Binding.Common(), true
	return withCommon{in, openStaged(ctx, cfg), first}, nil
}

// readBy returns the range of the files that a step reads.
func (cfg *Config) readBy(step int) (from, to int) {
	if cfg.common {
		return 0, len(cfg.files)
	}
	return cfg.Plan.Files(step)
}

func openPaired(ctx context.Context, cfg Config) (Inputs, error) {
	switch {
	case len(cfg.files) == 0:
		return none{}, nil
	case !cfg.Mounted && !cfg.Binding.GetProgram().GetStream():
		return openStaged(ctx, cfg), nil
	}
	in, err := openStreamed(cfg)
	switch {
	case err != nil:
		return nil, err
	case !cfg.Mounted:
		return in, nil
	}
	m := &mounted{streamed: in, paths: paths{Config: cfg}}
	if cfg.Binding.GetProgram().StreamsFiles() {
		return m, nil
	}
	return withCopies(ctx, m, cfg), nil
}

// none is the inputs of a job that has none. The other forms embed it for what does not concern them.
type none struct{}

func (none) Disk() int64                                           { return 0 }
func (none) Await(context.Context, *sandbox.Sandbox, int) error    { return nil }
func (none) Show(context.Context, int, *rootfile.View) error       { return nil }
func (none) Name(int) string                                       { return "" }
func (none) Close(func(func()))                                    {}
func (none) Check() error                                          { return nil }
func (none) Unread() local.Items                                   { return nil }
func (none) Begin(func(error)) func()                              { return func() {} }
func (none) End()                                                  {}
func (none) Failure() error                                        { return nil }
func (none) Scouting() bool                                        { return false }
func (none) StopAt(time.Time) bool                                 { return false }
func (none) Settle(context.Context)                                {}
func (none) Left() error                                           { return nil }
func (none) Address() string                                       { return "" }
func (none) Greeting(string, string, int64, int64) ([]byte, error) { return nil, stream.ErrNotOurs }
func (none) Doubts() func() (bool, error)                          { return func() (bool, error) { return true, nil } }
