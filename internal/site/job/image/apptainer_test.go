package image

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestApptainerInAHomeBringsOnlyItsOwnFiles(t *testing.T) {
	top := t.TempDir()
	for _, dir := range []string{"bin", "me/bin", "me/etc/apptainer", "me/.local/bin", "me/conda/bin", "other/bin", "other/.ssh"} {
		if err := os.MkdirAll(filepath.Join(top, dir, "apptainer"), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	for prefix, want := range map[string][]string{
		"":           {top + "/bin/apptainer"},
		"/me":        {top + "/me/bin/apptainer", top + "/me/etc/apptainer"},
		"/me/.local": {top + "/me/.local/bin/apptainer"},
		"/other":     {top + "/other/bin/apptainer"},
		"/me/conda":  {top + "/me/conda"},
	} {
		if got := Files(top+prefix+"/bin/apptainer", []string{top + "/me"}); !slices.Equal(got, want) {
			t.Errorf("under %q jobs see %q", prefix, got)
		}
	}
}

func TestApptainerInAHomeBringsTheHelpersBesideIt(t *testing.T) {
	prefix := t.TempDir() + "/.local"
	for _, dir := range []string{"bin/apptainer", "bin/unsquashfs", "bin/squashfuse_ll", "bin/private", "lib", "share"} {
		if err := os.MkdirAll(filepath.Join(prefix, dir), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	want := []string{prefix + "/bin/apptainer", prefix + "/bin/squashfuse_ll", prefix + "/bin/unsquashfs", prefix + "/lib"}
	if got := Files(prefix+"/bin/apptainer", nil); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
		t.Errorf("jobs see %q", got)
	}
}

func TestASitesMountHidesNothingOfAnImage(t *testing.T) {
	image := t.TempDir()
	must(t, os.MkdirAll(image+"/opt/root", 0o755))
	must(t, os.MkdirAll(image+"/env/bin", 0o755))
	must(t, os.Mkdir(image+"/mnt", 0o755))
	a := Launcher{Root: image, Binding: &api.Binding{Software: &api.Shown{Path: "/env"}}}
	got := a.binds([]string{"/job", "/opt", "/opt/site", "/mnt", "/data", "/cvmfs/r", "/env"})
	if want := []string{"/job", "/opt/site", "/mnt", "/data", "/cvmfs/r", "/env"}; !slices.Equal(got, want) {
		t.Errorf("it binds %q, not %q", got, want)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
