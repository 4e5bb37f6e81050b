package client

import (
	"os"
	"strings"
	"testing"
)

func TestSoftwareForAnotherSystemIsRefused(t *testing.T) {
	const elf, machO, fat, pe = "\x7fELF\x02", "\xcf\xfa\xed\xfe\x0c", "\xca\xfe\xba\xbe\x00", "MZ\x90\x00\x03"
	for name, c := range map[string]struct {
		files   map[string]string
		refused string
	}{
		"conda on a Mac":        {map[string]string{"env/conda-meta/history": "", "env/bin/python3.12": machO, "env/bin/python": "->python3.12", "env/lib/stray.so": elf}, "macOS"},
		"a venv on a Mac":       {map[string]string{"env/pyvenv.cfg": "home = $/brew", "env/bin/python": "->$/brew/python3", "brew/python3": fat}, "macOS"},
		"conda on Windows":      {map[string]string{"env/conda-meta/history": "", "env/python.exe": pe}, "Windows"},
		"a venv on Windows":     {map[string]string{"env/pyvenv.cfg": "", "env/Scripts/python.exe": pe}, "Windows"},
		"a Mac's libraries":     {map[string]string{"env/lib/libfit.dylib": machO, "env/run.sh": "#!/bin/sh"}, "macOS"},
		"a Mac's program":       {map[string]string{"env/bin/tool": machO}, "macOS"},
		"packages from Windows": {map[string]string{"env/numpy/_core.pyd": pe}, "Windows"},
		"builds for both":       {map[string]string{"env/darwin/libfit.dylib": machO, "env/linux/libfit.so": elf}, ""},
		"plain Python":          {map[string]string{"env/pip/t64.exe": pe, "env/bin/tool": "MZ is how this text begins"}, ""},
		"conda on Linux":        {map[string]string{"env/bin/python": elf, "env/debugpy/attach.dylib": machO}, ""},
	} {
		dir := lay(t, c.files) + "/env"
		_ = os.Chmod(dir+"/bin/tool", 0o755)
		_, _, err := readSoftware(t.Context(), dir, SoftwareOptions{})
		if c.refused == "" && err != nil || c.refused != "" && (err == nil || !strings.Contains(err.Error(), "built for "+c.refused)) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
