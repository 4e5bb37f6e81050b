package client

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"example.org/tess/api"
)

var (
	venvHome     = regexp.MustCompile(`(?m)^home *= *(.*?) *$`)
	usesPackages = regexp.MustCompile(`(?mi)^include-system-site-packages *= *true`)
)

// addPython adds to the virtual environment in dir the Python that it was made from, as by pyenv, uv or conda.
// The machines' own, under /usr, is left to them.
func (t *tree) addPython(dir string, info *api.SoftwareInfo) error {
	if !t.isVenv() {
		return nil
	}
	config := string(t.entries["pyvenv.cfg"].head(64 << 10))
	python, err := basePython(dir, config)
	if err != nil || strings.HasPrefix(python, "/usr/") {
		return err
	}
	base := filepath.Dir(filepath.Dir(python))
	libraries, _ := filepath.Glob(base + "/lib/python*/os.py")
	if len(libraries) == 0 {
		return fmt.Errorf("%s was made from %s, whose library is not in %s/lib: use a conda environment", dir, python, base)
	}
	// The links on the way to it would not be there.
	for name, e := range t.entries {
		if path.Dir(name) != "bin" || len(e.GetTarget()) == 0 {
			continue
		}
		if target, _ := filepath.EvalSymlinks(e.Local); target == python {
			e.Target = []byte(python)
		}
	}
	t.entries["pyvenv.cfg"] = dataEntry("pyvenv.cfg", false, []byte(venvHome.ReplaceAllLiteralString(config, "home = "+filepath.Dir(python))), undated())

	t.skip = []string{base + "/envs", base + "/pkgs", dir, info.GetPath()} // other environments, conda's downloads, and itself
	for _, library := range libraries {
		t.skip = append(t.skip, filepath.Dir(library)+"/test")
		if !usesPackages.MatchString(config) {
			t.skip = append(t.skip, filepath.Dir(library)+"/site-packages")
		}
	}
	inside, nested := strings.CutPrefix(info.GetPath(), base+"/")
	if !nested {
		info.PythonPath = base
		return t.follow(base, api.PythonFolder, nil)
	}
	// It lies in its Python's folder, which therefore is the software.
	own := t.entries
	t.entries = map[string]entry{}
	for name, e := range own {
		e.Name = []byte(path.Join(inside, name))
		t.entries[e.Path()] = e
	}
	info.Env["PATH"], info.Path = info.GetPath()+"/bin", base
	return t.follow(base, ".", nil)
}

// basePython returns the real path of the program that a virtual environment's python is a link to, or a copy of.
func basePython(dir, config string) (string, error) {
	program := filepath.Join(dir, "bin/python")
	if info, err := os.Lstat(program); err == nil && info.Mode().IsRegular() {
		home := venvHome.FindStringSubmatch(config)
		if home == nil {
			return "", errors.New(dir + "/pyvenv.cfg does not say which Python it was made from")
		}
		program = filepath.Join(home[1], "python3")
	}
	python, err := filepath.EvalSymlinks(program)
	if err != nil {
		return "", fmt.Errorf("cannot find the Python of %s: %w", dir, err)
	}
	return python, nil
}
