package sandbox

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/waittest"
)

// background starts cmd, and returns a way to steer it and to wait for its exit code.
func background(t *testing.T, c *Sandbox, cmd Command) (steering chan Steer, wait func() int) {
	steering = make(chan Steer)
	cmd.Steering = steering
	var result Result
	done := make(chan struct{})
	go func() {
		defer close(done)
		var err error
		if result, err = c.Run(t.Context(), cmd); err != nil {
			t.Error(err)
		}
	}()
	t.Cleanup(func() { <-done })
	return steering, func() int { <-done; return result.ExitCode }
}

// states returns the first letter of the state of each process whose command line has the mark. A traced one that has stopped counts as T too.
func states(mark string) (letters string, pids []string) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, file := range files {
		if line, _ := os.ReadFile(file); bytes.Contains(line, []byte(mark)) {
			stat, _ := os.ReadFile(filepath.Dir(file) + "/stat")
			if _, rest, ok := strings.Cut(string(stat), ") "); ok {
				letters, pids = letters+strings.ToUpper(rest[:1]), append(pids, filepath.Base(filepath.Dir(file)))
			}
		}
	}
	return letters, pids
}

func TestAllProcessesStopWhenTheirTimeIsUp(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		mark := "800." + time.Now().Format("150405.000000")[7:]
		steering, wait := background(t, c, script("trap 'exit 85' TERM; setsid sleep "+mark+" & wait", io.Discard))
		until := func(want string) {
			waittest.Until(t, "the states are "+want, func() bool { got, _ := states(mark); return got == want })
		}
		until("SS")
		steering <- Steer{Until: time.Now().Add(50 * time.Millisecond)}
		until("TT")
		_, pids := states(mark)
		must(t, exec.Command("sh", "-c", "kill -CONT "+strings.Join(pids, " ")).Run())
		until("TT")
		steering <- Steer{Until: time.Now().Add(time.Hour)}
		until("SS")
		steering <- Steer{Until: time.Now()}
		until("TT")
		steering <- Steer{Signal: syscall.SIGTERM}
		if code := wait(); code != 85 {
			t.Errorf("exit code %d", code)
		}
	})
}

// withhold keeps a thread that is asleep from running, and even from exiting.
func withhold(t *testing.T, thread int) (release func()) {
	waittest.Until(t, "the thread sleeps", func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", thread))
		return bytes.Contains(call, []byte("do_wait")) || bytes.Contains(call, []byte("unix_stream"))
	})
	runtime.LockOSThread() // a tracer is a thread
	if err := unix.PtraceSeize(thread); err != nil {
		t.Skip(err)
	}
	must(t, unix.PtraceInterrupt(thread))
	_, err := unix.Wait4(thread, nil, unix.WALL, nil)
	must(t, err)
	must(t, unix.PtraceSetOptions(thread, unix.PTRACE_O_TRACEEXIT))
	return func() {
		must(t, unix.PtraceDetach(thread))
		runtime.UnlockOSThread()
	}
}

// A namespace's processes are killed only once every thread of its first has exited, which can take seconds.
func TestAKilledPilotsProgramsEndBeforeTheirSupervisorDoes(t *testing.T) {
	for _, plain := range []bool{true, false} {
		newHost(t, Config{NoNamespaces: plain})
		mark := fmt.Sprintf("802.%d", os.Getpid())
		pilot := exec.Command(os.Args[0], "-test.run=^TestKilledPilotLeavesNoProcess$")
		pilot.Env = append(os.Environ(), "SANDBOX_MARK="+mark, "SANDBOX_DIR="+t.TempDir(), fmt.Sprint("SANDBOX_PLAIN=", plain))
		must(t, pilot.Start())
		t.Cleanup(func() { _, _ = pilot.Process.Kill(), pilot.Wait() })
		waittest.Until(t, "the job runs", func() bool { return sleepers(mark) == 2 })
		_, supervisor := states(mark)
		for command := []byte(nil); !bytes.HasPrefix(command, []byte(supervisorName)); {
			stat, err := os.ReadFile("/proc/" + supervisor[0] + "/stat")
			must(t, err)
			supervisor[0] = strings.Fields(string(stat))[3]
			command, _ = os.ReadFile("/proc/" + supervisor[0] + "/cmdline")
		}
		first, _ := strconv.Atoi(supervisor[0])
		func() {
			// A child that the pilot had yet to turn into a supervisor would hold its sockets open like this.
			process, _ := unix.PidfdOpen(pilot.Process.Pid, 0)
			defer unix.Close(process)
			for _, fd := range numbered(fmt.Sprintf("/proc/%d/fd", pilot.Process.Pid)) {
				if held, err := unix.PidfdGetfd(process, fd, 0); err == nil {
					defer unix.Close(held)
				}
			}
			defer withhold(t, first)()
			must(t, pilot.Process.Kill())
			waittest.Until(t, "the job is gone", func() bool { return sleepers(mark) == 0 })
		}()
	}
}

// The threads that start and trace programs have their low priority. Here they get no CPU at all.
func TestAProgramIsStoppedByAThreadThatOutranksIt(t *testing.T) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		mark := "801." + time.Now().Format("150405.000000")[7:]
		steering, _ := background(t, c, script("exec sleep "+mark, io.Discard))
		until := func(deadline time.Time, want string) {
			steering <- Steer{Until: deadline}
			waittest.Until(t, "the state is "+want, func() bool { got, _ := states(mark); return got == want })
		}
		until(time.Now(), "T")
		until(time.Time{}, "S")
		first := c.supervisor.Pid
		threads := numbered(fmt.Sprintf("/proc/%d/task", first))
		parent := threads[slices.IndexFunc(threads, func(thread int) bool { return len(children(first, thread)) > 0 })]
		for _, thread := range slices.Compact([]int{first, parent}) {
			defer withhold(t, thread)()
		}
		until(time.Now(), "T")
		own, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
		for _, thread := range numbered(fmt.Sprintf("/proc/%d/task", first)) {
			if priority, err := unix.Getpriority(unix.PRIO_PROCESS, thread); err == nil && thread != first && thread != parent && priority != own {
				t.Errorf("thread %d has the priority %d, and the pilot %d", thread, priority, own)
			}
		}
	})
}

// The first thread waits in posix_spawn, where it takes no signal, for a child that is opening a named pipe.
func TestEveryThreadStopsThoughTheFirstCannot(t *testing.T) {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	bothModes(t, func(t *testing.T, c *Sandbox) {
		mark, ready := "mark"+time.Now().Format("150405.000000"), make(chan struct{})
		steering, _ := background(t, c, script(`mkfifo pipe; exec python3 -c 'import ctypes, signal, threading, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD]) # which would wake the worker
def work():
    while "D (" not in open("/proc/self/status").read(): time.sleep(0.01)
    print(flush=True); time.sleep(600)
threading.Thread(target=work).start()
libc, actions = ctypes.CDLL(None), ctypes.create_string_buffer(256)
libc.posix_spawn_file_actions_init(actions); libc.posix_spawn_file_actions_addopen(actions, 3, b"pipe", 0, 0)
libc.posix_spawn(None, b"/bin/true", actions, None, (ctypes.c_char_p * 2)(b"true"), None)' `+mark, whenReady(t, func() { close(ready) })))
		<-ready
		steering <- Steer{Until: time.Now()}
		waittest.Until(t, "no thread is left to work", func() bool {
			var threads string
			_, pids := states(mark)
			for _, pid := range pids {
				files, _ := filepath.Glob("/proc/" + pid + "/task/*/status")
				for _, file := range files {
					status, _ := os.ReadFile(file)
					threads += string(status)
				}
			}
			return strings.Count(threads, "T (stopped)")+strings.Count(threads, "t (tracing stop)") == 2 // the child and the worker
		})
	})
}

func TestListens(t *testing.T) {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	const block = "pthread_sigmask(SIG_BLOCK, [SIGUSR1]); "
	bothModes(t, func(t *testing.T, c *Sandbox) {
		for way, code := range map[string]string{
			"handler":  "signal(SIGUSR1, lambda *_: os._exit(85)); time.sleep(600)",
			"sigwait":  block + "sigwait([SIGUSR1])",
			"blocked":  block + "\nwhile not sigpending(): time.sleep(0.01)\npass",
			"signalfd": "pthread_sigmask(SIG_BLOCK, valid_signals()); os.read(ctypes.CDLL(None).signalfd(-1, (ctypes.c_uint64 * 16)(1 << SIGUSR1-1), 0), 128)",
		} {
			ready := make(chan struct{})
			steering, wait := background(t, c, script(`exec python3 -c 'import ctypes, os, time; from signal import *; print(flush=True)
while not os.path.exists("`+way+`"): time.sleep(0.01)
`+code+`; os._exit(85)'`, whenReady(t, func() { close(ready) })))
			<-ready
			if c.Listens(syscall.SIGUSR1) {
				t.Errorf("%s: it listens before it is set up", way)
			}
			must(t, os.WriteFile(c.Work()+"/"+way, nil, 0o644))
			// Several looks in a row, so that the moment between blocking and waiting is not enough.
			looks := 0
			waittest.Until(t, "it listens by "+way, func() bool {
				looks++
				if !c.Listens(syscall.SIGUSR1) {
					looks = 0
				}
				return looks == 20
			})
			steering <- Steer{Signal: syscall.SIGUSR1}
			if code := wait(); code != 85 {
				t.Errorf("%s: exit code %d", way, code)
			}
		}
	})
}

func TestAShellThatStartsCommandsDoesNotListen(t *testing.T) {
	c, ready := acquire(t, newHost(t, Config{}), "ada"), make(chan struct{})
	background(t, c, script("echo; while :; do /bin/true; done", whenReady(t, func() { close(ready) })))
	<-ready
	for look := range 2000 {
		if c.Listens(syscall.SIGUSR1) {
			t.Fatalf("it seemed to at look %d", look)
		}
	}
}
