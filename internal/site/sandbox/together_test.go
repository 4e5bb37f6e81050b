package sandbox

import (
	"runtime"
	"testing"
)

// The tracer pins a thread that makes call after call. A status that was opened beforehand is the one way for a program to see that.
func TestAProgramKeepsItsCoresThoughTheTracerPinsIt(t *testing.T) {
	if runtime.NumCPU() == 1 {
		t.Skip("it needs two cores")
	}
	const prelude = `
import os, subprocess, threading, time
def listed(text): return text.split(b"Cpus_allowed_list:")[1].split()[0]
status, zero, cores = os.open("/proc/self/status", 0), os.open("/dev/zero", 0), os.sched_getaffinity(0)
def spy(): return listed(os.pread(status, 9999, 0))
free = spy()
def pinned():
    until = time.monotonic() + 60
    while spy() == free:
        assert time.monotonic() < until, "never pinned"
        for _ in range(20): os.read(zero, 1)
def in_thread(look):
    seen = []; thread = threading.Thread(target=lambda: seen.append(look())); thread.start(); thread.join(); return seen[0]
def in_child(look):
    return os.waitpid(os.fork() or os._exit(look()), 0)[1] != 0
def has_all(): return os.sched_getaffinity(0) == cores
def pins_itself():
    one = {max(cores)}; os.sched_setaffinity(0, one)
    for _ in range(50): os.read(zero, 1)
    time.sleep(0.03); kept = os.sched_getaffinity(0) == one == in_thread(lambda: os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores); return kept
def computes():
    until = time.monotonic() + 60
    while time.monotonic() < until:
        time.sleep(0.05)
        if spy() == free: return True
def always(check): print(all((pinned(), check())[1] for _ in range(10)))
`
	traced(t, func(t *testing.T, c *Sandbox) {
		for _, check := range []string{
			`has_all`,
			`lambda: listed(os.read(os.open("/proc/self/status", 0), 9999)) == free`,
			`lambda: in_thread(has_all)`,
			`lambda: in_child(has_all)`,
			`lambda: listed(subprocess.check_output(["cat", "/proc/self/status"])) == free`,
			`pins_itself`,
			`computes`,
		} {
			if out := saidByPython(t, c, prelude+"always("+check+")"); out != "True" {
				t.Errorf("%s gave %s", check, out)
			}
		}
	})
}
