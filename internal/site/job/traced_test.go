package job

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
)

func newTracingMachine(t *testing.T, change ...func(*sandbox.Config, *Config)) *machine {
	m := newMachine(t, change...)
	if err := m.runner.cfg.Sandboxes.Tracing(); err != nil {
		t.Skip(err)
	}
	return m
}

// processesOf lists a job's processes, parents first. The first is its supervisor.
func processesOf(t testing.TB, a *Attempt) []int {
	pids := []int{supervisorOf(t, a.box)}
	for i := 0; i < len(pids); i++ {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pids[i]))
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			for child := range strings.FieldsSeq(string(children)) {
				pid, _ := strconv.Atoi(child)
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

func signalEach(pids []int, signals ...syscall.Signal) {
	for _, signal := range signals {
		for _, pid := range pids {
			_ = syscall.Kill(pid, signal)
		}
	}
}

func TestNothingIsCommittedOfARunWhoseProgramAloneWasSignalled(t *testing.T) {
	m := newTracingMachine(t)
	const quits = `trap 'exit 0' TERM; `
	for _, b := range []*api.Binding{shell(quits + pauseAlone), shell(pauseAlone + "exit 1"), staying(m, quits+pauseAlone+"echo >out"), saving(quits+pauseAlone+"echo >out", 600)} {
		o := m.runDisturbed(b, Options{}, func(a *Attempt) { signalEach(processesOf(t, a)[1:], syscall.SIGTERM) })
		if o.ends(machineAtFault, "signal from outside (SIGTERM)"); m.saved != nil {
			t.Errorf("%d bytes were saved", len(m.saved))
		}
	}
	m.run(shell(`trap 'echo own; exit 0' TERM; kill $$`)).gives(map[string]string{"stdout": "own\n"})
}

func TestNothingIsKeptOfARunWhoseChildWasKilledFromOutside(t *testing.T) {
	m := newTracingMachine(t)
	const child = `(echo cue >&2; exec sleep 600); `
	for _, b := range []*api.Binding{shell(child + "true"), saving(child+"echo >ckpt/n; exit 85", 600)} {
		o := m.runDisturbed(b, Options{}, func(a *Attempt) { signalEach(processesOf(t, a)[2:], syscall.SIGKILL) })
		if o.ends(machineAtFault, "signal from outside (SIGKILL)"); m.saved != nil {
			t.Errorf("%d bytes were saved", len(m.saved))
		}
	}
}

// The program counts a child's work, and a second SIGTERM would cut its save short.
func TestTheSaveThatAnswersASignalToEveryProcessIsKeptWhole(t *testing.T) {
	const program = `[ ! -e ckpt/n ] || exec cp ckpt/n out
trap 'trap "exit 85" TERM; wait $child; echo $? >ckpt/n; sleep 0.1; echo rest >>ckpt/n; exit 85' TERM
(` + pauseAlone + `) & child=$!
while :; do :; done`
	for name, c := range map[string]struct {
		signals []syscall.Signal
		notice  bool
	}{
		"twice":          {[]syscall.Signal{syscall.SIGCONT, syscall.SIGTERM, syscall.SIGTERM}, true},
		"another signal": {[]syscall.Signal{syscall.SIGINT}, true},
		"no notice":      {[]syscall.Signal{syscall.SIGTERM}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m, b := newTracingMachine(t), saving(program, 600)
			notice, given := minutesNotice()
			o := m.runDisturbed(b, Options{Notice: notice}, func(a *Attempt) {
				pids := processesOf(t, a)
				if signalEach(pids, c.signals...); c.notice {
					close(given)
					time.Sleep(20 * time.Millisecond) // so that the next come during the save
					signalEach(pids, c.signals...)
				}
			})
			if c.notice {
				o.ends(reclaimedOutcome, "reclaimed")
			} else {
				o.ends(machineAtFault, errSignalled.Error())
			}
			if m.saved == nil {
				t.Fatal("no save was kept")
			}
			b.Id.Attempt, b.Resume = 2, []*api.Resume{{Attempt: 1}}
			m.run(b).gives(map[string]string{"out": "0\nrest\n"})
		})
	}
}

// The disk is full only for as long as the program takes to fail one write.
func TestAWriteThatFailsBetweenAnyTwoLooksSpoilsARun(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	m := newTracingMachine(t)
	const fails = `head -c 20000000 /dev/zero >big 2>&-; rm big; `
	for _, b := range []*api.Binding{shell(fails), staying(m, fails+"echo >out"), saving(fails+"echo >ckpt/n; exit 85", 600)} {
		o := m.run(b)
		if o.ends(machineAtFault, "/big: no space left on device"); o.GetCause() != api.Cause_CAUSE_MACHINE || m.saved != nil {
			t.Errorf("the fault is %v, and %d bytes were saved", o.GetCause(), len(m.saved))
		}
	}
	m.run(shell("echo fine")).gives(map[string]string{"stdout": "fine\n"})
}

func TestADiskThatIsFullWhileAProgramWritesNothingSpoilsNothing(t *testing.T) {
	if !onSmallDisk(t) {
		return
	}
	m, ballast := newTracingMachine(t), filepath.Join(t.TempDir(), "ballast")
	m.runDisturbed(shell(pauseAlone), Options{}, func(a *Attempt) {
		f, err := os.Create(ballast)
		must(t, err)
		must(t, syscall.Fallocate(int(f.Fd()), 0, 0, a.box.DiskRoom()+512<<10))
		time.Sleep(4 * diskLook)
		must(t, cmp.Or(f.Close(), os.Remove(ballast)))
	}).ends(api.Outcome_OUTCOME_SUCCEEDED, "")
}

func TestAReadErrorThatOnlyTheProgramMeetsSpoilsARun(t *testing.T) {
	m := newTracingMachine(t)
	if err := m.runner.cfg.Sandboxes.Isolation(); err != nil {
		t.Skip(err)
	}
	o := m.run(shell(`: >/tmp/bad; unshare -Urm sh -c 'mount --bind /proc/$$/mem /tmp/bad; read -r line </tmp/bad'; true`))
	if o.ends(machineAtFault, "/tmp/bad: input/output error"); o.GetCause() != api.Cause_CAUSE_UNEXPLAINED {
		t.Errorf("a file that is not on the pilot's disk gives the fault %v", o.GetCause())
	}
}

func TestAProgramWithADebuggerRunsUntracedOnlyIfAskedTo(t *testing.T) {
	if _, err := exec.LookPath("/usr/bin/strace"); err != nil {
		t.Skip("needs strace")
	}
	m := newTracingMachine(t)
	const debugs = `echo once; strace -e trace=exit_group -o /tmp/log true; head -c 10 /tmp/log >out`
	for task, b := range []*api.Binding{shell(debugs), shell("sh -c 'kill -SEGV $$' || { " + debugs + "; }"), staying(m, debugs)} {
		b.Id.Task = uint64(100 + task)
		m.run(b).ends(api.Outcome_OUTCOME_FAILED, "--env TESS_TRACE=0")
		b.Program.Env = map[string]string{"TESS_TRACE": "0"}
		o := m.run(b)
		if steps := strings.Count(o.files["out"], "exit_group"); steps == 0 || strings.Count(o.files["stdout"], "once") != steps || !o.GetUsage().GetUntraced() {
			t.Errorf("it ended with %v and %q", o.Report, o.files)
		}
	}
	const tracer = `grep -c 'TracerPid:.0$' /proc/self/status; true`
	m.run(shell(tracer)).gives(map[string]string{"stdout": "0\n"})
	b := shell(tracer)
	b.Program.Env = map[string]string{"TESS_TRACE": "0"}
	m.run(b).gives(map[string]string{"stdout": "1\n"})
}

func TestAScriptThatOutlivesACrashAndItsStackTraceStaysTraced(t *testing.T) {
	for _, program := range []string{"/usr/bin/gdb", "/usr/bin/python3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	m := newTracingMachine(t)
	m.run(shell(`echo 'gdb -nx -batch -ex bt -p $1 | cat' >$TMPDIR/gdb-backtrace.sh; sh $TMPDIR/gdb-backtrace.sh $$; echo whole >out`)).gives(map[string]string{"out": "whole\n"})
	o := m.run(shell(`python3 -c '
import ctypes, os, signal
ctypes.CDLL(None).prctl(0x59616d61, ctypes.c_ulong(-1))
signal.signal(signal.SIGABRT, lambda *_: (os.system(f"gdb -nx -batch -ex bt -p {os.getpid()}"), os._exit(1)))
os.kill(os.getpid(), signal.SIGABRT)'; echo whole >out`))
	if o.gives(map[string]string{"out": "whole\n"}); o.GetUsage().GetUntraced() {
		t.Error("it ran untraced")
	}
}
