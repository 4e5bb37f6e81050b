package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// apart makes a folder on another file system than t.TempDir's.
func apart(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "tess-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.Chmod(dir, 0o755))
	return dir
}

func TestAnEntryThatChangesIsNeverShownEmpty(t *testing.T) {
	for name, c := range map[string]struct {
		misses       int
		deleted      bool
		shown, fails bool
	}{
		"renewed":          {misses: 2, shown: true},
		"deleted":          {misses: 1, deleted: true},
		"renewed for ever": {misses: 1 << 30, fails: true},
	} {
		source, target, bound := t.TempDir()+"/file", t.TempDir()+"/file", false
		put(t, source, "text")
		err := attachEntry(source, target, func() error {
			if c.misses--; c.misses < 0 {
				bound = true
				return nil
			}
			if c.deleted {
				return errors.Join(os.Remove(source), unix.ENOENT)
			}
			return unix.ENOENT
		})
		if bound != c.shown || exists(target) != c.shown || (err != nil) != c.fails {
			t.Errorf("%s: bound %v, listed %v, %v", name, bound, exists(target), err)
		}
	}
}

func TestAClosedMountIsOneFileSystemOrRefused(t *testing.T) {
	if who, _ := currentIdentity(); !who.Demote {
		t.Skip("it needs root")
	}
	site := t.TempDir()
	put(t, site+"/a.cal", "1")
	put(t, site+"/calib/b.cal", "1")
	must(t, errors.Join(unix.Mkfifo(site+"/pipe.cal", 0o644), os.Chmod(site, 0o700)))
	if got := shell(t, acquire(t, newHost(t, Config{Mounts: []string{site}}), "ada"), "cd "+site+"; find . -xdev -type f | sort | xargs"); got != "./a.cal ./calib/b.cal" {
		t.Errorf("a job finds %q", got)
	}
	if _, err := New(Config{Dir: apart(t) + "/cells", Mounts: []string{site}}); !strings.Contains(fmt.Sprint(err), "chmod o+rx") {
		t.Errorf("on another disk: %v", err)
	}
}
