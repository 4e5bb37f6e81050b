// Package cores keeps a server that has little to do on one core.
//
// Whenever a goroutine becomes ready and one of Go's processors is idle, Go wakes a thread for it. One small message passes through
// several goroutines, so it wakes several sleeping cores, and that costs more than its work does. With one processor they run in turn.
// A blocked system call holds them up only briefly, since Go then gives the processor to another thread.
//
// So a process is narrow, with one processor, or wide, with all. It widens at the first look that finds it busy, and narrows
// only after a calm time. A burst of computing thus has one core for two looks. But a look needs the processor too, so it may
// first wait 10 to 20 ms for each goroutine of the burst that computes without blocking.
// journal/waking-cores.md has the measurements.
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
	// A process is busy if it uses this much of a core, or if a goroutine is waiting for a processor on average over about meanOf looks.
	// Only that shows one which the machine starves, or whose processor is held by many short calls to its disks.
	busyShare = 0.75
	meanOf    = 8
	// calmLooks in a row narrow it. Work that waits only when it is narrow looks calm when it is wide, so each narrow time
	// that is no longer than a trial doubles their number, up to mostDoublings times, and a longer one puts it back.
	calmLooks     = 10
	trial         = 2 * meanOf
	mostDoublings = 6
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

type calm struct {
	looks     int     // since the process was last busy
	waiting   float64 // the mean
	doublings int
}

// look takes the cores used since the last, and reports whether the process should be narrow.
func (c *calm) look(used float64, waiting uint64) bool {
	c.waiting += (float64(min(waiting, meanOf+1)) - c.waiting) / meanOf
	narrowFor := c.looks - calmLooks<<c.doublings
	if c.looks++; used < busyShare && c.waiting < 1 {
		return narrowFor+1 >= 0
	}
	if c.looks = 0; narrowFor > trial {
		c.doublings = 0
	} else if narrowFor >= 0 {
		c.doublings = min(c.doublings+1, mostDoublings)
	}
	return false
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
