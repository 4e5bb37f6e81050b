package sandbox

import (
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

func TestOnlyAKillThatIsShownToBeTheProgramsOwnIsExcused(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		const victim = `sh -c "echo cue >&2; exec sleep 600"; true`
		scripts := []string{"ulimit -t unlimited; " + victim, "ulimit -t 600; " + victim, "setpriv --pdeathsig KILL " + victim}
		if shell(t, c, "unshare -Urpf echo nested 2>/dev/null; true") == "nested" {
			scripts = append(scripts, "unshare -Urpf sh -c '"+victim+"'; true",
				`unshare -Urpf sh -c '(sleep 600 & kill -9 $!; wait $! 2>&-; echo cue >&2; exec sleep 600); true'; true`)
			if _, seen := watched(t, c, `unshare -Urpf sh -c 'sleep 600 & timeout -s KILL 0.05 sleep 600; unshare -pf sleep 600 & sleep 0.1'; true`); len(seen) > 0 {
				t.Errorf("a namespace has ended, and the sandbox saw %v", seen)
			}
		}
		for _, text := range scripts {
			if _, seen := disturbed(t, c, script(text, nil), func(pids []int) { send(unix.SIGKILL)(pids[len(pids)-1:]) }); !seen.Has(trace.Struck) {
				t.Errorf("%s: the sandbox saw %v", text, seen)
			}
		}
	})
}

func TestAHelperMayDieWithAThreadThatAnExecEnds(t *testing.T) {
	traced(t, func(t *testing.T, c *Sandbox) {
		seen := c.Watch()
		out := saidByPython(t, c, `
import os, subprocess, threading, time
helper = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "sh", "-c", "echo; exec sleep 600"], stdout=-1); helper.stdout.readline()
threading.Thread(target=lambda: os.execvp("python3", ["python3", "-c", "import os; print(os.wait()[1])"])).start(); time.sleep(600)`)
		if out != "9" || len(seen()) > 0 {
			t.Errorf("it printed %q, and the sandbox saw %v", out, seen())
		}
	})
}

func TestAProcessThatFailsForWantOfProcessesIsSeen(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	if _, seen := watched(t, c, `prlimit --nproc=1 sh -c 'true | true'; true`); !seen.isJust(trace.Cramped) {
		t.Errorf("the sandbox saw %v", seen)
	}
}
