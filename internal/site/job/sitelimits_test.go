package job

import (
	"math"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"example.org/tess/api"
)

// underLimit runs the test again in a process that has a limit, given as to ulimit, and reports whether this is that process.
func underLimit(t *testing.T, limit string) bool {
	const inside = "TESS_TEST_UNDER_LIMIT"
	if os.Getenv(inside) != "" {
		return true
	}
	t.Parallel()
	again := exec.CommandContext(t.Context(), "sh", "-c", "ulimit "+limit+` && exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), inside+"=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	return false
}

func TestASitesLimitOnFilesSpoilsARun(t *testing.T) {
	if !underLimit(t, "-f 2048") {
		return
	}
	m := newTracingMachine(t)
	for _, script := range []string{"yes >big", "trap '' XFSZ; yes >big", "truncate -s 5M big"} {
		m.run(shell(script+"; rm big")).ends(machineAtFault, "(ulimit -f)")
	}
	m.run(shell("ulimit -f 8; yes >big; rm big")).gives(map[string]string{})
}

func TestASitesLimitOnFilesSpoilsAnUntracedRun(t *testing.T) {
	if !underLimit(t, "-f 2048") {
		return
	}
	m := newMachine(t, untraced)
	m.run(shell("yes >big; true")).ends(machineAtFault, "(ulimit -f)")
	m.run(shell("echo >small")).gives(map[string]string{"small": "\n"})
}

func TestASitesLimitOnMemorySpoilsARunThatHidesAFailure(t *testing.T) {
	if !underLimit(t, "-v 50000000") {
		return
	}
	m := newTracingMachine(t)
	const greedy = "dd if=/dev/zero of=/dev/null count=1 iflag=count_bytes bs=60G"
	m.run(shell(greedy+" | wc")).ends(machineAtFault, "(ulimit -v)")
	m.run(shell(greedy)).ends(failed, "exited with code 1")
	m.run(shell("ulimit -v 1000000; " + greedy + " | wc")).gives(map[string]string{})
}

func TestASitesLimitOnOpenFilesSpoilsARunThatHidesAFailure(t *testing.T) {
	if !underLimit(t, "-n 200") {
		return
	}
	m := newTracingMachine(t)
	const greedy = "paste $(yes /dev/null | head -300) | wc"
	m.run(shell(greedy)).ends(machineAtFault, "200 open files")
	m.run(shell(`python3 -c "import os; [os.pipe() for _ in range(200)]" 2>&-; true`)).ends(machineAtFault, "200 open files")
	m.run(shell("ulimit -n 100; " + greedy)).gives(map[string]string{})
}

func TestAProgramWhoseFirstThreadHasEndedIsHeldToItsMemory(t *testing.T) {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	b := shell(`exec python3 -c '
import ctypes, threading, time
def grow():
    while open("/proc/self/stat").read().split()[2] != "Z": time.sleep(0.01)
    held = b"x" * 200_000_000
    time.sleep(600)
threading.Thread(target=grow).start()
ctypes.CDLL(None).pthread_exit(0)'`)
	b.Needs.Resources.MemoryBytes = 50 << 20
	newMachine(t).run(b).ends(api.Outcome_OUTCOME_OUT_OF_MEMORY, "--memory")
}

func TestAProgramMayLiftASitesSoftLimitOnFiles(t *testing.T) {
	if underLimit(t, "-S -f 2048") {
		b := shell("set -e; ulimit -f unlimited; head -c 3000000 /dev/zero >big")
		b.Program.DiscardFiles = true
		newMachine(t).run(b).gives(nil)
	}
}

func TestASitesLimitOnTheStackSpoilsARunThatHidesAFailure(t *testing.T) {
	if underLimit(t, "-s 500") {
		m := newTracingMachine(t)
		m.run(shell("ulimit -c 0; bash -c 'f() { f; }; f'; true")).ends(machineAtFault, "(ulimit -s)")
		m.run(shell("ulimit -c 0; sh -c 'kill -SEGV $$'; true")).gives(nil)
	}
}

func TestTheUsualLimitOnTheStackIsNotTheSites(t *testing.T) {
	var limit syscall.Rlimit
	if must(t, syscall.Getrlimit(syscall.RLIMIT_STACK, &limit)); limit.Max != math.MaxUint64 {
		t.Skip("this machine has a hard limit on the stack")
	}
	if underLimit(t, "-S -s 8192") {
		newTracingMachine(t).run(shell("ulimit -c 0; bash -c 'f() { f; }; f' || echo handled >out")).gives(map[string]string{"out": "handled\n"})
	}
}

func TestAHardLimitOnTheStackIsTheSites(t *testing.T) {
	if underLimit(t, "-s 8192") {
		newTracingMachine(t).run(shell("ulimit -c 0; ulimit -s 100000; bash -c 'f() { f; }; f'; true")).ends(machineAtFault, "(ulimit -s)")
	}
}
