package sandbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// rebuilding returns a sandbox in which dir is rebuilt, to make room for software.
func rebuilding(t *testing.T, h *Host, dir string) *Sandbox {
	c, err := h.Acquire(Tenant{User: "ada", Software: map[string]string{dir + "/tools": t.TempDir()}})
	must(t, err)
	t.Cleanup(func() { h.Release(c) })
	return c
}

func TestNamesNeedNotBeUTF8(t *testing.T) {
	site := open(t)
	put(t, site+"/M\xfcller/n", "n")
	grid := site + "/\xfc"
	h := newHost(t, Config{Dir: grid + "/cells", Private: grid, Mounts: []string{site}, Hide: []string{grid}})
	if got := shell(t, rebuilding(t, h, site), "cat "+site+"/*/n; ls "+grid); got != "n" {
		t.Errorf("a job reads %q", got)
	}
}

func TestAHiddenFolderThatOnlyJobsCanReachIsRefused(t *testing.T) {
	if who, _ := currentIdentity(); !who.Demote {
		t.Skip("it needs root")
	}
	site := open(t)
	grid := site + "/exp/grid"
	must(t, errors.Join(MkdirAll(grid), os.Chmod(site+"/exp", 0o750), os.Chown(site+"/exp", 3_000_001, nobody)))
	if _, err := New(Config{Dir: t.TempDir(), Private: grid, Mounts: []string{site}, Hide: []string{grid}}); !strings.Contains(fmt.Sprint(err), "setfacl") {
		t.Errorf("got %v", err)
	}
}

func TestWhatIsBoundFromARemovedFileFailsOnlyWhoOpensIt(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	site := t.TempDir()
	put(t, site+"/notes", "notes")
	large, socket := bindFile(t, site+"/large", strings.Repeat("x", mostCopied+1)), t.TempDir()+"/socket"
	put(t, site+"/socket", "")
	must(t, errors.Join(unix.Mknod(socket, unix.S_IFSOCK|0o666, 0), unix.Mount(socket, site+"/socket", "", unix.MS_BIND, "")))
	defer unix.Unmount(site+"/socket", unix.MNT_DETACH) //nolint:errcheck // the namespace ends with the test
	must(t, errors.Join(os.Remove(large), os.Remove(socket)))
	box := rebuilding(t, newHost(t, Config{Mounts: []string{site}}), site)
	want := fmt.Sprintf("notes refused %d", mostCopied+1)
	if got := shell(t, box, "cd "+site+"; cat notes; cat large || printf ' refused '; test -S socket && stat -c %s large"); got != want {
		t.Errorf("a job reads %q", got)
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

func TestWhatOutdatesARebuiltFolder(t *testing.T) {
	for script, want := range map[string]string{
		"rm -r other; mv notes old; touch calib/b":       "",
		"mv calib old; mv new calib; rm -r old":          "calib",
		"ln -sfn v1 latest; ln -sfn 2.log log; rm 1.log": "",
		"ln -sfn v2 latest; rm -r v1":                    "latest",
		"ln -sfn v2/runs runs":                           "",
		"ln -sfn v2/runs runs; rm v1/runs":               "runs",
		"rm -r v1":                                       "",
	} {
		site := open(t)
		for _, name := range []string{"calib/a", "other/a", "notes", "new/a", "v1/runs", "v2/runs", "1.log", "2.log"} {
			put(t, site+"/"+name, "1")
		}
		for name, to := range map[string]string{"latest": "v1", "runs": "v1/runs", "log": "1.log"} {
			relink(t, to, site+"/"+name)
		}
		c := rebuilding(t, newHost(t, Config{Mounts: []string{site}}), site)
		must(t, c.Ready())
		must(t, exec.Command("sh", "-ec", "cd "+site+"; "+script).Run())
		if err := c.Outdated(0); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want+" was replaced") {
			t.Errorf("%s: %v", script, err)
		}
	}
}

func TestNoProgramIsStartedThroughAFolderThatTheSupervisorHasOpen(t *testing.T) {
	top := open(t)
	put(t, top+"/site/n", "n")
	must(t, exec.CommandContext(t.Context(), "install", "-m", "755", "/bin/sh", top+"/sh").Run())
	c := rebuilding(t, newHost(t, Config{Mounts: []string{top + "/site"}}), top+"/site")
	for fd := 3; fd < 16; fd++ {
		shell(t, c, fmt.Sprintf(`printf '#!/proc/self/fd/%d/../sh\necho ran' >run; chmod +x run`, fd))
		var out strings.Builder
		_, err := c.Run(t.Context(), Command{Args: []string{"./run"}, Stdout: &out, Stderr: io.Discard})
		if must(t, err); out.Len() > 0 {
			t.Errorf("a program outside the mount ran through file %d", fd)
		}
	}
}
