package client

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAVirtualEnvironmentBringsItsPython(t *testing.T) {
	for _, c := range []struct{ venv, path, python, files string }{
		{"venv", "venv", "py", ".tess-python/bin/python3 .tess-python/lib/python3.9/os.py pyvenv.cfg"},
		{"py/envs/a", "py", "", "bin/python3 envs/a/pyvenv.cfg lib/python3.9/os.py"},
	} {
		root, err := filepath.EvalSymlinks(t.TempDir())
		dir := filepath.Join(root, c.venv)
		for _, name := range []string{"py/bin/python3", "py/lib/python3.9/os.py", "py/lib/python3.9/site-packages/x", "py/envs/b/x", c.venv + "/pyvenv.cfg"} {
			err = errors.Join(err, os.MkdirAll(filepath.Dir(root+"/"+name), 0o755), os.WriteFile(root+"/"+name, []byte("home = /elsewhere\n"), 0o644))
		}
		err = errors.Join(err, os.Mkdir(dir+"/bin", 0o755), os.Symlink("py", root+"/latest"), os.Symlink(root+"/latest/bin/python3", dir+"/bin/python"))
		all, info := &tree{limits: softwareLimits(), links: keepAllLinks}, &api.SoftwareInfo{Path: dir, Env: map[string]string{}}
		if err := errors.Join(err, all.addAll([]File{{Path: dir, Name: "."}}), all.addPython(dir, info)); err != nil {
			t.Fatal(err)
		}
		var files []string
		for _, e := range all.sorted() {
			if e.IsFile() {
				files = append(files, e.Path())
			} else if !e.isFolder() && string(e.GetTarget()) != root+"/py/bin/python3" {
				t.Errorf("%s leads to %s", e.Path(), e.GetTarget())
			}
		}
		if got := strings.Join(files, " "); got != c.files || info.GetPath() != root+"/"+c.path || strings.TrimPrefix(info.GetPythonPath(), root+"/") != c.python {
			t.Errorf("%s is sent as %s, with %v", c.venv, got, info)
		}
	}
}
