package job

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
)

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

func TestJobsWhoseSentFilesDoNotComeGiveUpTheirSlotsTogether(t *testing.T) {
	const m = time.Minute
	for name, c := range map[string]struct {
		path            string
		yieldAfter, gap time.Duration
		yields          bool
	}{
		"a file":                 {path: "bundle.tar", yieldAfter: 10 * m, gap: 11 * m, yields: true},
		"a tree":                 {path: "sent" + filetree.Suffix, yieldAfter: 10 * m, gap: 11 * m, yields: true},
		"bytes come slowly":      {path: "bundle.tar", yieldAfter: 10 * m, gap: 9 * m},
		"they may yield no more": {path: "bundle.tar", gap: 1000 * m},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, err := NewRunner(Config{Dir: t.TempDir(), SoftwareBytes: 1 << 20, Source: dripping{c.gap}, Settings: func() *api.Settings { return nil }})
			must(t, err)
			b := &api.Binding{YieldAfterS: c.yieldAfter.Seconds(), Bundle: &api.Input{File: &api.File{Path: c.path, Size: 3}}}
			began := time.Now()
			var jobs sync.WaitGroup
			for range 3 {
				jobs.Go(func() {
					report := &api.Report{}
					if err := r.NewAttempt(b, Options{}).setup.bringSoftware(t.Context()); err != nil {
						fault.Explain(report, err)
					}
					if (report.GetCause() == api.Cause_CAUSE_NO_SOFTWARE) != c.yields || !c.yields && report.GetReason() != "" || c.yields && time.Since(began) != c.yieldAfter {
						t.Errorf("%s: got %v after %v", name, report, time.Since(began))
					}
				})
			}
			jobs.Wait()
		})
	}
}
