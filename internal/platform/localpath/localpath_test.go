package localpath

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAbsNamesWhatTheKernelOpens(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	if err := errors.Join(err, os.MkdirAll(root+"/far/run/sub", 0o755), os.Mkdir(root+"/home", 0o755), os.Symlink("../far/run", root+"/home/run")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(root + "/home/run")
	for path, want := range map[string]string{
		"../lib": "/far/lib", "sub/../../lib": "/far/lib", root + "/home/run/../lib": "/far/lib", "../../home/run/..": "/far",
		".": "/home/run", "sub/../a..b/": "/home/run/a..b",
	} {
		if got, err := Abs(path); err != nil || got != root+want {
			t.Errorf("%s is %s, %v; want %s", path, got, err, root+want)
		}
	}
	if got, err := Abs(""); err == nil {
		t.Errorf("the empty path is %s", got)
	}
}
