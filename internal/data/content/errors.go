package content

import (
	"errors"
	"net/http"
)

// The classes of error that cross the wire. Wrap one with %w; the message travels too.
// Any other error, a broken connection for one, means "try later".
var (
	// ErrUnavailable says that asking this server again will not help: the file is missing
	// there, or is not what the catalogue describes.
	ErrUnavailable = errors.New("file is unavailable")
	// ErrCorrupt says that bytes did not match the file's hash.
	ErrCorrupt = errors.New("content does not match its hash")
	// ErrDenied says that the token does not allow the read.
	ErrDenied = errors.New("read is not allowed")
	// ErrBadRequest says that the request can never be served as it stands.
	ErrBadRequest = errors.New("bad request")
	// ErrDelayed answers a Request with MayDelay: the file is not ready, and a request for no blocks will say when it is.
	ErrDelayed = errors.New("file is not ready")
	// ErrAside says that a cache cannot reach a source or any peer. Another cache may, and otherwise the reader is to wait and ask again.
	ErrAside = errors.New("the cache has stepped aside")
)

// Permanent reports whether err belongs to a class that asking the same server again will not cure.
func Permanent(err error) bool {
	return Status(err) != http.StatusServiceUnavailable && !errors.Is(err, ErrDelayed) && !errors.Is(err, ErrAside)
}

type class struct {
	status int
	err    error
}

func classes() [6]class {
	return [...]class{
		{http.StatusGone, ErrUnavailable},
		{http.StatusUnprocessableEntity, ErrCorrupt},
		{http.StatusForbidden, ErrDenied},
		{http.StatusBadRequest, ErrBadRequest},
		{http.StatusTooEarly, ErrDelayed},
		{http.StatusMisdirectedRequest, ErrAside},
	}
}

// Status is the HTTP status that stands for err's class.
func Status(err error) int {
	for _, c := range classes() {
		if errors.Is(err, c.err) {
			return c.status
		}
	}
	return http.StatusServiceUnavailable
}

// FromStatus rebuilds an error from its Status and message.
func FromStatus(status int, message string) error {
	for _, c := range classes() {
		if status == c.status {
			return remoteError{message, c.err}
		}
	}
	return remoteError{message: message}
}

// PutOff reports whether a server has answered that it cannot send a file for now.
func PutOff(err error) bool {
	told, ok := errors.AsType[remoteError](err)
	return ok && told.class == nil
}

type remoteError struct {
	message string
	class   error
}

func (e remoteError) Error() string { return e.message }
func (e remoteError) Unwrap() error { return e.class }
