package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// A disk has what a power cut is sure to leave: each file's bytes and each folder's names as they were last synced.
type disk struct {
	top    string
	bytes  map[uint64]string
	names  map[uint64]map[string]uint64
	onSync func() error
}

func inode(path string) uint64 {
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat)
	return stat.Ino
}

func newDisk(t *testing.T) *disk {
	d := &disk{t.TempDir(), map[uint64]string{}, map[uint64]map[string]uint64{}, func() error { return nil }}
	t.Cleanup(func() { fsync = (*os.File).Sync })
	fsync = func(f *os.File) error {
		if err := d.onSync(); err != nil {
			return err
		}
		text, _ := os.ReadFile(f.Name())
		entries, _ := os.ReadDir(f.Name())
		names := map[string]uint64{}
		for _, e := range entries {
			names[e.Name()] = inode(filepath.Join(f.Name(), e.Name()))
		}
		d.bytes[inode(f.Name())], d.names[inode(f.Name())] = string(text), names
		return nil
	}
	return d
}

func (d *disk) afterPowerCut(path string) string {
	at := inode(d.top)
	for name := range strings.SplitSeq(path, "/") {
		at = d.names[at][name]
	}
	return d.bytes[at]
}

func TestWhatWasWrittenOutlastsAPowerCut(t *testing.T) {
	d := newDisk(t)
	if err := MkdirAll(d.top+"/a/b/", 0o700); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"first", "second"} {
		if err := WriteFile(d.top+"/a/b/f", []byte(text), 0o600); err != nil || d.afterPowerCut("a/b/f") != text {
			t.Errorf("a power cut leaves %q of %q; %v", d.afterPowerCut("a/b/f"), text, err)
		}
	}
}

func TestNoNameLeadsToBytesThatAreNotOnTheDisk(t *testing.T) {
	d := newDisk(t)
	d.onSync = func() error {
		if named := inode(d.top + "/f"); named != 0 && d.bytes[named] != "whole" {
			t.Errorf("the file has its name with only %q on the disk", d.bytes[named])
		}
		return nil
	}
	if err := WriteFile(d.top+"/f", []byte("whole"), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestASyncThatFailsIsReportedAndLeavesNoPart(t *testing.T) {
	for failing := range 2 {
		d, syncs := newDisk(t), 0
		d.onSync = func() error {
			if syncs++; syncs == failing+1 {
				return syscall.EIO
			}
			return nil
		}
		err := WriteFile(d.top+"/f", nil, 0o600)
		if parts, _ := filepath.Glob(d.top + "/.f*"); !errors.Is(err, syscall.EIO) || len(parts) > 0 {
			t.Errorf("sync %d failed, which gave %v and left %q", failing, err, parts)
		}
	}
}

func TestAFileSystemThatCannotSyncStillTakesFiles(t *testing.T) {
	d := newDisk(t)
	d.onSync = func() error { return syscall.EINVAL }
	if err := WriteFile(d.top+"/f", nil, 0o600); err != nil {
		t.Error(err)
	}
}
