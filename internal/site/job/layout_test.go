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

func TestALinkThatIsSwappedUnderARunSpoilsIt(t *testing.T) {
	for _, mount := range []string{"", "/calib", "/calib/sub"} {
		t.Run("mount"+mount, func(t *testing.T) {
			site := newSite(t, "token", "v1/sub/a", "v2/sub/b", "1.log", "2.log", "keys.1/token", "keys.2/token")
			point := func(name, to string) error {
				return cmp.Or(os.Symlink(to, site+"/new"), os.Rename(site+"/new", site+"/"+name))
			}
			must(t, cmp.Or(point("calib", "v1"), point("log", "1.log"), point("keys", "keys.1")))
			m := newMachine(t, func(box *sandbox.Config, _ *Config) {
				box.Mounts, box.Hide = []string{site + mount}, []string{site + "/token", site + "/keys/token"}
			})
			needsIsolation(m)
			m.runDisturbed(shell(pause), Options{}, func(*Attempt) {
				must(t, cmp.Or(point("calib", "v1"), point("log", "2.log"), point("keys", "keys.2"), os.RemoveAll(site+"/keys.1")))
			}).gives(nil)
			m.runDisturbed(shell(pause), Options{}, func(*Attempt) {
				must(t, cmp.Or(point("calib", "v2"), os.RemoveAll(site+"/v1")))
			}).ends(machineAtFault, "calib was replaced")
			m.run(shell("ls " + site + "/calib/sub/")).gives(map[string]string{"stdout": "b\n"})
		})
	}
}

func TestAFolderThatIsReplacedOnADiskWithNoBlockDeviceSpoilsARun(t *testing.T) {
	site, err := os.MkdirTemp("/dev/shm", "tess-test-")
	must(t, err)
	defer os.RemoveAll(site)
	must(t, cmp.Or(os.Chmod(site, 0o755), sandbox.MkdirAll(site+"/calib/a"), sandbox.MkdirAll(site+"/new/b")))
	m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site + "/calib"} })
	needsIsolation(m)
	m.runDisturbed(shell(pause), Options{}, func(*Attempt) {
		must(t, cmp.Or(os.RemoveAll(site+"/calib"), os.Rename(site+"/new", site+"/calib")))
	}).ends(machineAtFault, "calib was replaced")
	m.run(shell("ls " + site + "/calib")).gives(map[string]string{"stdout": "b\n"})
}

func TestASwappedLinkToAFileSpoilsARunOnceTheOldFileHasGone(t *testing.T) {
	site := newSite(t, "token", "v1/runs", "v2/runs", "v3/runs", "1.log", "2.log")
	point := func(name, to string) error {
		return cmp.Or(os.Symlink(to, site+"/new"), os.Rename(site+"/new", site+"/"+name))
	}
	must(t, cmp.Or(point("runs", "v1/runs"), point("log", "1.log")))
	m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts, box.Hide = []string{site}, []string{site + "/token"} })
	needsIsolation(m)
	read := shell(pause + "cat " + site + "/runs " + site + "/log")
	m.runDisturbed(read, Options{}, func(*Attempt) {
		must(t, cmp.Or(point("runs", "v2/runs"), point("log", "2.log"), os.Remove(site+"/1.log")))
	}).gives(nil)
	m.runDisturbed(read, Options{}, func(*Attempt) {
		must(t, cmp.Or(point("runs", "v3/runs"), os.Remove(site+"/v2/runs")))
	}).ends(machineAtFault, "runs was replaced")
	m.runDisturbed(shell(pause), Options{}, func(*Attempt) { must(t, os.RemoveAll(site+"/v3")) }).gives(nil)
}
