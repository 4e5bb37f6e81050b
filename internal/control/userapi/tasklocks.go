package userapi

import (
	"context"
	"sync"
)

// taskLocks keeps two requests on a task from crossing where the log cannot judge between them. The removal of
// its outputs and the making of a dataset of them, for one, are commands of different machines.
type taskLocks struct {
	held sync.Map // by task, a channel that is closed at the unlock
}

func (locks *taskLocks) lock(ctx context.Context, task uint64) (unlock func(), err error) {
	for mine := make(chan struct{}); ctx.Err() == nil; {
		other, taken := locks.held.LoadOrStore(task, mine)
		if !taken {
			return func() { locks.held.Delete(task); close(mine) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}
