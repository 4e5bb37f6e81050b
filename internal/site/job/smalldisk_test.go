package job

import (
	"cmp"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// onSmallDisk runs the test again in a process whose TMPDIR is a file system of 16 MiB, and reports whether this is that process.
func onSmallDisk(t *testing.T) bool {
	const inside = "TESS_TEST_SMALL_DISK"
	if os.Getenv(inside) != "" {
		return true
	}
	dir := t.TempDir()
	flags := []string{"--mount", "sh", "-c", `mount -t tmpfs -o size=16m tmpfs "$0" && exec "$@"`, dir}
	if os.Getuid() != 0 {
		flags = append([]string{"--map-root-user"}, flags...)
	}
	if out, err := exec.CommandContext(t.Context(), "unshare", append(flags, "true")...).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	must(t, os.Chmod(filepath.Dir(dir), 0o755))
	again := exec.CommandContext(t.Context(), "unshare", append(flags, os.Args[0], "-test.run=^"+t.Name()+"$")...)
	again.Env = append(os.Environ(), inside+"=1", "TMPDIR="+dir, "GOTMPDIR="+dir)
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	return false
}

func TestADiskThatFillsWhileThePilotDoesNotLookSpoilsARun(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	m, ballast := newMachine(t, untraced), filepath.Join(t.TempDir(), "ballast")
	m.runner.disk.nextLook = time.Now().Add(time.Hour)
	m.runDisturbed(shell(pause), Options{}, func(a *Attempt) {
		seen := a.box.Watch()
		f, err := os.Create(ballast)
		must(t, err)
		must(t, syscall.Fallocate(int(f.Fd()), 0, 0, a.box.DiskRoom()+512<<10))
		for end := time.Now().Add(time.Minute); !seen().Has(trace.DiskFailed) && time.Now().Before(end); {
			time.Sleep(diskLook)
		}
		must(t, cmp.Or(f.Close(), os.Remove(ballast)))
	}).ends(machineAtFault, "disk is full")
	m.run(shell("echo fine")).gives(map[string]string{"stdout": "fine\n"})
}

func TestADiskThatTheLastWriteFillsSpoilsARun(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	boxes := newMachine(t, untraced).runner.cfg.Sandboxes
	box, err := boxes.Acquire(sandbox.Tenant{User: "ada"})
	must(t, err)
	defer boxes.Release(box)
	for range 5 { // a regular look may come in time for one
		seen := box.Watch()
		_, err := box.Run(t.Context(), sandbox.Command{Args: []string{"/bin/sh", "-c", "exec /usr/bin/head -c 20000000 /dev/zero >out"}, Stdout: io.Discard, Stderr: io.Discard})
		must(t, cmp.Or(err, box.Clear()))
		if !seen().Has(trace.DiskFailed) {
			t.Error("the sandbox has not seen the disk full")
		}
	}
}
