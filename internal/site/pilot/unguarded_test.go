package pilot

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// No pilot here has an invitation, so one that does not refuse fails later, for that.
func TestAPilotThatCannotGuardJobsWorksOnlyIfItsSiteSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		banned, remedy string
		cfg            Config
		refuses        bool
	}{
		"no tracer":          {"ptrace", "--no-tracing", Config{}, true},
		"no tracer, by wish": {"ptrace", "--no-tracing", Config{NoTracing: true}, false},
		"no tracer, allowed": {"ptrace", "--no-tracing", Config{Unguarded: true}, false},
		"no fence":           {"connect", "--lend-metadata", Config{}, true},
		"no fence, by wish":  {"connect", "--lend-metadata", Config{Unbarred: true}, false},
		"no fence, allowed":  {"connect", "--lend-metadata", Config{Unguarded: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			if !underBan(t, c.banned) {
				return
			}
			c.cfg.Dir, c.cfg.AnyUser, c.cfg.NoNamespaces = t.TempDir(), true, true
			p, err := New(c.cfg)
			if err != nil {
				t.Fatal(err)
			}
			defer p.Close()
			if err := p.Run(t.Context()); err == nil || strings.Contains(err.Error(), c.remedy) != c.refuses {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}

// underBan reports whether the test's process is forbidden a call. If not, it runs the test again in one that is.
func underBan(t *testing.T, call string) bool {
	if os.Getenv("PILOT_BANNED") != "" {
		return true
	}
	runtime.LockOSThread() // so that the thread and its filter end with the test
	filter := seccomp.Build([]seccomp.Rule{{Call: call, Action: seccomp.Fail(unix.EPERM)}})
	_ = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // or the next fails
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(filter))); errno != 0 {
		t.Skip(errno)
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), "PILOT_BANNED=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}
