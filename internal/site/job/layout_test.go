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
	site := newSite(t, "calib/a", "other/a", "new/a")
	m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{site + "/calib"} })
	needsIsolation(m)
	list := shell(pause + "test -e " + site + "/calib/b")
	m.runDisturbed(list, Options{}, func(*Attempt) {
		must(t, cmp.Or(os.RemoveAll(site+"/other"), os.WriteFile(site+"/calib/b", nil, 0o644)))
	}).gives(nil)
	m.runDisturbed(list, Options{}, func(*Attempt) {
		must(t, cmp.Or(os.Rename(site+"/calib", site+"/old"), os.Rename(site+"/new", site+"/calib"), os.RemoveAll(site+"/old")))
	}).ends(machineAtFault, "calib was replaced")
	m.run(shell("ls " + site + "/calib")).gives(map[string]string{"stdout": "a\n"})
}

func TestAJobThatGetsNoSandboxIsNotBlamed(t *testing.T) {
	site, token := newSite(t, "token"), t.TempDir()+"/token"
	m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts, box.Hide = []string{site}, []string{token} })
	needsIsolation(m)
	must(t, os.Symlink(site+"/token", token))
	o := m.run(shell("true"))
	if o.ends(machineAtFault, "cannot keep"); o.GetCause() != api.Cause_CAUSE_MACHINE {
		t.Errorf("the fault is %v", o.GetCause())
	}
}

func TestALinkThatIsSwappedUnderARunSpoilsIt(t *testing.T) {
	for _, mount := range []string{"/calib", "/calib/sub"} {
		t.Run("mount"+mount, func(t *testing.T) {
			site := newSite(t, "token", "v1/sub/a", "v2/sub/b", "1.log", "2.log", "keys.1/token", "keys.2/token")
			point := func(name, to string) error {
				return cmp.Or(os.Symlink(to, site+"/new"), os.Rename(site+"/new", site+"/"+name))
			}
			must(t, cmp.Or(point("calib", "v1"), point("log", "1.log"), point("keys", "keys.1")))
			m := newMachine(t, func(box *sandbox.Config, _ *Config) {
				box.Mounts = []string{site + mount}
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
