package job

import (
	"cmp"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestADiskIsWatchedMoreCloselyAsItFills(t *testing.T) {
	for room, want := range map[int64]time.Duration{math.MaxInt64: diskLook, 200 << 20: 20 * time.Millisecond, 5 << 20: quickestLook, 0: quickestLook} {
		var d diskWatch
		if d.room.Store(room); d.period() != want {
			t.Errorf("with room for %d bytes it looks every %v", room, d.period())
		}
	}
}

// failReads makes the sandbox's probe a file whose first byte gives EIO, until mend is called.
func failReads(t *testing.T, a *Attempt) (mend func()) {
	probe := filepath.Join(filepath.Dir(a.box.Work()), "probe")
	must(t, cmp.Or(os.Rename(probe, probe+".sound"), os.Symlink("/proc/self/mem", probe)))
	return func() { must(t, os.Rename(probe+".sound", probe)) }
}

func TestNothingIsKeptOfARunDuringWhichReadsFailed(t *testing.T) {
	m := newMachine(t, untraced)
	m.runDisturbed(shell(pause), Options{}, func(a *Attempt) {
		defer failReads(t, a)()
		for end := time.Now().Add(time.Minute); m.runner.disk.found.Load() == 0 && time.Now().Before(end); {
			time.Sleep(diskLook)
		}
	}).ends(machineAtFault, "failing")
	m.run(shell("echo fine")).gives(map[string]string{"stdout": "fine\n"})
}
