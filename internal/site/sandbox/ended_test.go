package sandbox

import (
	"testing"

	"example.org/tess/internal/platform/bugtest"
)

func TestAJobCannotReadTheTokenOfAPilotThatHasEnded(t *testing.T) {
	const bug = "612: it reads the token through a mount"
	if !inOwnNamespaces(t) {
		bugtest.Shows(t, !t.Failed(), bug, "the failure above")
	}
	scratch := open(t)
	put(t, scratch+"/token", "secret")
	ended, err := New(Config{Dir: scratch + "/a/cells", Private: scratch + "/a", Hide: []string{scratch + "/token"}})
	must(t, err)
	ended.Close()
	dir := t.TempDir()
	later := newHost(t, Config{Dir: dir + "/cells", Private: dir, Mounts: []string{scratch}})
	got := shell(t, acquire(t, later, "ada"), "cat "+scratch+"/token")
	bugtest.Shows(t, got == "secret", bug, got)
}
