package sandbox

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/bugtest"
)

func TestAMountThatHoldsWhatAnEndedPilotHasLeftIsRefused(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	must(t, unix.Mount("records", recordsIn, "tmpfs", 0, "")) // this process takes itself for root, whose records it cannot write
	scratch := open(t)
	put(t, scratch+"/token", "secret")
	ended, err := New(Config{Dir: scratch + "/a/b/c/d/e/cells", Private: scratch + "/a/b/c/d/e", Hide: []string{scratch + "/token"}})
	must(t, err)
	ended.Close()
	later := func() error {
		dir := t.TempDir()
		h, err := New(Config{Dir: dir + "/cells", Private: dir, Mounts: []string{scratch}})
		if err == nil {
			h.Close()
		}
		return err
	}
	for _, moved := range []string{"/a", "/token"} { // which leaves the other
		away := t.TempDir() + moved
		must(t, os.Rename(scratch+moved, away))
		if err := later(); err == nil || !strings.Contains(err.Error(), "belongs to another pilot") {
			t.Errorf("without %s: got %v", moved, err)
		}
		must(t, os.Rename(away, scratch+moved))
		must(t, meetFormer(nil, []string{scratch + "/a/b/c/d/e", scratch + "/token"})) // the record of what was gone has been dropped
	}
	must(t, os.RemoveAll(scratch+"/a"))
	must(t, os.Remove(scratch+"/token"))
	must(t, later())
}

func TestAJobCannotReadTheTokenOfAPilotInAnotherContainer(t *testing.T) {
	const bug = "612: it reads the token through a mount"
	if !inOwnNamespaces(t) {
		bugtest.Shows(t, !t.Failed(), bug, "the failure above")
	}
	scratch := open(t)
	put(t, scratch+"/token", "secret")
	other, err := New(Config{Dir: scratch + "/a/cells", Private: scratch + "/a", Hide: []string{scratch + "/token"}})
	must(t, err)
	other.Close()
	must(t, unix.Mount("tmpfs", recordsIn, "tmpfs", 0, "")) // each container has its own
	dir := t.TempDir()
	later := newHost(t, Config{Dir: dir + "/cells", Private: dir, Mounts: []string{scratch}})
	got := shell(t, acquire(t, later, "ada"), "cat "+scratch+"/token")
	bugtest.Shows(t, got == "secret", bug, got)
}
