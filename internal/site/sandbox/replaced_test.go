package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNamesNeedNotBeUTF8(t *testing.T) {
	site, far := t.TempDir(), apart(t)
	put(t, site+"/M\xfcller/n", "n")
	put(t, site+"/token", "secret")
	put(t, far+"/M\xfcller/keys/token", "secret")
	put(t, far+"/M\xfcller/notes", "notes")
	h := newHost(t, Config{Dir: t.TempDir() + "/\xfc", Mounts: []string{site, far}, Hide: []string{site + "/token", far + "/M\xfcller/keys"}})
	if got := shell(t, acquire(t, h, "ada"), "cat "+site+"/*/n "+far+"/*/keys/token "+far+"/M\xfcller/notes"); got != "nnotes" {
		t.Errorf("a job reads %q", got)
	}
}

func TestWhatIsBoundFromARemovedFileFailsOnlyWhoOpensIt(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	site := t.TempDir()
	put(t, site+"/token", "secret")
	put(t, site+"/notes", "notes")
	large, socket := bindFile(t, site+"/large", strings.Repeat("x", mostCopied+1)), t.TempDir()+"/socket"
	put(t, site+"/socket", "")
	must(t, errors.Join(unix.Mknod(socket, unix.S_IFSOCK|0o666, 0), unix.Mount(socket, site+"/socket", "", unix.MS_BIND, "")))
	defer unix.Unmount(site+"/socket", unix.MNT_DETACH) //nolint:errcheck // the namespace ends with the test
	must(t, errors.Join(os.Remove(large), os.Remove(socket)))
	box := acquire(t, newHost(t, Config{Mounts: []string{site}, Hide: []string{site + "/token"}}), "ada")
	want := fmt.Sprintf("notes refused %d", mostCopied+1)
	if got := shell(t, box, "cd "+site+"; cat notes; cat large || printf ' refused '; test -S socket && stat -c %s large"); got != want {
		t.Errorf("a job reads %q", got)
	}
}

func TestAFolderThatOnlyJobsMayEnterIsRefused(t *testing.T) {
	if who, _ := currentIdentity(); !who.Demote {
		t.Skip("it needs root")
	}
	for name, site := range map[string]string{"rebuilt": t.TempDir(), "covered": apart(t)} {
		put(t, site+"/exp/keys/token", "secret")
		put(t, site+"/exp/notes", "notes")
		cfg := Config{Dir: t.TempDir(), Mounts: []string{site}, Hide: []string{site + "/exp/keys"}}
		must(t, errors.Join(os.Chmod(site+"/exp", 0o750), os.Chown(site+"/exp", 3_000_001, 3_000_001)))
		if got := shell(t, acquire(t, newHost(t, cfg), "ada"), "cat "+site+"/exp/keys/token "+site+"/exp/notes"); got != "" {
			t.Errorf("%s and closed to jobs: one reads %q", name, got)
		}
		cfg.Dir = t.TempDir()
		must(t, os.Chown(site+"/exp", 3_000_001, nobody))
		h, err := New(cfg)
		if err == nil {
			h.Close()
		}
		if !strings.Contains(fmt.Sprint(err), "setfacl") {
			t.Errorf("%s and open to jobs: %v", name, err)
		}
		must(t, os.Chown(site+"/exp", 0, nobody))
		if got := shell(t, acquire(t, newHost(t, cfg), "ada"), "cat "+site+"/exp/keys/token "+site+"/exp/notes"); got != "notes" {
			t.Errorf("%s and open to root too: a job reads %q", name, got)
		}
	}
}

func TestSoftwareIsBlamedOnlyIfASandboxCanBeBuiltWithoutIt(t *testing.T) {
	h, gone := newHost(t, Config{}), t.TempDir()+"/gone"
	hostAtFault := func(software string) bool {
		c, err := h.Acquire(Tenant{User: "ada", Software: map[string]string{"/opt/tools": software}})
		must(t, err)
		defer h.Release(c)
		if err = c.Ready(); err == nil {
			t.Fatal("it was built")
		}
		return HostAtFault(err)
	}
	if hostAtFault(gone) {
		t.Error("the host is blamed for the software")
	}
	h.system = append(h.system, mount{Source: gone, Target: "/site"})
	if !hostAtFault(t.TempDir()) {
		t.Error("the software is blamed for the host")
	}
}
