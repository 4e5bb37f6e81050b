package pilot_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
)

func TestPilotThatStartedOnAFullDiskWorksOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onFullDisk := []string{"-Urm", "sh", "-c", `mount -t tmpfs -o size=16m tmpfs "$0" && fallocate -l 16M "$0/filler" && exec "$@"`, dir}
	if out, err := exec.Command("unshare", append(onFullDisk, "true")...).CombinedOutput(); err != nil {
		t.Skipf("cannot make a full disk: %v: %s", err, out)
	}
	g := startGrid(t, 0)
	args := g.Command(t.Context(), "pilot", "--join", "@"+localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"), "--dir", dir, "--no-namespaces", "--any-user").Args
	pilot := exec.CommandContext(t.Context(), "unshare", slices.Concat(onFullDisk, args)...)
	pilot.Stderr = t.Output()
	must(t, pilot.Start())
	t.Cleanup(func() { _ = pilot.Wait() })
	awaitPilots(t, g, 0, 1)
	task := g.Run("submit", "--count", "3", "--disk", "4MB", "--memory", "100MB", "--", "echo", "{job}")
	must(t, os.Remove(fmt.Sprintf("/proc/%d/root%s/filler", pilot.Process.Pid, dir)))
	checkEach(t, g, task, 3, func(string) bool { return true })
}
