package job

import (
	"context"
	"time"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/sandbox"
)

// Notice says that the machine must be left. The zero value never comes.
type Notice struct {
	// Given is closed when notice comes.
	Given <-chan struct{}
	// Deadline, once it has, is when the machine goes.
	Deadline func() time.Time
	// Move, if set, reports whether only the slot is wanted, and the machine stays.
	Move func() bool
}

func (n Notice) moves() bool { return n.Move != nil && n.Move() }

func (n Notice) given() bool {
	select {
	case <-n.Given:
		return true
	default:
		return false
	}
}

// comesSoon reports whether notice has come, or does so as soon as it would from a signal that a job has just had.
func (n Notice) comesSoon() bool {
	select {
	case <-n.Given:
		return true
	case <-time.After(sandbox.SignalSkew):
		return false
	}
}

// deadlineCheck is how often a deadline is read again, since a second notice may bring it forward.
const deadlineCheck = 50 * time.Millisecond

// Before returns a context that ends with ctx or, after a notice, early enough
// to keep a share of its time, at most 5 s, for telling the matchmaker.
func (n Notice) Before(ctx context.Context, share float64) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		select {
		case <-n.Given:
		case <-ctx.Done():
			return
		}
		var deadline, end time.Time
		for ctx.Err() == nil {
			if d := n.Deadline(); end.IsZero() || d.Before(deadline) {
				deadline, end = d, d.Add(-min(time.Duration(share*float64(time.Until(d))), 5*time.Second))
			}
			if !time.Now().Before(end) {
				cancel(fault.Reclaimed())
			}
			select {
			case <-time.After(min(time.Until(end), deadlineCheck)):
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}
