package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

// A bareSite has a factory and a token, and its pilots have no tess.
type bareSite struct {
	*gridtest.Grid
	name, tmp string
}

func newBareSite(t *testing.T, g *gridtest.Grid, name string, behindGateway bool) bareSite {
	s := bareSite{g.With(t), name, t.TempDir()}
	serve := func(args ...string) {
		cmd := s.Command(t.Context(), args...)
		cmd.Env, cmd.Stderr = append(cmd.Environ(), "TMPDIR="+s.tmp, "XDG_CACHE_HOME="+s.tmp), t.Output()
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() })
	}
	s.Run("admin", "token", "issue", "site", name, "--save", "site.token")
	proxy := ""
	if behindGateway {
		address := must(node.FreeAddresses(1))[0]
		serve("gateway", "--join", "@site.token", "--listen", address)
		proxy = "http://" + address
	}
	s.Write(s.Work, "site.yaml", fmt.Appendf(nil, `{join: "@site.token", backend: local, max_pilots: 1, cycle: 200ms, join_within: 2m,
  pilot: {program: auto, cores: 1, idle: 2s, proxy: %q, args: [--any-user]}}`, proxy))
	serve("factory", "--config", "site.yaml")
	return s
}

// running returns the hash of the build that the site's pilot runs, if it has one.
func (s bareSite) running() string {
	for _, link := range must(filepath.Glob("/proc/[0-9]*/exe")) {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, s.tmp+"/") {
			return filepath.Base(filepath.Dir(path))
		}
	}
	return ""
}

// runs has a new pilot do a job, and demands that it is of the build.
func (s bareSite) runs(t *testing.T, build []byte) {
	t.Helper()
	s.Eventually("the last pilot leaves", func() bool { return s.running() == "" })
	task, got := s.Run("submit", "--site", s.name, "--memory", "100MB", "--disk", "100MB", "--", "sleep", "1"), ""
	s.Eventually("a pilot starts", func() bool { got = s.running(); return got != "" })
	if want := fmt.Sprintf("%x", sha256.Sum256(build)); got != want {
		t.Fatalf("%s runs %s, not %s", s.name, got, want)
	}
	s.Run("wait", task, "--timeout", "2m")
}

func TestPilotsBringTheReleaseOfTheirSite(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	shape := gridtest.Small()
	shape.Regions, shape.Pilots = 2, 0
	g := gridtest.Start(t, shape)
	near, walled := newBareSite(t, g, "r0-s0", false), newBareSite(t, g, "r1-s0", true)
	g.Eventually("the check asks for a release", func() bool {
		out, errs, _ := g.Try("grid", "--check")
		return strings.Count(out+errs, "tess admin release set") == 2
	})
	old := must(os.ReadFile(gridtest.Build(t)))
	next := append(old[:len(old):len(old)], "another build"...)
	for name, content := range map[string][]byte{"old": old, "next": next, "short": old[:len(old)/3], "empty": nil} {
		g.Write(g.Work, name, content)
	}
	g.Run("admin", "release", "add", "1", "old")
	g.Run("admin", "release", "add", "2", "next")
	g.Run("admin", "release", "set", "1")
	g.Run("admin", "release", "set", "2", "--site", near.name)
	for args, cause := range map[string]string{
		"add 3 short": "not a whole build", "add 3 empty": "not a whole build", "add 3 /bin/sh": "not a whole build", "add 1 next": "never changes",
		"set 3": "no release", "set 2 --site nowhere": "no site", "set 2 --site=": "names no site", "remove 1": "in use", "remove 2": "in use", "remove 3": "no release",
	} {
		if _, errs, code := g.Try(strings.Fields("admin release " + args)...); code == 0 || !strings.Contains(errs, cause) {
			t.Errorf("%s exited %d: %s", args, code, errs)
		}
	}
	near.runs(t, next)
	walled.runs(t, old)

	// The site goes back, with one relay down.
	g.Kill("r0-relay-0")
	g.Run("admin", "release", "set", "1")
	g.Run("admin", "release", "remove", "2")
	near.runs(t, old)

	// The other relay's copy rots, and the worker has none.
	g.Write(filepath.Join(g.Process("r0-relay-1").Dir, "builds", fmt.Sprintf("%x", sha256.Sum256(old))), api.BuildMember, []byte("rot"))
	if err := os.RemoveAll(filepath.Join(near.tmp, fmt.Sprint("tess-builds-", os.Getuid()))); err != nil {
		t.Fatal(err)
	}
	near.runs(t, old)
}
