// Package cores keeps a server that has little to do on one core.
//
// Whenever a goroutine becomes ready and one of Go's processors is idle, Go wakes a thread for it. One small message passes through
// several goroutines, so it wakes several sleeping cores, and that costs more than its work does. With one processor they run in turn.
// A blocked system call holds nothing up, since Go then gives the processor to another thread.
//
// So a process is narrow, with one processor, or wide, with all. It widens at the first look that finds it busy, and narrows
// only after a calm time. A burst thus has one core for two looks at most. journal/waking-cores.md has the measurements.
package cores

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	lookEvery = 50 * time.Millisecond
	// A process is busy if it uses this much of a core. One that the machine starves cannot, and shows it by its waiting goroutines.
	busyShare = 0.75
	crowd     = 16
	// calmLooks in a row narrow it.
	calmLooks = 10
)

//nolint:gochecknoglobals // a process has one scheduler
var (
	sparing atomic.Bool
	all     atomic.Int64 // zero unless the process is narrow
)

// Most is how many processors the process has when it is busy. Use it in place of runtime.GOMAXPROCS(0).
func Most() int {
	// Narrowing sets all first, and widening clears it last, so one of the three is right.
	return max(int(all.Load()), runtime.GOMAXPROCS(0), int(all.Load()))
}

// Spare narrows and widens the process until ctx ends, and leaves it wide. While one call runs, others return at once.
func Spare(ctx context.Context) {
	if !sparing.CompareAndSwap(false, true) {
		return
	}
	defer sparing.Store(false)
	defer widen()
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	waiting := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	var calm calm
	for then, used := time.Now(), processorTime(); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		took, worked := time.Since(then), processorTime()-used
		then, used = then.Add(took), used+worked
		metrics.Read(waiting)
		if calm.look(worked.Seconds()/max(took, lookEvery).Seconds(), waiting[0].Value.Uint64()) {
			narrow()
		} else {
			widen()
		}
	}
}

// calm counts the looks since the process was last busy.
type calm int

// look takes the cores used since the last, and reports whether the process should be narrow.
func (c *calm) look(used float64, waiting uint64) bool {
	if *c = min(*c+1, calmLooks); used >= busyShare || waiting >= crowd {
		*c = 0
	}
	return *c == calmLooks
}

func narrow() {
	if all.CompareAndSwap(0, int64(runtime.GOMAXPROCS(0))) {
		runtime.GOMAXPROCS(1)
	}
}

func widen() {
	switch n := all.Load(); {
	case n == 0:
	case os.Getenv("GOMAXPROCS") != "":
		runtime.GOMAXPROCS(int(n))
	default:
		runtime.SetDefaultGOMAXPROCS() // which follows the process's affinity and its cgroup's limit
	}
	all.Store(0)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
