package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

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

func TestBoundFilesMayBeRenewedOnTheHost(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	site := t.TempDir()
	token, notes := bindFile(t, site+"/token", "secret"), bindFile(t, site+"/notes", "notes")
	h := newHost(t, Config{Mounts: []string{site}, Hide: []string{site + "/token"}})
	must(t, h.CheckMounts(nil))
	running := acquire(t, h, "ada")
	must(t, running.Ready())
	put(t, token, "renewed")
	put(t, notes, "unseen by the pilot too")
	for _, user := range []string{"", "bob", "carol"} {
		box := running
		if user != "" {
			box = acquire(t, h, user)
		}
		if got := shell(t, box, "cd "+site+"; cat token notes"); got != "notes" {
			t.Errorf("the job of %q reads %q", user, got)
		}
	}
	must(t, unix.Unmount(site+"/token", 0))
	put(t, site+"/token", "plain")
	if got := shell(t, running, "cat "+site+"/token"); got != "" {
		t.Errorf("once it is no mount point, a job reads %q", got)
	}
}

func TestABoundSecretThatCanOnlyBeCoveredIsRefused(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	site := t.TempDir()
	bindFile(t, site+"/token", "secret")
	put(t, site+"/notes", "notes")
	h := newHost(t, Config{Dir: apart(t) + "/cells", Mounts: []string{site}, Hide: []string{site + "/token"}})
	if err := h.CheckMounts(nil); !strings.Contains(fmt.Sprint(err), "another file system") {
		t.Errorf("the check gives %v", err)
	}
}

func TestAKubernetesItemInASubfolderStaysHidden(t *testing.T) {
	volume := t.TempDir()
	renew := func(version string) {
		put(t, volume+"/"+version+"/tess/a/token", "secret")
		relink(t, version, volume+"/..data")
	}
	renew("..1")
	relink(t, "..data/tess", volume+"/tess")
	must(t, os.Chmod(volume, 0o755))
	cfg := Config{Dir: apart(t) + "/cells", Mounts: []string{volume}, Hide: []string{volume + "/tess/a/token"}}
	h := newHost(t, cfg)
	must(t, h.CheckMounts(nil))
	box := acquire(t, h, "ada")
	must(t, box.Ready())
	renew("..2")
	if got := shell(t, box, "grep -Rh secret "+volume); got != "" {
		t.Errorf("a job reads %q", got)
	}
	put(t, volume+"/..2/tess/settings", "for jobs")
	if h.CheckMounts(nil) == nil {
		t.Error("a volume that has other files is not refused")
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

func TestAFolderThatChangesAfterTheStartStillKeepsItsSecret(t *testing.T) {
	site := t.TempDir()
	put(t, site+"/token", "secret")
	put(t, site+"/notes", "notes")
	h := newHost(t, Config{Mounts: []string{site}, Hide: []string{site + "/token"}})
	must(t, h.CheckMounts(nil))
	crowd(t, site)
	box := acquire(t, h, "ada")
	must(t, box.Ready())
	put(t, site+"/token", "renewed")
	if got := shell(t, box, "cd "+site+"; cat token notes"); got != "notes" {
		t.Errorf("in a folder that has grown, a job reads %q", got)
	}

	alone := t.TempDir()
	put(t, alone+"/keys/token", "secret")
	must(t, os.Chmod(alone, 0o755))
	h = newHost(t, Config{Dir: apart(t) + "/cells", Mounts: []string{alone}, Hide: []string{alone + "/keys/token"}})
	must(t, h.CheckMounts(nil))
	put(t, alone+"/keys/notes", "notes")
	box, err := h.Acquire(Tenant{User: "ada"})
	if err == nil {
		h.Release(box)
	}
	if !strings.Contains(fmt.Sprint(err), "cannot keep") {
		t.Errorf("a sandbox that could not keep the secret gives %v", err)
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

func TestAPilotThatStartsInANewFolderAboveStaysHidden(t *testing.T) {
	scratch := t.TempDir()
	put(t, scratch+"/data", "data")
	must(t, errors.Join(MkdirAll(scratch+"/1"), MkdirAll(scratch+"/kept")))
	c := acquire(t, newHost(t, Config{Dir: scratch + "/1/a", Mounts: []string{scratch}, Crowd: scratch + "/1", Others: func() []string { return nil }}), "ada")
	must(t, c.Ready())
	put(t, scratch+"/2/b/job", "secret")
	put(t, scratch+"/kept/b/job", "secret")
	if got := shell(t, c, "cd "+scratch+"; cat data */b/job"); got != "data" {
		t.Errorf("a job reads %q", got)
	}
}
