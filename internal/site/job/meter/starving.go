package meter

import (
	"context"
	"errors"
	"io"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/stream"
)

// patience is how long a read may get nothing before the slot is given up. Waiting is cheaper than doing more work than that again.
func (m *Meter) patience() time.Duration {
	stalled := m.Stalled()
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.yieldAfter, time.Since(m.start)-stalled-m.workedAtSave)
}

// copyOrYield is the source's Copy, but ends the attempt if the input does not come. Its error is classed.
func (m *Meter) copyOrYield(ctx context.Context, counted *tally, in *api.Input, offset, length int64) error {
	starved := fault.Starved(in)
	err := m.readOr(ctx, starved, counted.w, func(ctx context.Context, w io.Writer) error {
		counted.w = w
		return m.source.Copy(ctx, counted, in, offset, length)
	})
	if err == nil || errors.Is(err, starved) {
		return err
	}
	return fault.OfRead(in, err)
}

// readOr has read write to w, and ends it with starved once it has written nothing for the meter's patience.
func (m *Meter) readOr(ctx context.Context, starved error, w io.Writer, read func(context.Context, io.Writer) error) error {
	if m.yieldAfter == 0 {
		return read(ctx, w)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(m.patience(), func() { cancel(starved) })
	defer timer.Stop()
	err := read(ctx, local.WriterFunc(func(p []byte) (int, error) {
		timer.Stop()
		defer func() { timer.Reset(m.patience()) }()
		return w.Write(p)
	}))
	if err != nil && errors.Is(context.Cause(ctx), starved) {
		return starved
	}
	return err
}

// softwareSource is the source of sent files, images and software. Its reads are not counted.
type softwareSource struct{ m *Meter }

func (s softwareSource) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	return s.m.readOr(ctx, fault.ErrNoSoftware, w, func(ctx context.Context, w io.Writer) error {
		return s.m.source.Copy(ctx, w, in, offset, length)
	})
}

// Software returns that source.
func (m *Meter) Software() stream.Source { return softwareSource{m} }
