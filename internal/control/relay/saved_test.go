package relay

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
)

func TestARelayThatRestartsWithNoLeaderKeepsItsRecordOnlyIfItIsComplete(t *testing.T) {
	load := func(dir string) *handouts {
		h := loadHandouts(dir, slog.New(slog.DiscardHandler))
		h.patience = time.Hour // this disk is sound, however slow
		return h
	}
	for name, c := range map[string]struct {
		then func(h *handouts, path string) error
		kept bool
	}{
		"nothing happens":           {func(*handouts, string) error { return nil }, true},
		"it restarts twice":         {func(h *handouts, _ string) error { load(h.dir); return nil }, true},
		"a job with no inputs":      {func(h *handouts, _ string) error { h.record(bindingOf()); return nil }, true},
		"a leader returns":          {func(h *handouts, _ string) error { h.record(bindingOf(3)); return nil }, false},
		"it does after a restart":   {func(h *handouts, _ string) error { load(h.dir).record(bindingOf(3)); return nil }, false},
		"the copy is cut short":     {func(_ *handouts, path string) error { return os.Truncate(path, 20) }, false},
		"the copy is an old disk's": {func(_ *handouts, path string) error { return os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := &relay{handed: load(t.TempDir())}
			h, path := r.handed, filepath.Join(r.handed.dir, handedFile)
			h.start = h.start.Add(-time.Hour)
			h.record(bindingOf(1, 2))
			ctx, stop := context.WithCancel(t.Context())
			stopped := make(chan struct{})
			go func() { _ = h.keep(ctx); close(stopped) }()
			r.deliver(nil)
			waittest.Until(t, "the record to be saved", func() bool { _, err := os.Stat(path); return err == nil })
			stop()
			<-stopped
			if err := c.then(h, path); err != nil {
				t.Fatal(err)
			}
			resp, _ := load(h.dir).Handed(t.Context(), &api.HandedRequest{WithinS: 600})
			if kept := resp.GetRecordedS() >= 3600; kept != c.kept || kept && !slices.Equal(resp.GetFiles(), []uint64{2, 1}) {
				t.Errorf("it names the files %v, from a record of %g s", resp.GetFiles(), resp.GetRecordedS())
			}
		})
	}
}

func TestBindingsLeaveThoughTheDiskHangsWithACopyOnIt(t *testing.T) {
	h := loadHandouts(t.TempDir(), slog.New(slog.DiscardHandler))
	if err := h.save(); err != nil {
		t.Fatal(err)
	}
	h.dir = filepath.Join(h.dir, "hung") // opening a pipe waits for a writer
	if err := syscall.Mkfifo(h.dir, 0o600); err != nil {
		t.Fatal(err)
	}
	left := make(chan struct{})
	go func() {
		h.record(bindingOf(1))
		h.record(bindingOf(2))
		close(left)
	}()
	select {
	case <-left:
	case <-time.After(time.Minute):
		t.Error("the bindings wait for the disk")
	}
	writer, err := os.OpenFile(h.dir, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	if resp, _ := h.Handed(t.Context(), &api.HandedRequest{WithinS: 600}); !slices.Equal(resp.GetFiles(), []uint64{2, 1}) {
		t.Errorf("it names the files %v", resp.GetFiles())
	}
}
