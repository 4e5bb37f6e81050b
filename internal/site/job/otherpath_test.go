package job

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/sandbox"
)

func TestSoftwareHasBothItsPathsWhateverTheSiteShowsOfThem(t *testing.T) {
	for _, link := range []string{"a", "z"} { // paths are bound in order
		for _, layout := range []string{
			"mkdir -p data/tools; ln -s data $1", "mkdir -p data/tools; ln -s $PWD/data $1", "mkdir data; ln -s data $1", "ln -s data $1",
			"mkdir -p data/tools $1; ln -s ../data/tools $1", "mkdir -p data $1; ln -s ../data/tools $1", "true",
		} {
			t.Run("", func(t *testing.T) {
				site := t.TempDir()
				made := exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; umask 22; `+layout, site, link).Run()
				must(t, cmp.Or(made, os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
				m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
				if err := m.runner.cfg.Sandboxes.Isolation(); err != nil {
					t.Skip(err)
				}
				typed, other := site+"/"+link+"/tools", site+"/data/tools"
				b := shell("cat $1/f $2/f", typed, other)
				b.Software = &api.Shown{Path: typed, OtherPath: other, Tree: m.tree(map[string]string{"f": "x"})}
				if o := m.run(b); o.files["stdout"] != "xx" {
					t.Errorf("after %q for %s: %s", layout, link, o.GetReason())
				}
			})
		}
	}
}

func TestSoftwareDoesNotCoverTheVersionToWhichItsLinkHasMoved(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.Mkdir(site+"/1.3", 0o755), os.Symlink("1.3", site+"/current"), os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
	m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	if err := m.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	b := shell("cat $1/1.3/f", site)
	b.Software = &api.Shown{Path: site + "/1.2", OtherPath: site + "/current", Tree: m.tree(map[string]string{"f": "1.2"})}
	m.run(b).ends(machineAtFault, "now leads elsewhere")
}

func TestSoftwareDoesNotCoverALaterVersionsFolderOfTheSameName(t *testing.T) {
	site := t.TempDir()
	must(t, cmp.Or(os.MkdirAll(site+"/1.3/env", 0o755), os.Symlink("1.3", site+"/current"), os.Chmod(site, 0o755), os.Chmod(filepath.Dir(site), 0o755)))
	m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site} })
	if err := m.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	b := shell("cat $1/1.3/env/f", site)
	b.Software = &api.Shown{Path: "/another-disk/env", OtherPath: site + "/current/env", Tree: m.tree(map[string]string{"f": "1.2"})}
	m.run(b).gives(map[string]string{"stdout": "1.2"}) // which may be the same folder
	b.Software.Path = site + "/1.2/env"
	m.run(b).ends(machineAtFault, "now leads elsewhere")
	b.Program.Command[2] = "cat $1/1.2/env/f"
	o := m.run(b)
	bugtest.Shows(t, o.GetOutcome() == machineAtFault, "4815: a job that never follows the link fails too", o.Report)
}
