package sandbox

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/trace"
)

// traced runs a test in both kinds of sandbox.
func traced(t *testing.T, test func(*testing.T, *Sandbox)) {
	bothModes(t, func(t *testing.T, c *Sandbox) {
		needTracing(t, c)
		test(t, c)
	})
}

func needTracing(t *testing.T, c *Sandbox) {
	if err := c.owner.Tracing(); err != nil {
		if exec.CommandContext(t.Context(), "strace", "--seccomp-bpf", "-fo", os.DevNull, "true").Run() == nil && countsPerNamespace() {
			t.Fatalf("this machine allows tracing, but: %v", err)
		}
		t.Skip(err)
	}
}

func need(t *testing.T, programs ...string) {
	for _, name := range programs {
		if _, err := os.Stat("/usr/bin/" + name); err != nil {
			t.Skip("needs /usr/bin/" + name)
		}
	}
}

func saidByPython(t *testing.T, c *Sandbox, text string) string {
	need(t, "python3")
	return shell(t, c, "exec python3 -u 2>&1 - <<'END'\n"+text+"\nEND")
}

type writerFunc func([]byte)

func (w writerFunc) Write(p []byte) (int, error) { w(p); return len(p), nil }

// disturbed runs a command. When that writes to stderr, disturb gets its processes, parents first, and the file "go" is made.
func disturbed(t *testing.T, c *Sandbox, cmd Command, disturb func(pids []int)) (out string, seen Seen) {
	var stdout bytes.Buffer
	watch := c.Watch()
	cmd.Stdout, cmd.Stderr = &stdout, writerFunc(func(p []byte) {
		if string(bytes.TrimSpace(p)) != "cue" {
			t.Logf("stderr: %s", p)
			return
		}
		disturb(below(c.supervisor.Pid))
		_ = os.WriteFile(c.Work()+"/go", nil, 0o644)
	})
	must(t, c.ClearWork())
	_, err := c.Run(t.Context(), cmd)
	must(t, err)
	return strings.TrimSpace(stdout.String()), watch()
}

func watched(t *testing.T, c *Sandbox, text string) (string, Seen) {
	watch := c.Watch()
	return shell(t, c, text), watch()
}

func (s Seen) isJust(events ...trace.Event) bool {
	return slices.Equal(slices.Sorted(maps.Keys(s)), events)
}

const awaitGo = "echo cue >&2; until [ -e go ]; do :; done; "

func send(signal syscall.Signal) func([]int) {
	return func(pids []int) {
		for _, pid := range pids {
			_ = unix.Kill(pid, signal)
		}
	}
}

func TestASignalFromOutsideIsKeptFromTheProgram(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		for _, signal := range []syscall.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGUSR2, unix.SIGALRM} {
			out, seen := disturbed(t, c, script(`trap 'exit 0' TERM INT; (`+awaitGo+`echo child); echo parent`, nil), send(signal))
			if out != "child\nparent" || !seen.isJust(trace.Signalled) || seen[trace.Signalled] != unix.SignalName(signal) {
				t.Errorf("after %v it printed %q, and the sandbox saw %v", signal, out, seen)
			}
		}
	})
}

func TestAChildThatIsKilledFromOutsideIsSeen(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		out, seen := disturbed(t, c, script(`(echo cue >&2; exec sleep 600); echo parent`, nil), func(pids []int) { send(unix.SIGKILL)(pids[1:]) })
		if out != "parent" || !seen.isJust(trace.Signalled, trace.Struck) {
			t.Errorf("it printed %q, and the sandbox saw %v", out, seen)
		}
	})
}

func TestAProgramsOwnSignalsArriveAndCountForNothing(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		for text, want := range map[string]string{
			`trap 'echo got' TERM; kill $$; (kill $$); echo end`:                      "got\ngot\nend",
			`sleep 600 & kill -9 $!; wait $!; echo $?`:                                "137",
			`timeout -s KILL 0.05 sh -c 'while :; do sleep 600 & done'; echo $?`:      "137",
			`timeout 0.05 sleep 600; echo $?`:                                         "124",
			`yes | head -1`:                                                           "y",
			`sleep 600 & echo left`:                                                   "left",
			`(ulimit -t 1; exec sh -c 'while :; do :; done'); echo $?`:                "137",
			`sh -c 'setpriv --pdeathsig KILL sleep 0.5 & sleep 0.1' | cat; echo done`: "done",
		} {
			if out, seen := watched(t, c, text); out != want || len(seen) > 0 {
				t.Errorf("%s printed %q, and the sandbox saw %v", text, out, seen)
			}
		}
	})
}

func TestSignalsIntoANamespaceOfTheProgramsAreToldApart(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	const inner = `unshare -Urpf sh -c 'trap "echo got; exit" TERM; sleep 600 & echo >ready; wait' & until [ -e ready ]; do :; done; `
	out, seen := watched(t, c, inner+`kill $(cat /proc/$!/task/$!/children); wait`)
	if out != "got" || len(seen) > 0 {
		t.Errorf("after its own it printed %q, and the sandbox saw %v", out, seen)
	}
	out, seen = disturbed(t, c, script(`unshare -Urpf sh -c 'trap exit TERM; `+awaitGo+`echo whole'`, nil), send(unix.SIGTERM))
	if out != "whole" || !seen.isJust(trace.Signalled) {
		t.Errorf("after one from outside it printed %q, and the sandbox saw %v", out, seen)
	}
}

func TestASignalThatAProgramTakesWithoutAHandlerIsSeen(t *testing.T) {
	need(t, "python3")
	traced(t, func(t *testing.T, c *Sandbox) {
		for _, take := range []string{
			"signal.sigwait([15])", "signal.sigwaitinfo([15])", "while not signal.sigpending(): pass",
			"os.read(ctypes.CDLL(None).signalfd(-1, (1 << 14).to_bytes(128, 'little'), 0), 128)",
		} {
			for _, own := range []bool{false, true} {
				cue, want := "os.write(2, b'cue')", []trace.Event{trace.Signalled, trace.Struck}
				if own {
					cue, want = "os.kill(os.getpid(), 15)", nil
				}
				cmd := script("", nil)
				cmd.Args = []string{"python3", "-c", "import ctypes, os, signal\nsignal.pthread_sigmask(signal.SIG_BLOCK, [15])\n" + cue + "\n" + take + "\nprint('taken')"}
				if out, seen := disturbed(t, c, cmd, send(unix.SIGTERM)); out != "taken" || !seen.isJust(want...) {
					t.Errorf("%s, after %s, printed %q, and the sandbox saw %v", take, cue, out, seen)
				}
			}
		}
	})
}

// The program blocks the signal until all have been sent, so that the kernel merges the pilot's into the first.
func TestThePilotsSignalArrivesOnceAmongThoseFromOutside(t *testing.T) {
	need(t, "python3")
	traced(t, func(t *testing.T, c *Sandbox) {
		steering := make(chan Steer)
		cmd := script("", nil)
		cmd.Steering, cmd.Args = steering, []string{"python3", "-c", `
import os, signal
got = []
signal.signal(15, lambda *_: got.append(1))
signal.pthread_sigmask(signal.SIG_BLOCK, [15])
signal.signal(signal.SIGWINCH, lambda *_: signal.pthread_sigmask(signal.SIG_UNBLOCK, [15]))
os.write(2, b"cue")
while not got: pass
os.write(2, b"cue")
while not os.path.exists("again"): pass
print(len(got))`}
		cues := 0
		out, seen := disturbed(t, c, cmd, func(pids []int) {
			send(unix.SIGTERM)(pids)
			if cues++; cues == 1 {
				steering <- Steer{Signal: unix.SIGTERM}
				steering <- Steer{Signal: unix.SIGWINCH}
			} else {
				_ = os.WriteFile(c.Work()+"/again", nil, 0o644)
			}
		})
		if out != "1" || !seen.isJust(trace.Signalled) {
			t.Errorf("it got %q, and the sandbox saw %v", out, seen)
		}
	})
}

// withMounts runs text where "small" is a file system of 64 KiB, and "bad" a file that gives EIO.
func withMounts(text string) string {
	return `mkdir -p small; : >bad; unshare -Urm sh -c 'mount -t tmpfs -o size=64k,nr_inodes=8 tmpfs small && mount --bind /proc/$$/mem bad && echo mounted && { ` + text + `; } >/dev/null; true'`
}

func TestAnErrorThatAProgramIgnoresIsSeen(t *testing.T) {
	eachWidth(t, func(t *testing.T, put func(*Sandbox)) {
		c := acquire(t, newHost(t, Config{}), "ada")
		needTracing(t, c)
		put(c)
		for text, want := range map[string]string{
			"./subject fill small/f":                         "/small/f: no space left on device",
			"head -c 100000 /dev/zero >small/f":              "/small/f: no space left on device",
			"cp subject small/f":                             "no space left on device",
			"for i in 1 2 3 4 5 6 7 8; do : >small/$i; done": "/small/8: no space left on device",
			"cd small; mkdir 1 2 3 4 5 6 7 8":                "/small/8: no space left on device",
			"read -r line <bad":                              "/bad: input/output error",
		} {
			if out, seen := watched(t, c, withMounts(text)); out != "mounted" || !seen.isJust(trace.FileFailed) || !strings.HasSuffix(seen[trace.FileFailed], want) {
				t.Errorf("%s printed %q, and the sandbox saw %v", text, out, seen)
			}
		}
	})
}

func TestAMappedPageThatFailsIsSeenUnlessItIsPastTheEnd(t *testing.T) {
	need(t, "python3")
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	for size, want := range map[int][]trace.Event{1 << 20: {trace.FileFailed}, 1: nil} {
		text := fmt.Sprintf(`import mmap; f = open(\"small/f\", \"w+b\"); f.truncate(1 << 20); m = mmap.mmap(f.fileno(), 0); f.truncate(%d); m.write(bytes(1 << 20))`, size)
		if out, seen := watched(t, c, withMounts(`python3 -c "`+text+`"`)); out != "mounted" || !seen.isJust(want...) {
			t.Errorf("with a file of %d bytes it printed %q, and the sandbox saw %v", size, out, seen)
		}
	}
}

func TestErrorsThatAreNoFaultOfTheMachinesCountForNothing(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		cmd := script(`echo >/dev/full; cat /proc/self/mem missing; mkdir /usr/none/x; echo end`, nil)
		if cmd.Disk = 1 << 20; c.isolated {
			cmd.Args[2] += "; echo >/usr/x; mkdir /usr/x"
		}
		if out, seen := disturbed(t, c, cmd, nil); out != "end" || len(seen) > 0 {
			t.Errorf("it printed %q, and the sandbox saw %v", out, seen)
		}
	})
}

func ledgerOf(t *testing.T, c *Sandbox, text string) []string {
	var out bytes.Buffer
	cmd := script("{ "+text+`; } >/dev/null; cat "$TESS_LEDGER"`, &out)
	cmd.Env = append(cmd.Env, "TESS_LEDGER=1")
	_, err := c.Run(t.Context(), cmd)
	must(t, err)
	return strings.Split(strings.ReplaceAll(out.String(), c.Inside(c.Work()), "."), "\x00")
}

func TestTheLedgerHasEveryNameOnce(t *testing.T) {
	eachWidth(t, func(t *testing.T, put func(*Sandbox)) {
		traced(t, func(t *testing.T, c *Sandbox) {
			put(c)
			long := strings.Repeat("/abcdefghi", 100)
			records := ledgerOf(t, c, `mkdir d; echo >d/f; cd d; cat f gone gone; [ -e ../x/y ]; ls; cat f/g; ./none; mv f g; ../subject stat `+long+`; find . -name g -size 1`)
			for _, want := range []string{"W./d", "W./d/f", "F./d/f", "M./d/gone", "M./d/../x/y", "L./d", "M./d/f/g", "M./d/./none", "W./d/g", "F./d/../subject", "M" + long, "F./d/g"} {
				if i := slices.Index(records, want); i < 0 || slices.Contains(records[i+1:], want) {
					t.Errorf("%q is not there once", want)
				}
			}
			twice := ledgerOf(t, c, `cat gone; cat /tess-ledger-anew; cat gone gone`)
			if n := len(slices.DeleteFunc(twice, func(r string) bool { return r != "M./gone" })); n != 2 {
				t.Errorf("a name that was missed before and after the ledger began anew is there %d times", n)
			}
			if again := ledgerOf(t, c, "true"); slices.Contains(again, "M./d/gone") || len(again) < 2 {
				t.Errorf("the next run's is %q", again)
			}
		})
	})
}

func TestWithoutTracingThereIsNoLedgerAndAnySignalMayHaveStruck(t *testing.T) {
	c := acquire(t, newHost(t, Config{NoTracing: true}), "ada")
	cmd := script(awaitGo+`echo "<$TESS_LEDGER>"; grep TracerPid /proc/self/status`, nil)
	cmd.Env = append(cmd.Env, "TESS_LEDGER=1")
	watch := c.Watch()
	out, _ := disturbed(t, c, cmd, func([]int) { _ = c.supervisor.Signal(unix.SIGTERM) })
	waittest.Until(t, "the alarm", func() bool { return watch().isJust(trace.Signalled, trace.Struck) })
	if out != "<>\nTracerPid:\t0" {
		t.Errorf("it printed %q", out)
	}
}

func TestIOUringWorksAndIsSaidToHideErrors(t *testing.T) {
	eachWidth(t, func(t *testing.T, put func(*Sandbox)) {
		c := acquire(t, newHost(t, Config{}), "ada")
		needTracing(t, c)
		put(c)
		out, seen := watched(t, c, "./subject ring")
		if !strings.HasPrefix(out, "<nil>") {
			t.Skipf("this machine has no io_uring: %s", out)
		}
		if records := ledgerOf(t, c, "./subject ring"); !seen.isJust(trace.Unseen) || records[len(records)-2][0] != '!' {
			t.Errorf("the sandbox saw %v, and the ledger ends with %q", seen, records[len(records)-2])
		}
	})
}

func TestOnlyTheSystemVObjectsThatAProgramMadeEndWithIt(t *testing.T) {
	eachWidth(t, func(t *testing.T, put func(*Sandbox)) {
		c := acquire(t, newHost(t, Config{NoNamespaces: true}), "ada")
		needTracing(t, c)
		put(c)
		var segment, semaphore, queue int64
		_, err := fmt.Sscan(shell(t, c, `./subject segment | cut -d' ' -f1; (ipcmk -S 1; ipcmk -Q) | cut -d: -f2`), &segment, &semaphore, &queue)
		must(t, err)
		if slices.Contains(ipcObjects("shm", "shmid"), segment) || slices.Contains(ipcObjects("sem", "semid"), semaphore) || slices.Contains(ipcObjects("msg", "msqid"), queue) {
			t.Error("one has outlived it")
		}
		key := os.Getpid()<<8 | len(t.Name())
		others, err := unix.SysvShmGet(key, 1, unix.IPC_CREAT|unix.IPC_EXCL|0o600)
		must(t, err)
		defer unix.SysvShmCtl(others, unix.IPC_RMID, nil) //nolint:errcheck // the test has said so
		got := saidByPython(t, c, fmt.Sprintf("import ctypes; print(ctypes.CDLL(None).shmget(%d, 1, 0o1600))", key))
		if got != fmt.Sprint(others) || !slices.Contains(ipcObjects("shm", "shmid"), int64(others)) {
			t.Errorf("a segment that it only looked up, as %s, has gone", got)
		}
	})
}

func TestADebuggerEndsATracedRunAndWorksInAnUntracedOne(t *testing.T) {
	need(t, "strace")
	traced(t, func(t *testing.T, c *Sandbox) {
		cmd := script(`strace -e trace=exit_group -o log true; head -c 10 log`, nil)
		if out, seen := disturbed(t, c, cmd, nil); out != "" || !seen.isJust(trace.Untraceable) {
			t.Errorf("it printed %q, and the sandbox saw %v", out, seen)
		}
		cmd.Untraced = true
		if out, seen := disturbed(t, c, cmd, nil); out != "exit_group" || len(seen) > 0 {
			t.Errorf("untraced, it printed %q, and the sandbox saw %v", out, seen)
		}
	})
}

func TestAProgramThatHasCrashedCanHaveGdbPrintItsStack(t *testing.T) {
	need(t, "gdb", "python3")
	traced(t, func(t *testing.T, c *Sandbox) {
		watch := c.Watch()
		out := saidByPython(t, c, `
import ctypes, os, signal, threading, time
threading.Thread(target=time.sleep, args=(600,), daemon=True).start()
ctypes.CDLL(None).prctl(0x59616d61, ctypes.c_ulong(-1)) # Yama's PR_SET_PTRACER
signal.signal(signal.SIGABRT, lambda *_: os.system(f"gdb -nx -batch -ex 'thread apply all bt' -p {os.getpid()}"))
os.kill(os.getpid(), signal.SIGABRT)
print(open("/dev/null").read() + "the end")`)
		if strings.Count(out, "\n#1 ") != 2 || !strings.HasSuffix(out, "the end") || !watch().isJust(trace.Lent) {
			t.Errorf("the sandbox saw %v, and it printed:\n%s", watch(), out)
		}
	})
}

func TestAProgramHasTheLimitOnFilesAndTheSignalsOfAnyOther(t *testing.T) {
	var before syscall.Rlimit
	must(t, syscall.Getrlimit(unix.RLIMIT_NOFILE, &before))
	must(t, syscall.Setrlimit(unix.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 777, Max: before.Max}))
	defer func() { must(t, syscall.Setrlimit(unix.RLIMIT_NOFILE, &before)) }()
	bothModes(t, func(t *testing.T, c *Sandbox) {
		if got, want := shell(t, c, "ulimit -Sn; exec grep -c '^Sig[BI].*0000000000000000' /proc/self/status"), "777\n2"; got != want {
			t.Errorf("got %q for %q", got, want)
		}
	})
}

// The child's end wakes its traced parent, which waits to write to a full pipe. Untraced, nothing would.
func TestAWriteThatOnlyTracingCutsShortMustBeFinished(t *testing.T) {
	need(t, "python3")
	traced(t, func(t *testing.T, c *Sandbox) {
		for write, want := range map[string][]trace.Event{
			`sys.stdout.buffer.write(data); sys.stdout.flush()`:                                   nil,
			`assert os.writev(1, [b"a", data]) == 1 + len(data)`:                                  nil,
			`rest = memoryview(data)[os.writev(1, [b"a", data]) - 1:]; os.writev(1, [b"", rest])`: nil,
			`n = os.writev(1, [data]); os.write(1, b"next"); assert n == len(data)`:               nil,
			`os.write(1, data) == len(data) or os._exit(1)`:                                       nil,
			`n = os.write(1, data); os.write(1, b"next"); assert n == len(data)`:                  nil,
			`signal.signal(signal.SIGCHLD, lambda *_: None); os.write(1, data)`:                   nil,
		} {
			must(t, c.ClearWork())
			out, seen := watched(t, c, `{ python3 -c '
import fcntl, os, signal, sys, termios
data = bytes(1 << 20)
if not os.fork():
    while int.from_bytes(fcntl.ioctl(1, termios.FIONREAD, bytes(4)), "little") < fcntl.fcntl(1, fcntl.F_GETPIPE_SZ): pass
    os.system("(sleep 0.2; : >gone) >&- &"); os._exit(0)
`+write+`' || : >failed; } | { until [ -e gone ]; do :; done; cat >/dev/null; }; ls`)
			if !seen.isJust(want...) || want == nil && out != "gone" {
				t.Errorf("after %s the sandbox saw %v", write, seen)
			}
		}
	})
}

func TestAParentStillLearnsThatItsChildWasContinued(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		if got := saidByPython(t, c, `
import os, signal, time
child = os.fork()
if not child: time.sleep(600)
os.kill(child, signal.SIGSTOP); os.waitpid(child, os.WUNTRACED)
os.kill(child, signal.SIGCONT); time.sleep(0.1)
print(os.WIFCONTINUED(os.waitpid(child, os.WCONTINUED | os.WNOHANG)[1]))`); got != "True" {
			t.Error(got)
		}
	})
}

// wokenByAChild has a child end while the program waits in the call. "abc" follows later, on the socket ours.
func wokenByAChild(t *testing.T, c *Sandbox, call string) (string, Seen) {
	watch := c.Watch()
	out := saidByPython(t, c, `
import ctypes, os, select, socket, time
libc, (ours, theirs), parent = ctypes.CDLL(None), socket.socketpair(), os.getpid()
poll = select.epoll(); poll.register(ours, select.EPOLLIN)
if not os.fork():
    while open(f"/proc/{parent}/stat").read().split()[2] != "S": pass
    if not os.fork(): time.sleep(0.3); theirs.send(b"abc")
    os._exit(0)
`+call)
	return out, watch()
}

func TestASignalThatAProgramIgnoresCutsNoCallShortUnseen(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		if out, seen := wokenByAChild(t, c, `theirs.send(b"x"); print(len(ours.recv(4, socket.MSG_WAITALL)))`); out != "4" || len(seen) > 0 {
			t.Errorf("a recv that waits for all gave %s bytes, and the sandbox saw %v", out, seen)
		}
		// The tracer cannot finish these.
		for _, call := range []string{
			"os.pwritev(ours.fileno(), [bytes(1 << 24)], -1)", `theirs.send(b"x"); ours.recvmsg(4, 64, socket.MSG_WAITALL); time.sleep(0.1)`,
		} {
			if _, seen := wokenByAChild(t, c, call); !seen.isJust(trace.Untraceable) {
				t.Errorf("after %s, the sandbox saw %v", call, seen)
			}
		}
		if out, seen := wokenByAChild(t, c, `print(libc.epoll_wait(poll.fileno(), ctypes.create_string_buffer(16), 1, -1))`); out != "1" || len(seen) > 0 {
			t.Errorf("epoll_wait gave %s, and the sandbox saw %v", out, seen)
		}
	})
}

// Signals that it ignores come more often than its time limit, and until it has ended.
func TestATimedWaitEndsThoughTracingKeepsWakingIt(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		for _, wait := range []string{"asyncio.run(asyncio.sleep(0.5))", "signal.sigtimedwait([10], 0.5)"} {
			if got := saidByPython(t, c, `
import asyncio, faulthandler, signal
signal.signal(signal.SIGALRM, signal.SIG_IGN); signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
faulthandler.dump_traceback_later(30, exit=True)
`+wait+`; print("ended")`); got != "ended" {
				t.Errorf("%s: %s", wait, got)
			}
		}
	})
}

// No signal reaches the writer in these. Another thread takes it, or the disk has room for only a part, and so gives no error.
func TestTheRestOfAShortWriteIsMissedWhateverCutIt(t *testing.T) {
	need(t, "python3")
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	const stolen = `
import os, signal, threading, time
r, w = os.pipe(); writer = threading.get_native_id()
def steal():
    while open(f"/proc/self/task/{writer}/wchan").read().find("pipe") < 0: pass
    os.kill(os.getpid(), signal.SIGCHLD)
    while True: signal.pthread_sigmask(signal.SIG_BLOCK, [10]); signal.pthread_sigmask(signal.SIG_UNBLOCK, [10])
threading.Thread(target=steal, daemon=True).start()
os.pwritev(w, [bytes(1 << 20)], -1)`
	for name, text := range map[string]string{
		"another thread": "python3 -c '" + stolen + "'",
		"a full disk":    withMounts(`python3 -c "import os; os.write(1, bytes(1 << 20))" >small/f`),
	} {
		if out, seen := watched(t, c, text); !seen.isJust(trace.Untraceable) {
			t.Errorf("after %s the sandbox saw %v: %s", name, seen, out)
		}
	}
	const unblocked = `python3 -c "import os; r, w = os.pipe2(os.O_NONBLOCK); print(os.write(w, bytes(1 << 20)) < 1 << 20)"`
	if out, seen := watched(t, c, unblocked); out != "True" || len(seen) > 0 {
		t.Errorf("after a write that was not to wait, it printed %q and the sandbox saw %v", out, seen)
	}
}

// The reader is woken and finds no signal, since another thread has taken it. If it does find it, the read is seen by that.
func TestAShortReadIsSeenThoughAnotherThreadTakesTheSignal(t *testing.T) {
	need(t, "python3")
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	const stolen = `
import os, signal, socket, threading, time
ours, theirs = socket.socketpair(); theirs.send(b"x")
def steal():
    time.sleep(0.1)
    while True:
        os.kill(os.getpid(), signal.SIGCHLD)
        for _ in range(1000): signal.pthread_sigmask(signal.SIG_BLOCK, [10]); signal.pthread_sigmask(signal.SIG_UNBLOCK, [10])
threading.Thread(target=steal, daemon=True).start()
`
	if out, seen := watched(t, c, "python3 -c '"+stolen+"ours.recvmsg(4, 64, socket.MSG_WAITALL)'"); !seen.isJust(trace.Untraceable) {
		t.Errorf("after a read that cannot be finished, the sandbox saw %v: %s", seen, out)
	}
	const sound = `
import socket, struct
def read(kind, flags=0, prepare=lambda ours, theirs: None):
    ours, theirs = socket.socketpair(type=kind); theirs.send(b"x"); prepare(ours, theirs)
    print(len(ours.recv(4, socket.MSG_WAITALL | flags)), end="", flush=True)
read(socket.SOCK_DGRAM)
read(socket.SOCK_STREAM, socket.MSG_DONTWAIT)
read(socket.SOCK_STREAM, socket.MSG_PEEK)
read(socket.SOCK_STREAM, 0, lambda ours, theirs: theirs.shutdown(socket.SHUT_WR))
read(socket.SOCK_STREAM, 0, lambda ours, theirs: ours.setblocking(False))
read(socket.SOCK_STREAM, 0, lambda ours, theirs: ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 1000)))`
	if out, seen := watched(t, c, "python3 -c '"+sound+"'"); out != "111111" || len(seen) > 0 {
		t.Errorf("after reads that are short for any program, it printed %q and the sandbox saw %v", out, seen)
	}
}
