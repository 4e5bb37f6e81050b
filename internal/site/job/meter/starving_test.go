package meter

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
)

func TestAJobGivesUpItsSlotOnlyIfWaitingCostsMore(t *testing.T) {
	const m = time.Minute
	for name, c := range map[string]struct {
		yieldAfter, worked, gap, reader time.Duration
		saved, yields                   bool
	}{
		"no byte comes":         {yieldAfter: 10 * m, gap: 11 * m, yields: true},
		"bytes come slowly":     {yieldAfter: 10 * m, gap: 9 * m},
		"the reader is slow":    {yieldAfter: 10 * m, gap: m, reader: 60 * m},
		"it has unsaved work":   {yieldAfter: 10 * m, worked: 60 * m, gap: 50 * m},
		"its work is saved":     {yieldAfter: 10 * m, worked: 60 * m, gap: 50 * m, saved: true, yields: true},
		"it has yielded before": {gap: 1000 * m},
	} {
		synctest.Test(t, func(t *testing.T) {
			meter := New(dripping{c.gap}, c.yieldAfter)
			time.Sleep(c.worked)
			meter.NoteSave(0, 0, c.saved, false)
			report := &api.Report{}
			reader := local.WriterFunc(func(p []byte) (int, error) { time.Sleep(c.reader); return len(p), nil })
			if err := meter.Copy(t.Context(), reader, &api.Input{}, 0, 3); err != nil {
				fault.Explain(report, err)
			}
			if (report.GetCause() == api.Cause_CAUSE_STARVED) != c.yields || !c.yields && report.GetReason() != "" {
				t.Errorf("%s: got %v", name, report)
			}
		})
	}
}

// A dripping source sends a byte after each gap.
type dripping struct{ gap time.Duration }

func (d dripping) Copy(ctx context.Context, w io.Writer, _ *api.Input, _, length int64) error {
	for range length {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(d.gap):
		}
		if _, err := w.Write([]byte{0}); err != nil {
			return err
		}
	}
	return nil
}
