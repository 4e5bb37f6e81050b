package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// inOwnNamespaces reports whether the test has user and mount namespaces of its own, in which it
// may mount and set limits. If not, it runs the test again in some.
func inOwnNamespaces(t *testing.T) bool {
	t.Helper()
	if os.Getenv("SANDBOX_UNSHARED") != "" {
		return true
	}
	newHost(t, Config{})
	again := exec.Command("unshare", "-Urm", os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), "SANDBOX_UNSHARED=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

// starve has allow give more and more of something, until New succeeds. It must then isolate.
func starve(t *testing.T, dir string, allow func(n int)) {
	t.Helper()
	var h *Host
	var err error
	for n := range 100 {
		allow(n)
		if h, err = New(Config{Dir: dir}); err == nil {
			defer h.Close()
			if n == 0 || h.Isolation() != nil {
				t.Fatalf("a host started with %d to spare; its isolation: %v", n, h.Isolation())
			}
			return
		}
	}
	t.Fatal("no host started:", err)
}

func TestASitesBanOnFiltersIsARefusalToTrace(t *testing.T) {
	if refused, err := tracingTrial.try(); refused != nil || err != nil {
		t.Skip(refused, err)
	}
	for name, action := range map[string]uint32{
		"an error": seccomp.Fail(unix.EPERM), "the thread's end": unix.SECCOMP_RET_KILL_THREAD, "the process's end": unix.SECCOMP_RET_KILL_PROCESS,
	} {
		t.Run(name, func(t *testing.T) {
			runtime.LockOSThread() // so that the thread ends with the test
			must(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
			banCalls(t, unix.BPF_JEQ, unix.SYS_SECCOMP, action, 0)
			t.Chdir(t.TempDir()) // for a core dump
			if refused, err := tracingTrial.try(); refused == nil || err != nil {
				t.Errorf("the refusal is %v, and the error %v", refused, err)
			}
		})
	}
}

func TestAFullDiskIsNoReasonToRunUnisolated(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	dir := t.TempDir()
	must(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "nr_inodes=1"))
	defer func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) }()
	starve(t, dir+"/cells", func(n int) { must(t, unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", 1+n))) })
}

func TestALackOfDescriptorsIsNoReasonToRunUnisolated(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	newHost(t, Config{}).Close() // Go's poller dies if it cannot start
	limit := func(n int) { must(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: uint64(n), Max: 500})) }
	starve(t, t.TempDir(), func(n int) {
		limit(500)
		open, err := os.ReadDir("/proc/self/fd") // counted each time, since Go leaks two when clone fails
		must(t, err)
		limit(len(open) + n)
	})
}

func TestOnlyALimitOfZeroForbidsNamespaces(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	const limit = "/proc/sys/user/max_user_namespaces"
	if err := os.WriteFile(limit, []byte("0"), 0); err != nil {
		t.Skip(err)
	}
	wantUnisolated(t, "user.max_user_namespaces is 0")
	must(t, os.WriteFile(limit, []byte("1"), 0))
	acquire(t, newHost(t, Config{}), "ada")
	if h, err := New(Config{Dir: t.TempDir()}); err == nil {
		t.Errorf("a host started while the only namespace was in use; its isolation: %v", h.Isolation())
	}
}

// Containers cover parts of /proc, and the kernel then allows no new one.
func TestACoveredProcForbidsSandboxes(t *testing.T) {
	if inOwnNamespaces(t) {
		must(t, unix.Mount("/dev/null", "/proc/uptime", "", unix.MS_BIND, ""))
		wantUnisolated(t, "mount /proc")
	}
}

func wantUnisolated(t *testing.T, why string) {
	t.Helper()
	h, err := New(Config{Dir: t.TempDir()})
	must(t, err)
	defer h.Close()
	if !strings.Contains(fmt.Sprint(h.Isolation()), why) {
		t.Errorf("isolation: %v, want %q", h.Isolation(), why)
	}
}
