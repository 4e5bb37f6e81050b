package record

import (
	"errors"
	"fmt"
)

// The kinds of refusal. Each tells the caller something different to do.
var (
	ErrInvalid  = errors.New("invalid")
	ErrNotFound = errors.New("not found")
	ErrDenied   = errors.New("denied")
	ErrConflict = errors.New("conflict")  // a key or name is in use for something else
	ErrTooEarly = errors.New("too early") // the state of things forbids it
	ErrFull     = errors.New("full")      // try again later
)

type refusal struct {
	kind error
	text string
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.kind }

// Refuse returns an error of a kind, worded for the user.
func Refuse(kind error, format string, args ...any) error {
	return refusal{kind, fmt.Sprintf(format, args...)}
}

// IsRefusal tells a refusal from a failure of the disk.
func IsRefusal(err error) bool { return errors.As(err, new(refusal)) }
