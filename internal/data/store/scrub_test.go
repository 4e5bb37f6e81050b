package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func TestTheScrubGoesOnWhileItsBookmarkHangs(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1")
	s := g.stores[0]
	pipe, bookmark := filepath.Join(s.Dir, "pipe"), filepath.Join(s.Dir, "scrub-v1.json")
	waittest.Until(t, "the first pass", func() bool { _, err := os.Stat(bookmark); return err == nil })
	check(t, errors.Join(syscall.Mkfifo(pipe, 0o600), os.Rename(pipe, bookmark)))
	defer func() {
		reader, err := os.OpenFile(bookmark, os.O_RDWR, 0)
		check(t, err)
		s.stop()
		check(t, reader.Close())
	}()
	g.putMany(1, 1)
	for range 2 {
		before := total(t, "scrubbed_bytes", s)
		waittest.Until(t, "another pass", func() bool { return total(t, "scrubbed_bytes", s) > before })
	}
}
