package courier

import (
	"errors"
	"io"
	"time"

	"example.org/tess/internal/platform/liveness"
)

// mostDoublings bounds the patience of a range that keeps falling silent.
const mostDoublings = 4

// A resuming reader asks again for the rest of a range that falls silent, with more patience. On a full link
// each transfer is silent now and then, and a large one that began again each time would never end.
type resuming struct {
	io.ReadCloser
	open           func(offset, length int64, patience time.Duration) (io.ReadCloser, error)
	moved          func()
	offset, length int64
	patience       time.Duration
	doublings      int
}

// reopen fails on a silence only once it has had its longest patience.
func (r *resuming) reopen() error {
	for {
		body, err := r.open(r.offset, r.length, r.patience<<r.doublings)
		if err == nil {
			r.ReadCloser = body
		}
		if !r.relents(err) {
			return err
		}
	}
}

func (r *resuming) relents(err error) bool {
	if !errors.Is(err, liveness.ErrSilent) || r.doublings == mostDoublings {
		return false
	}
	r.doublings++
	return true
}

func (r *resuming) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	if r.offset, r.length = r.offset+int64(n), r.length-int64(n); n > 0 {
		r.moved()
	}
	if r.length > 0 && r.relents(err) {
		_ = r.Close() // it has failed already
		err = r.reopen()
	}
	return n, err
}
