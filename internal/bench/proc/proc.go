// Package proc measures and freezes running processes, for the benchmarks. A process that has ended measures 0.
package proc

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const ticksPerSecond = 100 // the unit of CPU time in /proc, on every Linux

// Family lists a process and its living descendants, parents first.
func Family(pid int) []int {
	family := []int{pid}
	for i := 0; i < len(family); i++ {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", family[i]))
		for _, list := range lists {
			children, _ := os.ReadFile(list)
			for child := range strings.FieldsSeq(string(children)) {
				id, _ := strconv.Atoi(child)
				family = append(family, id)
			}
		}
	}
	return family
}

// Freeze stops a process and all that it started, and lists them for Thaw.
func Freeze(pid int) []int {
	frozen := []int{pid}
	// A descendant may fork until it is stopped itself, so look until none is new.
	for stopped := 0; stopped < len(frozen); {
		for _, member := range frozen[stopped:] {
			_ = syscall.Kill(member, syscall.SIGSTOP)
		}
		stopped = len(frozen)
		for _, member := range Family(pid) {
			if !slices.Contains(frozen, member) {
				frozen = append(frozen, member)
			}
		}
	}
	return frozen
}

// Thaw lets them go on, children first.
func Thaw(frozen []int) {
	for _, pid := range slices.Backward(frozen) {
		_ = syscall.Kill(pid, syscall.SIGCONT)
	}
}

func read[T any](pid int, file func(procfs.Proc) (T, error)) (v T) {
	if p, err := procfs.NewProc(pid); err == nil {
		v, _ = file(p)
	}
	return v
}

// CPUSeconds is the processor time that the process itself has used.
func CPUSeconds(pid int) float64 { return read(pid, procfs.Proc.Stat).CPUTime() }

// ExactCPUSeconds is the same to the nanosecond, and not to the hundredth.
func ExactCPUSeconds(pid int) float64 {
	const scheduled = 2 // CPUCLOCK_SCHED, as clock_getcpuclockid has it
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduled), &used)
	return float64(used.Nano()) / 1e9
}

// FamilyCPUSeconds is that of the process and all that it started, living or ended.
func FamilyCPUSeconds(pid int) (seconds float64) {
	for _, member := range Family(pid) {
		stat := read(member, procfs.Proc.Stat)
		seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
	}
	return seconds
}

// Moved is how many bytes the process's own living threads have read and written by system calls, from files and sockets alike.
func Moved(pid int) (bytesRead, written int64) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		io, _ := thread.IO()
		bytesRead, written = bytesRead+int64(io.RChar), written+int64(io.WChar)
	}
	return bytesRead, written
}

// Memory is the process's resident bytes, now and at its peak. Unlike a child's
// rusage, the peak does not start at its parent's size.
func Memory(pid int) (now, peak int64) {
	status := read(pid, procfs.Proc.NewStatus)
	return int64(status.VmRSS), int64(status.VmHWM)
}

// Parent is the id of the process's parent, or 0 if it has gone.
func Parent(pid int) int { return read(pid, procfs.Proc.Stat).PPID }
