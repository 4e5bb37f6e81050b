package courier

import (
	"context"
	"fmt"
	"time"

	"example.org/tess/internal/platform/liveness"
)

// admit takes one of a destination's trips. The leader gives up an order that hangs and sends another, but each call
// to a disk that hangs keeps its thread. So a destination has room for the orders under way, and for as many that were given up.
func (d *opened) admit(ctx context.Context, patience time.Duration) error {
	limit := liveness.StuckAfter / 2 * patience // so that the leader hears why
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("earlier writes to %s hang", d.cfg.GetName()))
	defer cancel()
	if d.trips.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	return nil
}
