package trace

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// besideBusyThread gives a tracer's knowledge, a thread of another process, and a function that has that thread make call after call.
func besideBusyThread(t *testing.T) (g *together, id int, busy func() (pinned bool)) {
	if runtime.NumCPU() < 3 {
		t.Skip("it needs three cores")
	}
	runtime.LockOSThread()
	sleeper := exec.CommandContext(t.Context(), "sleep", "600")
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	g, id = &together{asking: map[int]bool{}}, sleeper.Process.Pid
	t.Cleanup(func() { g.part(); _ = sleeper.Wait() })
	return g, id, func() bool {
		for range 1000 * stopsToPin {
			g.stops(id, true)
			if g.goesOn(id); g.expiry != nil && g.expiry.Stop() {
				return true
			}
		}
		return false
	}
}

// A thread that has been let go may wait long for a core, and its call may be about any other thread.
func TestNothingIsPinnedWhileAnotherThreadAsksForCores(t *testing.T) {
	g, id, busy := besideBusyThread(t)
	asker := id + 1
	g.stops(asker, true)
	g.asks(asker)
	if g.goesOn(asker); busy() {
		t.Error("pinned during the call")
	}
	if g.stops(asker, true); !busy() {
		t.Error("not pinned after it")
	}
}

func TestCoresThatTheSiteGivesDuringAPinAreKept(t *testing.T) {
	g, id, busy := besideBusyThread(t)
	if !busy() {
		t.Fatal("not pinned")
	}
	given := g.pinned[id]
	for core := 0; given.Count() > 2; core++ {
		given.Clear(core)
	}
	if err := unix.SchedSetaffinity(id, &given); err != nil {
		t.Fatal(err)
	}
	g.part()
	var now unix.CPUSet
	if err := unix.SchedGetaffinity(id, &now); err != nil || now != given {
		t.Errorf("it has %d cores, and was given 2: %v", now.Count(), err)
	}
}
