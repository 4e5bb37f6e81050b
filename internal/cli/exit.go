package cli

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"example.org/tess/internal/platform/secret"
)

const (
	exitFailed = 1
	exitUsage  = 2
	exitLater  = 75
)

// usageError marks a mistake in the command line.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

func exitCode(err error) int {
	if errors.As(err, new(usageError)) {
		return exitUsage
	}
	switch connect.CodeOf(err) {
	case connect.CodeUnavailable, connect.CodeResourceExhausted, connect.CodeDeadlineExceeded:
		return exitLater
	default:
		return exitFailed
	}
}

// errorText leaves out the name of a Connect error's code, which the exit code already gives.
func errorText(err error) string {
	if rpc, ok := errors.AsType[*connect.Error](err); ok && rpc.Message() != "" {
		return secret.Scrub(strings.Replace(err.Error(), rpc.Error(), rpc.Message(), 1))
	}
	return secret.Scrub(err.Error())
}
