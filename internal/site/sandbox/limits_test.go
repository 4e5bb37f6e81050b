package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/waittest"
)

func python(t *testing.T, text string, out io.Writer) Command {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip("needs python3")
	}
	return Command{Args: []string{"/usr/bin/python3", "-c", "import ctypes, os, time\nc = ctypes.CDLL(None)\n" + text}, Stdout: out, Stderr: io.Discard}
}

// patiently runs a program that should be killed.
func patiently(t *testing.T, c *Sandbox, cmd Command) Result {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result, err := c.Run(ctx, cmd)
	must(t, err)
	return result
}

func TestTheCallerHearsWhileAProgramHoldsHalfOfItsMemory(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		var heard []string
		cmd := python(t, `held = b"x" * 150_000_000
while not os.path.exists("go"): time.sleep(0.01)
os._exit(7)`, io.Discard)
		cmd.Memory, cmd.Grows = 250e6, func() func() {
			heard = append(heard, fmt.Sprint("grown ", os.WriteFile(c.Work()+"/go", nil, 0o644)))
			return func() { heard = append(heard, "ended") }
		}
		if result := patiently(t, c, cmd); result.ExitCode != 7 || strings.Join(heard, ", ") != "grown <nil>, ended" {
			t.Errorf("got %+v, and heard %q", result, heard)
		}
	})
}

func TestAChildInItsParentsMemoryIsNotCountedAgain(t *testing.T) {
	if !sameMemory(os.Getpid(), os.Getpid()) {
		t.Skip("needs kcmp")
	}
	bothModes(t, func(t *testing.T, c *Sandbox) {
		// The child of posix_spawn waits to open a named pipe, before its exec.
		cmd := python(t, `os.mkfifo("p"); os.system("(sleep 1; : >p) &"); held = b"x" * 80_000_000
os.waitpid(os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "p", os.O_RDONLY, 0)]), 0)`, io.Discard)
		cmd.Memory = 130e6
		if result := patiently(t, c, cmd); result.OutOfMemory || result.ExitCode != 0 {
			t.Errorf("got %+v", result)
		}
	})
}

func TestMemoryThatIsNotMappedCounts(t *testing.T) {
	h := newHost(t, Config{})
	for text, passes := range map[string]bool{
		`f = os.memfd_create("m"); [os.write(f, bytes(1 << 20)) for _ in range(100)]; time.sleep(600)`: true,
		`c.shmat.restype = ctypes.c_void_p
for _ in range(10): at = ctypes.c_void_p(c.shmat(c.shmget(0, 10 << 20, 0o600), None, 0)); ctypes.memset(at, 1, 10 << 20); c.shmdt(at)
time.sleep(600)`: true,
		`import mmap; f = os.memfd_create("m"); os.ftruncate(f, 40 << 20); m = mmap.mmap(f, 0); [m.write(bytes(1 << 20)) for _ in range(40)]; time.sleep(1)`: false,
	} {
		cmd := python(t, text, io.Discard)
		cmd.Memory = 70 << 20
		if result := patiently(t, acquire(t, h, "ada"), cmd); result.OutOfMemory != passes {
			t.Errorf("%s: got %+v", text, result)
		}
	}
}

func TestAProgramThatBlindsItsSandboxIsKilled(t *testing.T) {
	c := acquire(t, newHost(t, Config{NoNamespaces: true}), "ada")
	cmd := script("echo ready; sleep 600", whenReady(t, func() { _ = unix.Prlimit(c.supervisor.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{}, nil) }))
	cmd.Memory = 50e6
	if result := patiently(t, c, cmd); !strings.Contains(result.Breach, "measuring") {
		t.Errorf("got %+v", result)
	}
}

func TestTooManyProcessesAreKilled(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		cmd := script("for i in $(seq 20); do sleep 600 & done; wait", io.Discard)
		cmd.Threads, cmd.Memory = 20, 200e6
		if result := patiently(t, c, cmd); !strings.Contains(result.Breach, "more than 20 processes") {
			t.Errorf("got %+v", result)
		}
	})
}

func TestDiskUsedCountsFilesWithNoNameOrALongOne(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		ctx, cancel := context.WithCancel(t.Context())
		used := make(chan int64, 1)
		_, err := c.Run(ctx, python(t, `f = os.open("gone", os.O_CREAT | os.O_RDWR); os.unlink("gone"); os.write(f, os.urandom(1 << 20)); os.dup(f)
for _ in range(30): os.mkdir("d" * 200); os.chdir("d" * 200)
os.write(os.open("deep", os.O_CREAT | os.O_RDWR), os.urandom(2 << 20)); os.write(1, b"ready\n"); time.sleep(600)`, whenReady(t, func() {
			n, _ := c.DiskUsed()
			used <- n
			cancel()
		})))
		must(t, err)
		if n := <-used; n>>20 != 3 {
			t.Errorf("it counted %d bytes", n)
		}
	})
}

func TestRemoveAllNeedsFewFilesAndFollowsNoLink(t *testing.T) {
	top, kept := filepath.Join(t.TempDir(), "top"), t.TempDir()
	must(t, os.MkdirAll(top+strings.Repeat("/d", 1500), 0o755))
	must(t, os.WriteFile(kept+"/file", nil, 0o644))
	must(t, os.Symlink(kept, top+"/d/link"))
	must(t, os.Chmod(top+strings.Repeat("/d", 33), 0))
	var was syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: was.Max}))
	err := RemoveAll(top)
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was))
	must(t, err)
	if _, err := os.Lstat(top); err == nil {
		t.Error("it is still there")
	}
	_, err = os.Stat(kept + "/file")
	must(t, err)
}

func TestSystemVObjectsEndWithTheirProgram(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	if result := patiently(t, c, python(t, "assert min(c.shmget(1, 4096, 0o1600), c.semget(1, 1, 0o1600), c.msgget(1, 0o1600)) >= 0", io.Discard)); result.ExitCode != 0 {
		t.Skip("needs System V IPC")
	}
	if lines := shell(t, c, "cat /proc/sysvipc/* | wc -l"); lines != "3" {
		t.Errorf("the three lists have %s lines", lines)
	}
}

func TestMessageQueuesEndWithTheirProgram(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	create := python(t, `assert c.mq_open(b"/q", 0o302, 0o600, None) >= 0`, io.Discard) // O_CREAT and O_EXCL
	if patiently(t, c, create).ExitCode != 0 {
		t.Skip("needs POSIX message queues")
	}
	if patiently(t, c, create).ExitCode != 0 {
		t.Error("the queue is still there")
	}
}

func TestWhatAKilledSandboxLeftIsEnded(t *testing.T) {
	dir := t.TempDir()
	h := newHost(t, Config{Dir: dir, NoNamespaces: true})
	c, err := h.Acquire(Tenant{User: "ada"})
	must(t, err)
	mark := fmt.Sprintf("703.%d", os.Getpid())
	var running sync.WaitGroup
	running.Go(func() { _, _ = c.Run(t.Context(), script("setsid sleep "+mark+" & wait", io.Discard)) })
	waittest.Until(t, "the job runs", func() bool { return sleepers(mark) == 1 })
	must(t, c.supervisor.Kill())
	running.Wait()
	h.Discard(c)
	waittest.Until(t, "the job is gone", func() bool { return sleepers(mark) == 0 })

	// If the pilot was killed too, the next one does it, and spares the jobs of others.
	start := func(sandbox string) *exec.Cmd {
		cmd := exec.Command("sleep", "600")
		cmd.Env = []string{markName + sandbox}
		must(t, cmd.Start())
		waittest.Until(t, "it has started", func() bool {
			env, _ := readFields(cmd.Process.Pid, "environ")
			return env != ""
		})
		return cmd
	}
	must(t, os.Mkdir(h.dir+"/7", 0o755))
	stray, other := start(h.dir+"/7/"), start(h.dir+"2/7/")
	newHost(t, Config{Dir: dir, NoNamespaces: true})
	for cmd, want := range map[*exec.Cmd]string{stray: "killed", other: "terminated"} {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		if err := cmd.Wait(); !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %s", err, want)
		}
	}
}

func TestAStrayWithNoEnvironmentIsEnded(t *testing.T) {
	dir := t.TempDir()
	h := newHost(t, Config{Dir: dir, NoNamespaces: true, NoTracing: true}) // a traced one dies with its supervisor
	var running sync.WaitGroup
	var boxes []*Sandbox
	mark := func(i int) string { return fmt.Sprintf("70%d.%d", 4+i, os.Getpid()) }
	for i := range 2 {
		c, err := h.Acquire(Tenant{User: "ada"})
		must(t, err)
		boxes = append(boxes, c)
		running.Go(func() {
			_, _ = c.Run(t.Context(), script("setsid env -i sleep "+mark(i)+" >&- 2>&- & wait", io.Discard))
		})
		waittest.Until(t, "the job runs", func() bool { return sleepers(mark(i)) == 1 })
	}
	must(t, errors.Join(boxes[0].supervisor.Kill(), boxes[1].supervisor.Kill()))
	running.Wait()
	h.Discard(boxes[0])
	waittest.Until(t, "its pilot has ended the first", func() bool { return sleepers(mark(0)) == 0 })
	if sleepers(mark(1)) != 1 {
		t.Error("another sandbox's process was ended")
	}
	newHost(t, Config{Dir: dir, NoNamespaces: true})
	waittest.Until(t, "the next pilot has ended the second", func() bool { return sleepers(mark(1)) == 0 })
	h.Discard(boxes[1])
}

func TestFilesOnTmpfsAreNotHeldToTheMemoryLimit(t *testing.T) {
	c := &Sandbox{dir: "/dev/shm", cgroup: cgroup{dir: "any"}}
	if !c.inMemory() {
		t.Skip("needs tmpfs at /dev/shm")
	}
	if limit := c.groupLimit(Command{Memory: 2, Disk: 500}); limit != 502 {
		t.Errorf("on tmpfs the limit is %d", limit)
	}
	if c.dir = "/proc"; c.groupLimit(Command{Memory: 2, Disk: 500}) != 2 {
		t.Error("the disk is added elsewhere too")
	}
}
