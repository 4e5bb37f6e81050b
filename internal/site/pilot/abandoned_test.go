package pilot

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANewPilotRemovesOnlyWhatKilledOnesLeft(t *testing.T) {
	parent := t.TempDir()
	if !isLocal(parent) {
		t.Skip("needs TMPDIR on a local file system")
	}
	const killed, running, starting, named, linked = "tess-pilot-1", "tess-pilot-2", "tess-pilot-3", "tess-pilot-mine", "tess-pilot-4"
	in := func(names ...string) string { return filepath.Join(append([]string{parent}, names...)...) }
	err := errors.Join(os.MkdirAll(in(starting, workDir), 0o700), os.Symlink(named, in(linked)))
	for _, name := range []string{killed, running, named} {
		err = errors.Join(err, os.MkdirAll(in(name, workDir, "cells"), 0o700))
	}
	lock, openErr := os.Open(in(running, workDir))
	if err := errors.Join(err, openErr, unix.Flock(int(lock.Fd()), unix.LOCK_EX)); err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if _, err := NewDir(parent); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{killed, running, starting, named, linked} {
		if _, err := os.Stat(in(name, workDir)); (err != nil) != (name == killed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
