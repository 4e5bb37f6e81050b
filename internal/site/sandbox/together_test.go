package sandbox

import (
	"context"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// tellPins keeps the first byte of a file at 1 while a thread has one core, and otherwise at 0. No program can find that out by itself.
func tellPins(ctx context.Context, thread int, file *os.File) {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		var cores unix.CPUSet
		told := "0"
		if unix.SchedGetaffinity(thread, &cores) == nil && cores.Count() == 1 {
			told = "1"
		}
		_, _ = file.WriteAt([]byte(told), 0)
	}
}

// The tracer pins a thread that makes call after call.
func TestAProgramKeepsItsCoresThoughTheTracerPinsIt(t *testing.T) {
	if runtime.NumCPU() == 1 {
		t.Skip("it needs two cores")
	}
	need(t, "python3")
	const prelude = `
import os, subprocess, sys, threading, time
os.write(2, b"cue"); os.dup2(1, 2)
while not os.path.exists("go"): time.sleep(0.01)
told, zero, cores = os.open("told", 0), os.open("/dev/zero", 0), os.sched_getaffinity(0)
def read(n):
    for _ in range(n): os.read(zero, 1)
def pinned():
    until = time.monotonic() + 60
    while read(20) or os.pread(told, 1, 0) != b"1": assert time.monotonic() < until, "never pinned"
    read(20)
def lists_all(status): return int(status.split(b"Cpus_allowed:")[1].split()[0].replace(b",", b""), 16) == sum(1 << core for core in cores)
def in_thread(look):
    seen = []; thread = threading.Thread(target=lambda: seen.append(look())); thread.start(); thread.join(); return seen[0]
def in_child(look):
    return os.waitpid(os.fork() or os._exit(look()), 0)[1] != 0
def has_all(): return os.sched_getaffinity(0) == cores
def keeps(core):
    os.sched_setaffinity(0, {core}); read(50)
    kept = os.sched_getaffinity(0) == {core} == in_thread(lambda: os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores); return kept
def pins_itself():
    os.sched_setaffinity(0, {max(cores)}); read(50); time.sleep(0.03)
    return os.sched_getaffinity(0) == {max(cores)} and keeps(max(cores))
def beside_sleeper(look):
    asleep, done = threading.Event(), threading.Event()
    threading.Thread(target=lambda: (read(200), asleep.set(), done.wait())).start()
    asleep.wait(); seen = look(); done.set(); return seen
def computes():
    until = time.monotonic() + 60
    while time.monotonic() < until:
        time.sleep(0.05)
        if os.pread(told, 1, 0) == b"0": return True
def always(check): return all((pinned(), check())[1] for _ in range(10))
def lists_always(status): return all(lists_all(read(20) or os.pread(status, 9999, 0)) for _ in range(50))
`
	traced(t, func(t *testing.T, c *Sandbox) {
		for _, check := range []string{
			`always(has_all)`,
			`always(lambda: in_thread(has_all))`,
			`always(lambda: in_child(has_all))`,
			`always(pins_itself)`,
			`always(computes)`,
			`always(lambda: beside_sleeper(lambda: all(map(keeps, cores))))`,
			`pinned() or lists_all(os.read(os.open("/proc/self/status", 0), 9999))`,
			`pinned() or lists_always(os.open("/proc/self/status", 0))`,
			`pinned() or lists_all(subprocess.check_output(["cat", "/proc/self/status"]))`,
			`pinned() or lists_all(subprocess.check_output("cat </proc/self/status", shell=True))`,
		} {
			ctx, stop := context.WithCancel(t.Context())
			var telling sync.WaitGroup
			program := Command{Env: []string{"PATH=/usr/bin"}, Args: []string{"python3", "-c", prelude + "print(" + check + ")"}}
			out, _ := disturbed(t, c, program, func(pids []int) {
				file, err := os.Create(c.Work() + "/told")
				if err != nil {
					t.Error(err)
					return
				}
				telling.Go(func() { defer file.Close(); tellPins(ctx, pids[len(pids)-1], file) })
			})
			stop()
			if telling.Wait(); out != "True" {
				t.Errorf("%s gave %s", check, out)
			}
		}
	})
}
