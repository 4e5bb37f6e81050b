package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/autosave"
	"example.org/tess/internal/site/trace"
)

// A run that can be saved has a second link to its supervisor. The pilot first says whether to resume an image, and then asks for
// one at a time. Each message comes with a folder. The supervisor answers while the program is still frozen, and thaws it only when
// the pilot has taken the logs, so that image and logs are of one instant.

// Images is the pilot's end of that.
type Images struct {
	link   *link
	theirs *os.File
}

// An imageOrder asks for an image, or is what an autosave.Still has returned.
type imageOrder struct {
	Greetings [][]byte
	Declined  string
}

type imageAnswer struct {
	Still       bool // the program is frozen, and another answer follows
	Connections []autosave.Connection
	Files       []autosave.File
	Pause       time.Duration
	Declined    string
}

// Saving returns why this machine cannot take images of programs, if it cannot.
func (h *Host) Saving() error {
	switch {
	case autosave.Class() == "":
		return cmp.Or(autosave.Possible(), errors.New("this machine does not say which processors it has"))
	case h.Isolation() != nil:
		return errors.New("this machine gives jobs no namespaces, so their processes could not keep their ids")
	case h.Tracing() != nil:
		return errors.New("this machine does not trace jobs")
	case h.who.Stuck || h.standIn != nil:
		return errors.New("this machine's sandboxes cannot choose the ids of processes")
	}
	return nil
}

// NewImages is for one Command, in a sandbox whose Tenant has asked for that. If from is set, the run resumes the image in that folder.
func NewImages(from string) (*Images, error) {
	l, theirs, err := newLink()
	if err != nil {
		return nil, err
	}
	i := &Images{l, theirs}
	if err = i.order(from); err != nil {
		i.Close()
	}
	return i, err
}

func (i *Images) order(folder string) error {
	if folder == "" {
		return i.link.send(imageOrder{})
	}
	dir, err := os.Open(folder)
	if err != nil {
		return err
	}
	defer dir.Close()
	return i.link.send(imageOrder{}, dir)
}

// Take has an image written to an empty folder, and calls still at its instant. An error leaves the program unharmed, if it still runs.
func (i *Images) Take(folder string, still autosave.Still) (_ []autosave.File, pause time.Duration, _ error) {
	for err := i.order(folder); ; {
		var answer imageAnswer
		if err == nil {
			_, err = i.link.receive(&answer)
		}
		switch {
		case err != nil:
			return nil, 0, fmt.Errorf("%w: %w", trace.ErrEnded, err)
		case answer.Declined == trace.ErrEnded.Error():
			return nil, 0, trace.ErrEnded
		case answer.Declined != "":
			return nil, answer.Pause, errors.New(answer.Declined)
		case !answer.Still:
			return answer.Files, answer.Pause, nil
		}
		var reply imageOrder
		if reply.Greetings, err = still(answer.Connections); err != nil {
			reply.Declined = err.Error()
		}
		err = i.link.send(reply)
	}
}

// Close ends a Take that is under way.
func (i *Images) Close() {
	i.link.close()
	_ = i.theirs.Close()
}

// imager is the supervisor's end. Its methods do nothing if it is nil.
type imager struct {
	link   *link
	keeper *autosave.Keeper // nil if the machine has turned out to lack something, which is then the cause
	cause  error
	run    *trace.Run
}

// errUnresumed marks why an image was refused.
type errUnresumed struct{ error }

func (e errUnresumed) Unwrap() error { return e.error }

// takeImager takes the link out of a delivery.
func takeImager(d *delivery) *imager {
	last := len(d.fds) - 1
	if !d.Run.Images || last < 0 {
		return nil
	}
	i := &imager{}
	if i.link, i.cause = openLink(d.fds[last]); i.cause != nil {
		i = nil // and the pilot sees its end
	}
	d.fds = d.fds[:last]
	return i
}

// folder returns the one that comes with the next order, if any does.
func (i *imager) folder() (*os.File, error) {
	fds, err := i.link.receive(new(imageOrder))
	if err != nil || len(fds) == 0 {
		return nil, err
	}
	return os.NewFile(uintptr(fds[0]), "image"), nil
}

// prepare gives a program its keeper, and if it is to be resumed has that take its place.
func (i *imager) prepare(k *supervisor, d delivery, p *trace.Program, opts *trace.Options) error {
	if i == nil {
		return nil
	}
	from, err := i.folder()
	if err != nil {
		return err
	}
	defer from.Close()
	i.keeper, i.cause = autosave.New(autosave.Config{
		Folders: slices.Sorted(maps.Values(scratchMounts())), Inputs: jobRoot + "/in", Account: p.Account, Logs: [2]int{p.Stdout, p.Stderr}, Memory: d.Run.Memory,
		End: func() {
			i.run.Doom()
			k.killAll()
		},
	})
	if i.cause == nil {
		others := opts.Passed
		opts.Companion, opts.Passed = i.keeper, func(w trace.Way) {
			if i.keeper.Passed(w); others != nil {
				others(w)
			}
		}
	}
	if from == nil {
		return nil
	}
	if err = i.cause; err == nil {
		p.Path, err = i.keeper.Load(from)
	}
	if err != nil {
		return errUnresumed{err}
	}
	opts.Resume = func(f *trace.Frozen) error {
		// The tracer does not see what it opens and maps.
		opts.Tell(trace.Unlisted, "the program was resumed")
		opts.Tell(trace.Unchecked, "the program was resumed")
		if err := i.keeper.Resume(f); err != nil {
			return errUnresumed{err}
		}
		return nil
	}
	return nil
}

// serve has images of a run taken until the link is closed.
func (i *imager) serve(r *trace.Run) {
	if i != nil {
		i.run = r
		go i.takeAll()
	}
}

func (i *imager) takeAll() {
	for {
		dir, err := i.folder()
		if err != nil || dir == nil {
			return
		}
		var answer imageAnswer
		if err = i.take(dir, &answer); err != nil {
			answer.Declined = err.Error()
		}
		_, _ = dir.Close(), i.link.send(answer) // the next order tells if the pilot has gone
	}
}

func (i *imager) take(dir *os.File, answer *imageAnswer) error {
	if i.cause != nil {
		return i.cause
	}
	if err := i.keeper.Prepare(); err != nil {
		return err
	}
	defer func(began time.Time) { answer.Pause = time.Since(began) }(time.Now())
	return i.run.Freeze(func(f *trace.Frozen) (err error) {
		answer.Files, err = i.keeper.Save(f, dir, func(connections []autosave.Connection) ([][]byte, error) {
			var reply imageOrder
			err := i.link.send(imageAnswer{Still: true, Connections: connections})
			if err == nil {
				_, err = i.link.receive(&reply)
			}
			if reply.Declined != "" {
				err = errors.New(reply.Declined)
			}
			return reply.Greetings, err
		})
		return err
	})
}

// end follows the program's.
func (i *imager) end(result *Result) {
	if i == nil {
		return
	}
	if i.link.close(); i.keeper != nil && i.keeper.Exposed() != "" {
		result.Refused, result.Exposed = i.keeper.Exposed(), true
	}
}

// refusalIn returns the result of an image that was refused, unless that was for a fault of the machine's, which another need not have.
func refusalIn(err error) (_ Result, refused bool) {
	unresumed, is := errors.AsType[errUnresumed](err)
	errno, _ := errors.AsType[syscall.Errno](err)
	if !is || trace.IsFault(errno) || errno == unix.ENOMEM {
		return Result{}, false
	}
	return Result{Refused: unresumed.Error(), ExitCode: -1}, true
}
