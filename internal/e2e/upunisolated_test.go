package e2e

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestUpRunsOnlyTheAdminsJobsWhereItCannotIsolateThem(t *testing.T) {
	t.Parallel()
	program, work := gridtest.Build(t), t.TempDir()
	dir := filepath.Join(work, "grid")
	// A user namespace of the test's own can forbid any more. A machine that refuses that one forbids them already.
	up := []string{program, "up", "--dir", dir, "--detach", "--regions", "1", "--caches", "1", "--pilots", "1"}
	if exec.Command("unshare", "-Ur", "true").Run() == nil {
		up = append([]string{"unshare", "-Ur", "sh", "-c", `echo 0 > /proc/sys/user/max_user_namespaces && exec "$@"`, "sh"}, up...)
	}
	run := func(words ...string) string {
		t.Helper()
		cmd := exec.Command(words[0], words[1:]...)
		cmd.Env = append(cmd.Environ(), "TESS_CONFIG="+localgrid.ConfigPath(dir))
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", words, err, out)
		}
		return string(out)
	}
	t.Cleanup(func() { run(program, "down", "--dir", dir) })
	if said := run(up...); !strings.Contains(said, "only the admin's jobs run") {
		t.Errorf("it says %q", said)
	}
	for _, p := range must(localgrid.ReadProcesses(dir)) {
		if argv := strings.Join(p.Argv, " "); p.Role == localgrid.Pilot && (strings.Contains(argv, "--any-user") || !strings.Contains(argv, "--fallback-user admin")) {
			t.Errorf("a pilot runs as %s", argv)
		}
	}
	bob, ran := filepath.Join(work, "bob.yaml"), filepath.Join(work, "ran")
	run(program, "admin", "token", "issue", "user", "bob", "--save", bob)
	run(program, "submit", "--config", bob, "--", "touch", ran)
	run(program, "submit", "--wait", "--count", "10", "--", "test", "!", "-e", ran)
	if why := run(program, "why", "--config", bob, "1"); !strings.Contains(why, "serve another user") {
		t.Errorf("bob is told %q", why)
	}

	run(program, "down", "--dir", dir)
	run(append(up, "--any-user")...)
	run(program, "wait", "--config", bob, "1")
}

func TestAPilotOfUpThatLosesItsNamespacesServesOnlyTheAdmin(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	pilot := named(g, localgrid.Pilot)[0]
	g.Kill(pilot)
	theirs := g.As("bob").Run("submit", "--", "true")
	cmd := g.Command(t.Context(), append(g.Process(pilot).Argv[1:], "--any-user=false", "--fallback-user", "admin", "--no-namespaces")...)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	g.Run("submit", "--wait", "--count", "10", "--", "true")
	for job, err := range g.Admin.Jobs(t.Context(), must(strconv.ParseUint(theirs, 10, 64)), "committed") {
		t.Errorf("another user's job has run: %v, %v", job, err)
	}
}
