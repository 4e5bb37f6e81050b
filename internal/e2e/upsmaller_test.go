package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/waittest"
)

func TestUpWithFewerRegionsKeepsTheirJobsSaves(t *testing.T) {
	t.Parallel()
	program, dir := gridtest.Build(t), filepath.Join(t.TempDir(), "grid")
	t.Cleanup(func() { _ = localgrid.Down(dir) })
	run := func(args ...string) string {
		t.Helper()
		cmd := exec.Command(program, args...)
		cmd.Env, cmd.Stderr = append(cmd.Environ(), "TESS_CONFIG="+localgrid.ConfigPath(dir)), t.Output()
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("tess %v: %v", args, err)
		}
		return strings.TrimSpace(string(out))
	}
	shared := t.TempDir()
	must(0, errors.Join(os.Chmod(shared, 0o755), os.Chmod(filepath.Dir(shared), 0o755)))
	run("up", "--dir", dir, "--detach", "--regions", "2", "--caches", "1", "--pilots", "1", "--lease", "6s", "--mount", shared)
	run("admin", "site", "drain", "r0-s0")
	// The save is too large to be copied out of its region unasked.
	task := run("submit", "--checkpoint", "state", "--save-every", "1s", "--discard-files", "--", "sh", "-c",
		`test -e "$0"/end && exec test -f state; trap 'head -c 20000000 /dev/urandom >state; exit 85' TERM; while :; do sleep 0.1; done`, shared)
	seen := map[string]bool{}
	waittest.Until(t, "some saves, so that one is whole", func() bool {
		for _, name := range must(filepath.Glob(dir + "/*/r1-cache-0/checkpoints/*")) {
			seen[name] = true
		}
		return len(seen) > 3
	})
	run("down", "--dir", dir)
	must(0, os.WriteFile(shared+"/end", nil, 0o644))
	run("up", "--dir", dir, "--detach", "--regions", "1")
	run("admin", "site", "resume", "r0-s0")
	run("wait", "--timeout", "3m", task)
}
