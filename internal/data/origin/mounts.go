package origin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.org/tess/internal/platform/liveness"
)

// A mount is a folder that an origin needs. One that hangs gives no error, and callers turn to another origin, so nothing else would tell of it.
type mount struct {
	dir   string
	hangs atomic.Bool
}

// watch tries an Unhung call on the folder until ctx ends.
func watch[T any](ctx context.Context, m *mount, every time.Duration, call func(context.Context) (T, error)) {
	for ctx.Err() == nil {
		_, err := call(ctx)
		m.hangs.Store(errors.Is(err, liveness.ErrHung)) // reads report the other errors
		select {
		case <-time.After(every):
		case <-ctx.Done():
		}
	}
}

func (m *mount) problems() []string {
	if !m.hangs.Load() {
		return nil
	}
	return []string{"the file system of " + m.dir + " hangs"}
}
