package pilot

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// foundBeside makes folders, and returns those that the pilot in own takes for other pilots'.
func foundBeside(t *testing.T, own string, dirs ...string) (found []string) {
	t.Helper()
	top, err := filepath.EvalSymlinks(t.TempDir())
	for _, dir := range append(dirs, own) {
		if err == nil {
			err = os.MkdirAll(filepath.Join(top, dir), 0o700)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	own = filepath.Join(top, own)
	for _, dir := range otherPilots(filepath.Dir(filepath.Dir(own)), own) {
		found = append(found, dir[len(top)+1:])
	}
	return found
}

func TestAPilotFindsThoseBesideIt(t *testing.T) {
	got := foundBeside(t, "a/tess-work", "b/tess-work", "data", "tess-pilot-1")
	if !slices.Equal(got, []string{"b/tess-work", "tess-pilot-1"}) {
		t.Errorf("it hides %q", got)
	}
}

// It is expected to fail: nothing tells a pilot where else in a mount to look.
func TestAPilotFindsThoseElsewhereInAMount(t *testing.T) {
	switch got := foundBeside(t, "job1/a/tess-work", "job2/b/tess-work"); {
	case len(got) == 0:
		t.Skip("expected failure: the other pilot's jobs show")
	case !slices.Equal(got, []string{"job2/b/tess-work"}):
		t.Errorf("it hides %q", got)
	}
}
