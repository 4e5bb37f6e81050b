package pilot

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAMountThatHoldsAnUnseenPilotsFolderIsRefused(t *testing.T) {
	if os.Getenv("PILOT_UNSHARED") == "" { // so that its jobs have its account, even if that is root
		if err := exec.CommandContext(t.Context(), "unshare", "-Urm", "true").Run(); err != nil {
			t.Skip(err)
		}
		again := exec.CommandContext(t.Context(), "unshare", "-Urm", os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "PILOT_UNSHARED=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, out)
		}
		return
	}
	scratch := t.TempDir()
	if err := os.MkdirAll(scratch+"/grid/node7/tess-pilot-AAAAAAAAAAAA/work", 0o700); err != nil {
		t.Fatal(err)
	}
	hiding, err := New(Config{Dir: scratch + "/grid/node1", Hide: []string{scratch + "/grid"}, Mounts: []string{scratch}})
	if err != nil {
		t.Fatal(err)
	}
	if hiding.Close(); hiding.boxes.Isolation() != nil {
		t.Skip(hiding.boxes.Isolation())
	}
	p, err := New(Config{Dir: t.TempDir(), Mounts: []string{scratch}})
	if err == nil {
		p.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "belongs to another pilot") {
		t.Errorf("got %v", err)
	}
}
