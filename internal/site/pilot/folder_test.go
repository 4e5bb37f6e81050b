package pilot

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestANewPilotRemovesOnlyWhatKilledOnesLeft(t *testing.T) {
	parent := t.TempDir()
	start := func() *folder {
		f, err := newFolder(parent)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(f.remove)
		return f
	}
	running, killed, far, farAndSilent := start(), start(), start(), start()
	in := func(name string) string { return filepath.Join(parent, name) }
	starting, stillborn, linked := in("tess-pilot-AAAAAAAAAAAA"), in("tess-pilot-BBBBBBBBBBBB"), in("tess-pilot-CCCCCCCCCCCC")
	long := time.Now().Add(-2 * abandonedAfter)
	err := errors.Join(killed.lock.File.Close(), os.MkdirAll(in("tess-pilot-mine/work"), 0o700), os.Symlink("tess-pilot-mine", linked),
		os.Mkdir(starting, 0o700), os.Mkdir(stillborn, 0o700), os.Chtimes(stillborn, long, long))
	for f, seen := range map[*folder]time.Time{far: time.Now().Add(-abandonedAfter / 2), farAndSilent: long} {
		err = errors.Join(err, f.lock.Close(), os.Mkdir(f.dir+"/lock.holder", 0o700),
			os.WriteFile(fmt.Sprintf("%s/lock.holder/1,%d,elsewhere,x,far", f.dir, seen.Unix()), nil, 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	start()
	for dir, stays := range map[string]bool{
		running.work(): true, far.work(): true, starting: true, linked + "/work": true, killed.dir: false, farAndSilent.dir: false, stillborn: false,
	} {
		if _, err := os.Stat(dir); (err == nil) != stays {
			t.Errorf("%s: %v", dir, err)
		}
	}
}
