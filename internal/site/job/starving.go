package job

import (
	"context"
	"errors"
	"time"

	"example.org/tess/api"
)

// patience is how long a read may get nothing before the slot is given up. Waiting is cheaper than doing more work than that again.
func (m *meter) patience() time.Duration {
	stalled := m.stalled()
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.yieldAfter, time.Since(m.start)-stalled-m.workedAtSave)
}

// copyOrYield is the source's Copy, but ends the attempt if the input does not come. Its error is classed.
func (m *meter) copyOrYield(ctx context.Context, counted *tally, in *api.Input, offset, length int64) error {
	var starved error
	if m.yieldAfter > 0 {
		starved = failf(api.Outcome_OUTCOME_STOPPED, "%s %s", api.StarvedReason, in.GetFile().GetPath())
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(m.patience(), func() { cancel(starved) })
		defer timer.Stop()
		reader := counted.w
		counted.w = writerFunc(func(p []byte) (int, error) {
			timer.Stop()
			defer func() { timer.Reset(m.patience()) }()
			return reader.Write(p)
		})
	}
	switch err := m.source.Copy(ctx, counted, in, offset, length); {
	case err == nil:
		return nil
	case starved != nil && errors.Is(context.Cause(ctx), starved):
		return starved
	default:
		return readFailure(in, err)
	}
}
