package job

import (
	"errors"
	"fmt"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// failure ends an attempt with an outcome of its own. Any other error is a
// fault of ours or of the machine, and costs the job no try.
type failure struct {
	outcome  api.Outcome
	exitCode int
	reason   string
}

func (f *failure) Error() string { return f.reason }

func failf(outcome api.Outcome, format string, args ...any) *failure {
	return &failure{outcome: outcome, reason: fmt.Sprintf(format, args...)}
}

// blame is a failure that is the program's fault.
func blame(format string, args ...any) *failure {
	return failf(api.Outcome_OUTCOME_FAILED, format, args...)
}

func reclaimed() *failure { return failf(api.Outcome_OUTCOME_RECLAIMED, "the machine was reclaimed") }

// readFailure classes an error from reading in.
func readFailure(in *api.Input, err error) error {
	if errors.Is(err, content.ErrUnavailable) {
		return failf(api.Outcome_OUTCOME_INPUT_UNAVAILABLE, "cannot read %s: %v", in.GetFile().GetPath(), err)
	}
	return fmt.Errorf("read %s: %w", in.GetFile().GetPath(), err)
}

// Explain sets report's outcome, exit code and reason from the error that ended its attempt.
func Explain(report *api.Report, err error) {
	report.Outcome = api.Outcome_OUTCOME_SYSTEM_FAULT
	if f, ok := errors.AsType[*failure](err); ok {
		report.Outcome, report.ExitCode = f.outcome, int32(f.exitCode)
	}
	report.Reason = brief(err.Error())
}

// brief fits text for a report. File names get here, and a report that is not UTF-8 could never be sent.
func brief(text string) string { return strings.ToValidUTF8(text[:min(len(text), 1000)], "?") }
