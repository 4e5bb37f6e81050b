package content

import (
	"context"
	"time"
)

// A Cap is a link's limit, which its operator may change at any time.
type Cap struct {
	BytesPerS func() float64         // 0 for none
	Changed   func() <-chan struct{} // is closed when that may have
}

// Wait sits out a wait that was booked at some rate. What remains of it always goes by the cap of the moment.
func (c Cap) Wait(ctx context.Context, wait time.Duration, booked float64) error {
	for wait > 0 {
		changed, now, began := c.Changed(), c.BytesPerS(), time.Now()
		if now == 0 {
			break
		}
		wait, booked = time.Duration(float64(wait)*booked/now), now
		select {
		case <-time.After(wait):
			return nil
		case <-changed:
			wait -= time.Since(began)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
