package pilot

import (
	"context"
	"sync"
	"time"

	"example.org/tess/internal/site/job"
)

// notice turns every reason to go into one event: leave by a time.
type notice struct {
	born  time.Time
	given chan struct{} // closed by the first notice
	over  chan struct{} // closed at the deadline

	mu    sync.Mutex
	by    time.Time
	timer *time.Timer
}

func newNotice() *notice {
	return &notice{born: time.Now(), given: make(chan struct{}), over: make(chan struct{})}
}

// give reports whether t is the earliest deadline so far.
func (n *notice) give(t time.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.timer == nil:
		n.timer = time.AfterFunc(time.Until(t), func() { close(n.over) })
		close(n.given)
	case t.Before(n.by) && n.timer.Stop():
		n.timer.Reset(time.Until(t))
	default:
		return false
	}
	n.by = t
	return true
}

func (n *notice) came() bool { return !n.deadline().IsZero() }

func (n *notice) deadline() time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.by
}

func (n *notice) forJobs() job.Notice { return job.Notice{Given: n.given, Deadline: n.deadline} }

// until returns a context that ends with ctx or at the deadline.
func (n *notice) until(ctx context.Context) (context.Context, context.CancelFunc) {
	return endingWith(ctx, n.over)
}

func endingWith(ctx context.Context, event <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		select {
		case <-event:
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
