package job

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/site/sandbox"
)

// failure ends an attempt with an outcome of its own. Any other error costs the
// job no try, until the leader has seen it follow the job from attempt to attempt.
type failure struct {
	outcome  api.Outcome
	exitCode int
	reason   string
}

func (f *failure) Error() string { return f.reason }

// failf makes a failure.
func failf(outcome api.Outcome, format string, args ...any) *failure {
	return &failure{outcome: outcome, reason: fmt.Sprintf(format, args...)}
}

// blame is a failure that is the program's fault.
func blame(format string, args ...any) *failure {
	return failf(api.Outcome_OUTCOME_FAILED, format, args...)
}

// reclaimed ends an attempt whose machine or slot is wanted.
func reclaimed() *failure { return failf(api.Outcome_OUTCOME_RECLAIMED, "the machine was reclaimed") }

// readFailure classes an error from reading in.
func readFailure(in *api.Input, err error) error {
	if errors.Is(err, content.ErrUnavailable) {
		return failf(api.Outcome_OUTCOME_INPUT_UNAVAILABLE, "cannot read %s: %v", in.GetFile().GetPath(), err)
	}
	if diskFault(err) {
		return fmt.Errorf("read %s: %w", in.GetFile().GetPath(), err)
	}
	return ofGrid(fmt.Errorf("read %s: %w", in.GetFile().GetPath(), err))
}

// gridFault is an error of the caches or stores, or of the way to them.
type gridFault struct{ error }

func (f gridFault) Unwrap() error { return f.error }

// ofGrid marks err as never the job's own, however often the job meets it.
func ofGrid(err error) error { return gridFault{err} }

// diskFault reports whether the kernel has said that the machine's disk is full or failing.
func diskFault(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS}, errno)
}

// badName classes an error from making way for a path that the task names with the option.
func badName(option, name string, err error) error {
	if err == nil || machineFault(err) {
		return err
	}
	return blame("%s %s cannot be made in the job's directory: %v", option, name, err)
}

// explain sets report's outcome, exit code and reason from the error that ended its attempt.
func explain(report *api.Report, err error) {
	report.Outcome = api.Outcome_OUTCOME_SYSTEM_FAULT
	f, classed := errors.AsType[*failure](err)
	_, grids := errors.AsType[gridFault](err)
	_, hosts := errors.AsType[hostError](err)
	switch {
	case classed:
		report.Outcome, report.ExitCode = f.outcome, int32(f.exitCode)
	case grids:
		report.LostParts, _ = errors.AsType[lostParts](err)
	case diskFault(err) || hosts || sandbox.HostAtFault(err):
		report.Fault = api.Fault_FAULT_MACHINE
	case errors.Is(err, syscall.ENAMETOOLONG):
		report.Outcome = api.Outcome_OUTCOME_FAILED
	default:
		report.Fault = api.Fault_FAULT_UNEXPLAINED
	}
	report.Reason = brief(err.Error())
}

// brief fits text for a report, and keeps its end, which has the cause.
// File names get here, and a report that is not UTF-8 could never be sent.
func brief(text string) string {
	const half = 490
	if len(text) > 2*half {
		text = text[:half] + "…" + text[len(text)-half:]
	}
	return strings.ToValidUTF8(text, "?")
}

// machineFault reports whether a file operation failed for a reason that is not the job's.
func machineFault(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno)
}

// outcomeOf is the outcome of a failure, and a system fault for any other error.
func outcomeOf(err error) api.Outcome {
	if f, ok := errors.AsType[*failure](err); ok {
		return f.outcome
	}
	return api.Outcome_OUTCOME_SYSTEM_FAULT
}

// lostParts are the pieces whose parts a merge could not get.
type lostParts []uint32

func (l lostParts) Error() string {
	return fmt.Sprintf("the outputs of %d of its pieces were lost, so their steps run again", len(l))
}

// errNoSoftware ends a job that has waited in vain for its sent files, image or software.
var errNoSoftware = failf(api.Outcome_OUTCOME_STOPPED, api.NoSoftwareReason)

// A hostError says what is wrong with this machine.
type hostError string

func (e hostError) Error() string { return string(e) }
