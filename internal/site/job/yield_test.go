package job

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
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
			meter := newMeter(dripping{c.gap}, c.yieldAfter)
			time.Sleep(c.worked)
			meter.noteSave(0, 0, c.saved, false)
			report := &api.Report{}
			reader := writerFunc(func(p []byte) (int, error) { time.Sleep(c.reader); return len(p), nil })
			if err := meter.Copy(t.Context(), reader, &api.Input{}, 0, 3); err != nil {
				explain(report, err)
			}
			if (&api.Attempt{Outcome: report.GetOutcome(), Reason: report.GetReason()}).Starved() != c.yields || !c.yields && report.GetReason() != "" {
				t.Errorf("%s: got %v", name, report)
			}
		})
	}
}
