// Package fault classes the errors that end an attempt: the job's own, the machine's and the grid's.
package fault

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/content"
)

// Failure ends an attempt with an outcome of its own. Any other error costs the
// job no try, until the leader has seen it follow the job from attempt to attempt.
type Failure struct {
	outcome  api.Outcome
	cause    api.Cause // if the outcome does not say all
	ExitCode int
	Reason   string
}

func (f *Failure) Error() string { return f.Reason }

// New makes a failure.
func New(outcome api.Outcome, format string, args ...any) *Failure {
	return &Failure{outcome: outcome, Reason: fmt.Sprintf(format, args...)}
}

// Because gives f a cause, which must go with its outcome.
func (f *Failure) Because(cause api.Cause) *Failure {
	f.cause = cause
	return f
}

// Blame is a failure that is the program's fault.
func Blame(format string, args ...any) *Failure {
	return New(api.Outcome_OUTCOME_FAILED, format, args...)
}

// Reclaimed ends an attempt whose machine or slot is wanted.
func Reclaimed() *Failure { return New(api.Outcome_OUTCOME_RECLAIMED, "the machine was reclaimed") }

// OfRead classes an error from reading in.
func OfRead(in *api.Input, err error) error {
	if errors.Is(err, content.ErrUnavailable) {
		return New(api.Outcome_OUTCOME_INPUT_UNAVAILABLE, "cannot read %s: %v", in.GetFile().GetPath(), err)
	}
	if OfDisk(err) {
		return fmt.Errorf("read %s: %w", in.GetFile().GetPath(), err)
	}
	return OfGrid(fmt.Errorf("read %s: %w", in.GetFile().GetPath(), err))
}

// gridFault is an error of the caches or stores, or of the way to them.
type gridFault struct{ error }

func (f gridFault) Unwrap() error { return f.error }

// OfGrid marks err as never the job's own, however often the job meets it.
func OfGrid(err error) error { return gridFault{err} }

// OfDisk reports whether the kernel has said that the machine's disk is full or failing.
func OfDisk(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS}, errno)
}

// BadName classes an error from making way for a path that the task names with the option.
func BadName(option, name string, err error) error {
	if err == nil || OfMachine(err) {
		return err
	}
	return Blame("%s %s cannot be made in the job's directory: %v", option, name, err)
}

// Explain sets report's outcome, cause, exit code and reason from the error that ended its attempt.
func Explain(report *api.Report, err error) {
	report.Outcome = api.Outcome_OUTCOME_SYSTEM_FAULT
	f, classed := errors.AsType[*Failure](err)
	_, grids := errors.AsType[gridFault](err)
	_, hosts := errors.AsType[hostFault](err)
	switch {
	case classed:
		report.Outcome, report.Cause, report.ExitCode = f.outcome, f.cause, int32(f.ExitCode)
	case errors.Is(err, checkpoint.ErrOutOfReach):
		report.Cause = api.Cause_CAUSE_OUT_OF_REACH
	case grids:
		report.Cause = api.Cause_CAUSE_GRID
		report.LostParts, _ = errors.AsType[LostParts](err)
	case OfDisk(err) || hosts:
		report.Cause = api.Cause_CAUSE_MACHINE
	case errors.Is(err, syscall.ENAMETOOLONG):
		report.Outcome = api.Outcome_OUTCOME_FAILED
	default:
		report.Cause = api.Cause_CAUSE_UNEXPLAINED
	}
	report.Reason = Brief(err.Error())
}

// Brief fits text for a report, and keeps its end, which has the cause.
// File names get here, and a report that is not UTF-8 could never be sent.
func Brief(text string) string {
	const half = 490
	if len(text) > 2*half {
		text = text[:half] + "…" + text[len(text)-half:]
	}
	return strings.ToValidUTF8(text, "?")
}

// OfMachine reports whether a file operation failed for a reason that is not the job's.
func OfMachine(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno)
}

// Outcome is the outcome of a failure, and a system fault for any other error.
func Outcome(err error) api.Outcome {
	if f, ok := errors.AsType[*Failure](err); ok {
		return f.outcome
	}
	return api.Outcome_OUTCOME_SYSTEM_FAULT
}

// LostParts are the pieces whose parts a merge could not get.
type LostParts []uint32

func (l LostParts) Error() string {
	return fmt.Sprintf("the outputs of %d of its pieces were lost, so their steps run again", len(l))
}

// ErrNoSoftware ends a job that has waited in vain for its sent files, image or software.
var ErrNoSoftware = New(api.Outcome_OUTCOME_STOPPED, "it gave up its slot, since its region's caches got none of this from the stores").Because(api.Cause_CAUSE_NO_SOFTWARE)

// Starved ends one that has waited in vain for an input.
func Starved(in *api.Input) *Failure {
	return New(api.Outcome_OUTCOME_STOPPED, "it gave up its slot, to wait in the queue for its input %s", in.GetFile().GetPath()).Because(api.Cause_CAUSE_STARVED)
}

// A hostFault is an error of this machine, such as a Host, or a sandbox that it cannot build.
type hostFault interface {
	error
	OfHost()
}

// OfHost marks a hostFault.
func (Host) OfHost() {}

// A Host says what is wrong with this machine.
type Host string

func (e Host) Error() string { return string(e) }
