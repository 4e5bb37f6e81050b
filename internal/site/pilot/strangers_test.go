package pilot

import (
	"os"
	"strings"
	"testing"
)

func TestAMountThatHoldsAnUnseenPilotsFolderIsRefused(t *testing.T) {
	if !unshared(t, "true") { // so that its jobs have its account, even if that is root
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
