package job

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
)

// newSite makes a folder for jobs to see, with the named files.
func newSite(t *testing.T, names ...string) string {
	site := t.TempDir()
	for _, name := range names {
		path := filepath.Join(site, name)
		must(t, cmp.Or(sandbox.MkdirAll(filepath.Dir(path)), os.WriteFile(path, []byte("1"), 0o644)))
	}
	return site
}

func TestAFolderThatIsReplacedUnderARunSpoilsIt(t *testing.T) {
	for _, mount := range []string{"", "/calib"} {
		t.Run("mount"+mount, func(t *testing.T) {
			site := newSite(t, "token", "calib/a", "other/a", "notes", "new/a")
			m := newMachine(t, func(box *sandbox.Config, _ *Config) {
				box.Mounts, box.Hide = []string{site + mount}, []string{site + "/token"}
			})
			needsIsolation(m)
			list := shell(pause + "test -e " + site + "/calib/b")
			m.runDisturbed(list, Options{}, func(*Attempt) {
				must(t, cmp.Or(os.RemoveAll(site+"/other"), os.Rename(site+"/token", site+"/notes"), os.WriteFile(site+"/calib/b", nil, 0o644)))
			}).gives(nil)
			m.runDisturbed(list, Options{}, func(*Attempt) {
				must(t, cmp.Or(os.Rename(site+"/calib", site+"/old"), os.Rename(site+"/new", site+"/calib"), os.RemoveAll(site+"/old")))
			}).ends(machineAtFault, "calib was replaced")
			m.run(shell("ls " + site + "/calib")).gives(map[string]string{"stdout": "a\n"})
		})
	}
}

func TestAJobThatGetsNoSandboxIsNotBlamed(t *testing.T) {
	site := newSite(t, "keys/token")
	must(t, os.Chmod(site, 0o755))
	m := newMachine(t, onTmpfs(t), func(box *sandbox.Config, _ *Config) {
		box.Mounts, box.Hide = []string{site}, []string{site + "/keys/token"}
	})
	needsIsolation(m)
	must(t, cmp.Or(m.runner.cfg.Sandboxes.CheckMounts(nil), os.WriteFile(site+"/keys/README", nil, 0o644)))
	o := m.run(shell("true"))
	if o.ends(machineAtFault, "cannot keep"); o.GetFault() != api.Fault_FAULT_MACHINE {
		t.Errorf("the fault is %v", o.GetFault())
	}
}
