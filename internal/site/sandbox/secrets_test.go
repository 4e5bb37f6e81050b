package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// put replaces a file as an editor or a renewal does.
func put(t *testing.T, path, text string) {
	t.Helper()
	must(t, errors.Join(MkdirAll(filepath.Dir(path)), os.WriteFile(path+"~", []byte(text), 0o644), os.Rename(path+"~", path)))
}

func relink(t *testing.T, to, path string) {
	t.Helper()
	must(t, errors.Join(os.Symlink(to, path+"~"), os.Rename(path+"~", path)))
}

func TestARootPilotsJobsDoNotReadWhatIsPrivateToRoot(t *testing.T) {
	site := t.TempDir()
	for _, name := range []string{"open", "own", "closed/file"} {
		put(t, site+"/"+name, name)
	}
	must(t, errors.Join(os.Chmod(site, 0o700), os.Chmod(site+"/own", 0o600), os.Chmod(site+"/closed", 0o700)))
	h := newHost(t, Config{Mounts: []string{site}})
	want := "openownclosed/file" // any other pilot's jobs have its account
	if h.who.Demote {
		want = "open"
	}
	if got := shell(t, acquire(t, h, "ada"), "cd "+site+"; cat open own closed/file"); got != want {
		t.Errorf("a job reads %q, want %q", got, want)
	}
}

// open makes a folder that anybody may enter.
func open(t *testing.T) string {
	dir := t.TempDir()
	must(t, os.Chmod(dir, 0o755))
	return dir
}

func TestAMountThatWouldShowASecretIsRefused(t *testing.T) {
	site, away := open(t), t.TempDir()
	for _, path := range []string{site + "/token", site + "/keys/token", site + "/sw/tool", away + "/token"} {
		put(t, path, "text")
	}
	relink(t, site+"/token", away+"/in")
	relink(t, site+"/keys", away+"/keys")
	relink(t, away+"/token", site+"/out")
	relink(t, away, site+"/away")
	for _, c := range []struct {
		name, hide, mount  string
		elsewhere, refused bool
	}{
		{"a file", site + "/token", site, false, true},
		{"a folder", site + "/keys", site, false, true},
		{"the mount itself", site, site, false, true},
		{"one that is yet to be made", site + "/later/token", site, false, true},
		{"a link into the mount", away + "/in", site, false, true},
		{"behind a link to a folder", away + "/keys/token", site, false, true},
		{"a link that a renewal may replace", site + "/out", site, false, true},
		{"another machine's, which is here", site + "/token", site, true, true},
		{"another machine's", site + "/later/token", site, true, false},
		{"beside the mount", site + "/token", site + "/sw", false, false},
		{"above the mount", site, site + "/sw", false, false},
		{"outside, by way of the mount", site + "/away/token", site, false, false},
	} {
		cfg := Config{Hide: []string{c.hide}}
		if c.elsewhere {
			cfg.Elsewhere = cfg.Hide
		}
		byTenant := newHost(t, cfg).CheckMounts(map[string]string{"/cvmfs/site": c.mount})
		cfg.Dir, cfg.Mounts = t.TempDir(), []string{c.mount}
		h, byHost := New(cfg)
		if byHost == nil {
			h.Close()
		}
		for _, err := range []error{byHost, byTenant} {
			if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), c.hide) {
				t.Errorf("%s: %v", c.name, err)
			}
		}
	}
	if _, err := New(Config{Dir: t.TempDir(), Hide: []string{"/usr/local/token"}}); !strings.Contains(fmt.Sprint(err), "they see /usr whole") {
		t.Errorf("among the system's files: %v", err)
	}
}

func TestASecretThatMovesIntoAMountStopsLaterJobs(t *testing.T) {
	site, away := open(t), t.TempDir()
	put(t, away+"/token", "secret")
	h := newHost(t, Config{Mounts: []string{site}, Hide: []string{away + "/token"}})
	put(t, site+"/token", "secret")
	relink(t, site+"/token", away+"/token")
	if c, err := h.Acquire(Tenant{User: "ada"}); !HostAtFault(err) {
		h.Release(c)
		t.Errorf("got %v", err)
	}
}

// A root pilot's jobs are kept out of its folder by its permissions, so this runs as the one account of a namespace.
func TestJobsFoldersInAMountAreRefusedUnlessOneAboveThemIsHidden(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	scratch := open(t)
	put(t, scratch+"/tess/token", "secret")
	cfg := Config{Dir: scratch + "/tess/a/cells", Private: scratch + "/tess/a", Mounts: []string{scratch}}
	if _, err := New(cfg); !strings.Contains(fmt.Sprint(err), "both --dir and --hide") {
		t.Fatalf("got %v", err)
	}
	cfg.Hide = []string{scratch + "/tess", scratch + "/tess/token"}
	c := acquire(t, newHost(t, cfg), "ada")
	must(t, c.Ready())
	put(t, scratch+"/tess/token", "secret")
	put(t, scratch+"/tess/late/job", "secret")
	put(t, scratch+"/late", "late")
	look := "cd " + scratch + "; ls -A tess; cat tess/token tess/late/job; unshare -Urm sh -c 'umount -l tess; mount --bind . /mnt || mount --bind . /tmp; ls tess /tmp/tess/token' | grep token; cat late"
	if got := shell(t, c, look); got != "late" {
		t.Errorf("a job reads %q", got)
	}
}

func TestARunningJobSeesAMountAsTheHostDoes(t *testing.T) {
	data := open(t)
	put(t, data+"/v1/runs", "old")
	must(t, MkdirAll(data+"/exp"))
	relink(t, "../v1", data+"/exp/calib")
	relink(t, "v1", data+"/latest")
	grid := data + "/grid"
	c := acquire(t, newHost(t, Config{Dir: grid + "/cells", Private: grid, Mounts: []string{data}, Hide: []string{grid}}), "ada")
	must(t, c.Ready())
	put(t, data+"/v2/runs", "new")
	relink(t, "../v2", data+"/exp/calib")
	relink(t, "v2", data+"/latest")
	must(t, os.RemoveAll(data+"/v1"))
	if got := shell(t, c, "cd "+data+"; cat exp/calib/runs latest/runs"); got != "newnew" || c.Outdated(0) != nil {
		t.Errorf("a job reads %q, and its run gives %v", got, c.Outdated(0))
	}
}

// tess.map builds its view of the caller's files in this way, and Apptainer its image's.
func TestAProgramMayBuildARootOfItsOwn(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	const build = `mkdir r; mount -t tmpfs t r; cd r; mkdir old job; mount --rbind /job job; for d in /usr /bin /lib /lib64; do [ ! -e $d ] || { mkdir .$d; mount --rbind $d .$d; }; done; pivot_root . old; ls /job/work`
	if got := shell(t, c, "PATH=$PATH:/usr/sbin:/sbin unshare -Urm sh -ec '"+build+"'"); got != "r" {
		t.Errorf("got %q", got)
	}
}

func TestTheSettingsFolderKeepsItsSecretsOnAnyDisk(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	must(t, mountEmpty("/etc", 0o755))
	must(t, errors.Join(MkdirAll("/etc/volume"), mountEmpty("/etc/volume", 0o755)))
	put(t, "/etc/volume/notes", "notes")
	put(t, "/etc/tess/key", "secret")
	for _, hide := range [][]string{nil, {"/etc/late.token"}} {
		h := newHost(t, Config{Hide: hide})
		must(t, h.CheckMounts(nil))
		box := acquire(t, h, "ada")
		must(t, box.Ready())
		must(t, os.Rename("/etc/tess", fmt.Sprint("/etc/old", len(hide))))
		put(t, "/etc/tess/key", "secret")
		for _, path := range hide {
			put(t, path, "secret")
		}
		if got := shell(t, box, "cd /etc; cat tess/key late.token volume/notes"); got != "notes" {
			t.Errorf("a job reads %q", got)
		}
	}
}

func TestAnACLThatLetsJobsInIsHeeded(t *testing.T) {
	dir := t.TempDir()
	if os.Geteuid() == nobody || os.Getegid() == nobody {
		t.Skip("the files are nobody's")
	}
	for _, c := range []struct {
		tag, perm, mask, others byte
		want                    os.FileMode
	}{{2, 5, 5, 0, 0}, {8, 5, 5, 0, 0}, {2, 5, 1, 0, 4}, {2, 0, 5, 5, 5}} {
		entry := func(tag, perm byte) []byte { return []byte{tag, 0, perm, 0, 0xfe, 0xff, 0, 0} }
		named := append(entry(c.tag, c.perm), entry(4, 5)...)
		if c.tag == 8 {
			named = append(entry(4, 5), entry(c.tag, c.perm)...)
		}
		acl := append(append(append(append([]byte{2, 0, 0, 0}, entry(1, 7)...), named...), entry(16, c.mask)...), entry(32, c.others)...)
		if err := unix.Setxattr(dir, "system.posix_acl_access", acl, 0); err != nil {
			t.Skip("no ACLs:", err)
		}
		if got := (identity{Demote: true}).closed(dir); got != c.want {
			t.Errorf("%+v: %o is closed", c, got)
		}
	}
}

// bindFile shows at target a new file with text, and returns that file's own name.
func bindFile(t *testing.T, target, text string) string {
	t.Helper()
	source := t.TempDir() + "/source"
	put(t, source, text)
	put(t, target, "")
	must(t, unix.Mount(source, target, "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) })
	return source
}

// mountSilent mounts a disk that hangs until the returned file is closed, and is dead from then on.
func mountSilent(t *testing.T, dir string) *os.File {
	t.Helper()
	must(t, os.Mkdir(dir, 0o755))
	fuse, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err == nil {
		t.Cleanup(func() { fuse.Close() })
		err = unix.Mount("silent", dir, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", fuse.Fd()))
	}
	if err != nil {
		t.Skip("no FUSE:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return fuse
}

func TestAHungDiskInAMountHoldsUpNoSandbox(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	data := t.TempDir()
	put(t, data+"/notes", "notes")
	mountSilent(t, data+"/disk")
	h := newHost(t, Config{Dir: data + "/own/cells", Private: data + "/own", Mounts: []string{data}, Hide: []string{data + "/own"}})
	for _, software := range []map[string]string{nil, {data + "/tools": t.TempDir()}} { // with which the disk is an entry of a rebuilt folder
		box, err := h.Acquire(Tenant{User: "ada", Software: software})
		must(t, err)
		if got := shell(t, box, "cd "+data+"; ls own; cat notes; grep -q '"+data+"/disk ro' /proc/self/mountinfo || echo no disk"); got != "notes" {
			t.Errorf("a job reads %q", got)
		}
		h.Release(box)
	}
}
