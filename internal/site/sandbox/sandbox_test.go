package sandbox

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/waittest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newHost(t testing.TB, cfg Config) *Host {
	t.Helper()
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	cfg.MaxIdle = 64
	h, err := New(cfg)
	must(t, err)
	t.Cleanup(h.Close)
	if !cfg.NoNamespaces && h.Isolation() != nil {
		if exec.Command("unshare", "-Urmpf", "--mount-proc", "true").Run() == nil {
			t.Fatalf("this machine allows namespaces, but: %v", h.Isolation())
		}
		t.Skip(h.Isolation())
	}
	return h
}

func acquire(t *testing.T, h *Host, user string) *Sandbox {
	t.Helper()
	c, err := h.Acquire(Tenant{User: user})
	must(t, err)
	t.Cleanup(func() { h.Release(c) })
	return c
}

func script(text string, out io.Writer) Command {
	return Command{Args: []string{"sh", "-c", text}, Env: []string{"PATH=/usr/bin:/bin"}, Stdout: out, Stderr: io.Discard}
}

func shell(t *testing.T, c *Sandbox, text string) string {
	t.Helper()
	var out bytes.Buffer
	result, err := c.Run(t.Context(), script(text, &out))
	must(t, err)
	if result.StartError != "" {
		t.Fatal(result.StartError)
	}
	return strings.TrimSpace(out.String())
}

func bothModes(t *testing.T, test func(*testing.T, *Sandbox)) {
	for name, off := range map[string]bool{"namespaces": false, "plain": true} {
		t.Run(name, func(t *testing.T) { test(t, acquire(t, newHost(t, Config{NoNamespaces: off}), "ada")) })
	}
}

func TestProgramSeesOnlyWhatIsShared(t *testing.T) {
	top, elsewhere := t.TempDir(), t.TempDir()
	must(t, os.Chmod(top, 0o700))
	for _, file := range []string{"tool", "grid/token", "grid/client.yaml", "grid/software/lib"} {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(top, file)), 0o755))
		must(t, os.WriteFile(filepath.Join(top, file), []byte(file), 0o644))
	}
	must(t, os.WriteFile(elsewhere+"/notes", []byte("private"), 0o644))
	h := newHost(t, Config{
		Dir: top + "/grid/cells", Mounts: []string{top, top + "/grid/software"}, Private: top + "/grid", Hide: []string{top + "/grid", top + "/grid/token"},
	})
	other := acquire(t, h, "bob")
	shell(t, other, "echo x > mine; echo x > /tmp/mine; echo x > /dev/shm/mine")
	c := acquire(t, h, "ada")
	home, _ := os.UserHomeDir()
	for text, want := range map[string]string{
		"cat " + top + "/tool":                                  "tool",
		"cat " + top + "/grid/software/lib":                     "grid/software/lib",
		"ls " + top + "/grid":                                   "software",
		"cat " + top + "/grid/token " + elsewhere + "/*":        "",
		"cat /tmp/mine /dev/shm/mine mine":                      "",
		"cat " + other.Work() + "/mine":                         "",
		"ls /home /root; cat " + home + "/.profile":             "",
		"test -w /proc/sys/kernel/core_pattern || echo refused": "refused",
		"head -c 1 /etc/shadow":                                 "",
		"touch " + top + "/new || echo refused":                 "refused",
		"touch /usr/new || touch /new || echo refused":          "refused",
		"touch /job/in/new || echo refused":                     "refused",
		"set -- /proc/[0-9]*; echo $#":                          "2",
		"ls /proc/self/fd | wc -l":                              "4",
		"echo hello > /dev/stdout":                              "hello",
		"touch $HOME/a $TMPDIR/a /tmp/a && echo ok":             "ok",
	} {
		if got := shell(t, c, text); got != want {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
	must(t, c.Clear())
	if got := shell(t, c, "cat "+top+"/tool"); got != "tool" {
		t.Errorf("after Clear the mount reads %q", got)
	}
}

func TestTheHostsRootStaysCoveredInAProgramsOwnNamespace(t *testing.T) {
	dir, err := os.MkdirTemp("", "covered")
	must(t, err)
	defer os.RemoveAll(dir)
	must(t, errors.Join(os.Chmod(dir, 0o755), os.WriteFile(dir+"/notes", []byte("private"), 0o644)))
	c := acquire(t, newHost(t, Config{}), "ada")
	if shell(t, c, "unshare -Urm echo yes") != "yes" {
		t.Skip("programs cannot make namespaces here")
	}
	look := "cat " + dir + "/notes /../.." + dir + "/notes ../../../.." + dir + "/notes /proc/1/root" + dir + "/notes"
	for _, first := range []string{"true", "umount -l /", "mount --move / /tmp", "mount --rbind / /tmp; cd /tmp/job", "cd /; mount --rbind / /tmp; cd /tmp; pivot_root . tmp; umount -l /tmp"} {
		if got := shell(t, c, "PATH=$PATH:/usr/sbin:/sbin unshare -Urm sh -c '"+first+"; "+look+"; echo done'"); got != "done" {
			t.Errorf("after %s: %q", first, got)
		}
	}
}

func TestBadMountsAreRefused(t *testing.T) {
	grid := t.TempDir()
	for _, path := range []string{"/", grid, grid + "/absent"} {
		if _, err := New(Config{Dir: grid + "/cells", Private: grid, Mounts: []string{path}, Hide: []string{grid}}); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("mount %s: got %v", path, err)
		}
	}
}

func TestSandboxIsReusedEmptyAndOnlyByItsUser(t *testing.T) {
	h := newHost(t, Config{})
	first, err := h.Acquire(Tenant{User: "ada"})
	must(t, err)
	shell(t, first, "mkdir -p a/b $HOME/c; touch a/b/f /tmp/left $TMPDIR/left; chmod 0 a/b a $HOME .; for s in TERM SEGV ILL QUIT; do kill -$s 1; done")
	h.Release(first)
	if acquire(t, h, "bob") == first {
		t.Fatal("another user got the sandbox")
	}
	again := acquire(t, h, "ada")
	if got := shell(t, again, "find . $HOME $TMPDIR /tmp -mindepth 1 2>&1"); got != "" {
		t.Errorf("left behind: %s", got)
	}
}

func TestTheProbeServesOneFirstTenantThatNeedsNothingMore(t *testing.T) {
	h := newHost(t, Config{})
	probe := h.spare
	probe.expiry.Stop()
	for _, turn := range []struct {
		tenant Tenant
		gets   bool
	}{{Tenant{User: "ada", Image: t.TempDir()}, false}, {Tenant{}, true}, {Tenant{User: "bob"}, false}} {
		c, err := h.Acquire(turn.tenant)
		must(t, err)
		h.Release(c)
		if (c == probe) != turn.gets {
			t.Errorf("%+v got the probe: %v", turn.tenant, c == probe)
		}
	}
}

// sleepers counts the machine's processes that sleep for the given, unusual time.
func sleepers(seconds string) int {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	n := 0
	for _, file := range files {
		if args, _ := os.ReadFile(file); string(args) == "sleep\x00"+seconds+"\x00" {
			n++
		}
	}
	return n
}

func TestDaemonsEndWithTheirProgram(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		mark := fmt.Sprintf("600.%d", os.Getpid())
		shell(t, c, "(setsid sh -c 'touch up; exec sleep "+mark+"' &); until [ -e up ]; do sleep 0.01; done; sleep 0.05")
		if n := sleepers(mark); n != 0 {
			t.Errorf("%d processes left", n)
		}
	})
}

func TestKilledPilotLeavesNoProcess(t *testing.T) {
	if mark := os.Getenv("SANDBOX_MARK"); mark != "" {
		h := newHost(t, Config{Dir: os.Getenv("SANDBOX_DIR"), NoNamespaces: os.Getenv("SANDBOX_PLAIN") == "true"})
		shell(t, acquire(t, h, "ada"), "(setsid sleep "+mark+" &); sleep "+mark)
		return
	}
	for _, plain := range []bool{true, false} {
		newHost(t, Config{NoNamespaces: plain})
		mark := fmt.Sprintf("700.%d", os.Getpid())
		pilot := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		pilot.Env = append(os.Environ(), "SANDBOX_MARK="+mark, "SANDBOX_DIR="+t.TempDir(), fmt.Sprint("SANDBOX_PLAIN=", plain))
		must(t, pilot.Start())
		waittest.Until(t, "the job runs", func() bool { return sleepers(mark) == 2 })
		must(t, pilot.Process.Kill())
		_ = pilot.Wait()
		waittest.Until(t, "the job is gone", func() bool { return sleepers(mark) == 0 })
	}
}

// whenReady calls do once the program has printed a line.
func whenReady(t *testing.T, do func()) io.Writer {
	r, w := io.Pipe()
	t.Cleanup(func() { _ = w.Close() })
	go func() {
		_, _ = bufio.NewReader(r).ReadString('\n')
		do()
	}()
	return w
}

func TestTerminateAndKill(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		steering := make(chan Steer, 1)
		cmd := script("trap 'exit 85' TERM; echo ready; sleep 600 & wait", whenReady(t, func() { steering <- Steer{Signal: syscall.SIGTERM} }))
		cmd.Steering = steering
		result, err := c.Run(t.Context(), cmd)
		if err != nil || result.ExitCode != 85 || !result.Terminated {
			t.Errorf("terminated: %+v, %v", result, err)
		}
		ctx, kill := context.WithCancel(t.Context())
		result, err = c.Run(ctx, script("trap '' TERM; echo ready; sleep 600", whenReady(t, kill)))
		if err != nil || result.Signal != syscall.SIGKILL || result.Terminated {
			t.Errorf("killed: %+v, %v", result, err)
		}
		if got := shell(t, c, "echo next"); got != "next" {
			t.Errorf("the next program printed %q", got)
		}
	})
}

func TestProgramsHaveNoCapability(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		if got := shell(t, c, "awk '/Cap(Eff|Prm|Amb)|NoNewPrivs/ {printf \"%d\", $2 != 0}' /proc/self/status"); got != "0001" {
			t.Errorf("got %s", got)
		}
	})
}

func TestMemoryLimit(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		const hold = `x=$(head -c 30000000 /dev/zero | tr '\0' x); `
		cmd := script(hold+"sleep 600", io.Discard)
		cmd.Memory = 10 << 20
		if result, err := c.Run(t.Context(), cmd); err != nil || !result.OutOfMemory || result.PeakMemory <= cmd.Memory {
			t.Errorf("over the limit: %+v, %v", result, err)
		}
		cmd = script(hold+"for i in 1 2 3 4 5 6 7 8 9; do (sleep 0.4; :) & done; wait", io.Discard)
		cmd.Memory = 200 << 20
		if result, err := c.Run(t.Context(), cmd); err != nil || result.OutOfMemory {
			t.Errorf("pages shared by forks were counted again: %+v, %v", result, err)
		}
	})
}

func TestStartErrorsNameTheCause(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	shell(t, c, `echo true > plain; echo true > bare; printf '#!/bin/sh\r\ntrue' > dos; chmod +x bare dos`)
	for name, want := range map[string]string{"absent": "--send", "./absent": "--send", "plain": "chmod +x", "./bare": "#!", "./dos": "carriage return"} {
		result, err := c.Run(t.Context(), Command{Args: []string{name}, Env: []string{"PATH=/bin"}, Stdout: io.Discard, Stderr: io.Discard})
		if err != nil || !strings.Contains(result.StartError, want) {
			t.Errorf("%s: %q, %v", name, result.StartError, err)
		}
	}
}

func TestAShortageIsNotTheProgramsFault(t *testing.T) {
	for name, resource := range map[string]int{"processes": unix.RLIMIT_NPROC, "files": unix.RLIMIT_NOFILE} {
		c := acquire(t, newHost(t, Config{}), "ada")
		must(t, c.Ready())
		must(t, unix.Prlimit(c.supervisor.Pid, resource, &unix.Rlimit{}, nil))
		// The limit on processes does not bind root.
		if result, err := c.Run(t.Context(), script("true", io.Discard)); err == nil && (result.StartError != "" || resource == unix.RLIMIT_NOFILE) {
			t.Errorf("out of %s: %+v", name, result)
		}
	}
}

// BenchmarkJob runs /bin/true in a reused sandbox, and in a new one each time.
func BenchmarkJob(b *testing.B) {
	for name, idle := range map[string]int{"reused": 1, "fresh": 0} {
		b.Run(name, func(b *testing.B) {
			h := newHost(b, Config{})
			h.maxIdle = idle
			before := cpuUsed()
			for b.Loop() {
				c, err := h.Acquire(Tenant{User: "ada"})
				must(b, err)
				_, err = c.Run(b.Context(), Command{Args: []string{"/bin/true"}, Stdout: io.Discard, Stderr: io.Discard})
				must(b, err)
				h.Release(c)
			}
			h.Close()
			b.ReportMetric((cpuUsed()-before).Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
}

func cpuUsed() (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		_ = syscall.Getrusage(who, &usage)
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

// Run this one alone in a delegated group: systemd-run --user --scope -p Delegate=yes sandbox.test -test.run Cgroup
func TestCgroupStopsAProgramBeforeTheWatchCan(t *testing.T) {
	h := newHost(t, Config{})
	if err := h.Cgroups(); err != nil {
		t.Skip(err)
	}
	run := func(text string) Result {
		c, err := h.Acquire(Tenant{User: "ada"})
		must(t, err)
		defer h.Release(c)
		cmd := script(text, io.Discard)
		cmd.Memory = 20 << 20
		result, err := c.Run(t.Context(), cmd)
		must(t, err)
		return result
	}
	// The supervisor, which does the watching, cannot see the memory behind a file in a tmpfs.
	if result := run("unshare -Urm sh -c 'mount -t tmpfs none $HOME && head -c 200000000 /dev/zero > $HOME/big'; true"); !result.OutOfMemory {
		t.Errorf("over the limit: %+v", result)
	}
	if result := run("true"); result.OutOfMemory || result.ExitCode != 0 {
		t.Errorf("the next program: %+v", result)
	}
	h.Close()
	if left, _ := filepath.Glob(h.cgroups + "/cell-*"); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}
