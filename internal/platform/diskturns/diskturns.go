// Package diskturns bounds the calls that a server has out to a disk.
//
// Each call that waits in the kernel holds a thread, and Go aborts a process at 10,000. A crowd on a slow disk also makes
// every call so long that the disk seems to hang. With turns, the crowd waits in order as goroutines, and each call stays short.
package diskturns

import (
	"context"
	"io"

	"example.org/tess/internal/platform/cores"
)

// Turns has a token for each call under way. Those who wait are served in order.
type Turns chan struct{}

// New returns enough turns for a server's own disk: to keep an array of disks busy, and every core when the bytes are in memory.
func New() Turns { return make(Turns, max(64, 2*cores.Most())) }

// TryTake takes a turn if one is free.
func (t Turns) TryTake() bool {
	select {
	case t <- struct{}{}:
		return true
	default:
		return false
	}
}

// Take waits for a turn.
func (t Turns) Take(ctx context.Context) error {
	if t.TryTake() {
		return nil
	}
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Give ends a turn.
func (t Turns) Give() { <-t }

// Hold waits for a turn however long that takes, and returns what ends it.
func (t Turns) Hold() (give func()) {
	t <- struct{}{}
	return t.Give
}

// ReaderAt makes each read of a file wait for a turn.
func (t Turns) ReaderAt(file io.ReaderAt) io.ReaderAt { return readerAt{file, t} }

type readerAt struct {
	file  io.ReaderAt
	turns Turns
}

func (r readerAt) ReadAt(p []byte, offset int64) (int, error) {
	defer r.turns.Hold()()
	return r.file.ReadAt(p, offset)
}
