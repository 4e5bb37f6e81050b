package sandbox

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	minWatch = 25 * time.Millisecond
	maxWatch = 2 * time.Second
	// fillRate is about the fastest that a program can touch new memory, in bytes a second.
	fillRate = 1 << 30
)

// nextWatch returns the longest wait in which a program could not go far past its limit.
func nextWatch(limit, used int64) time.Duration {
	if limit == 0 {
		return maxWatch
	}
	return min(max(time.Duration(float64(limit-used)/fillRate*float64(time.Second)), minWatch), maxWatch)
}

// descendants lists the processes below the calling one.
func descendants() []int { return below(os.Getpid()) }

// below lists the processes below one, parents first.
func below(ancestor int) []int {
	pids := []int{ancestor}
	for i := 0; i < len(pids); i++ {
		for _, thread := range numbered(fmt.Sprintf("/proc/%d/task", pids[i])) {
			pids = append(pids, children(pids[i], thread)...)
		}
	}
	return pids[1:]
}

// children lists those that one thread has started, oldest first.
func children(pid, thread int) (pids []int) {
	list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, thread)) // it may have ended
	for field := range strings.FieldsSeq(string(list)) {
		if child, err := strconv.Atoi(field); err == nil {
			pids = append(pids, child)
		}
	}
	return pids
}

// usage is what some processes hold.
type usage struct {
	memory  int64 // that the kernel cannot drop
	threads int64
}

// measure returns their usage, given the bytes of their System V segments. The quick sum counts pages shared
// after a fork once for each process, so a sum past limit is checked with the slow, exact one.
func measure(pids []int, limit, segments int64) (u usage) {
	quick := map[int]held{}
	pids = liveThreads(pids)
	for _, pid := range pids {
		status, _ := readFields(pid, "status")
		u.threads += status.number("Threads:")
		if !sameMemory(pid, int(status.number("PPid:"))) {
			// Read again, since a child that has only just called exec showed its parent's.
			status, _ = readFields(pid, "status")
			quick[pid] = held{status.bytes("RssAnon:", "VmSwap:"), status.bytes("RssShmem:")}
		}
	}
	unnamed := segments + allocated(openFiles(pids, func(link string) bool {
		target, _ := os.Readlink(link)
		return strings.HasPrefix(target, "/memfd:")
	}))
	sum := func(of func(pid int) held) int64 {
		var all held
		for _, pid := range pids {
			if _, counts := quick[pid]; counts {
				h := of(pid)
				all.own, all.shared = all.own+h.own, all.shared+h.shared
			}
		}
		return all.own + max(all.shared, unnamed) // what is mapped of those is in both
	}
	u.memory = sum(func(pid int) held { return quick[pid] })
	// Shares grow as processes end, so one pass may count a page more than once.
	for pass := 0; pass < 2 && limit > 0 && u.memory > limit; pass++ {
		u.memory = sum(func(pid int) held {
			shares, err := readFields(pid, "smaps_rollup")
			if os.IsPermission(err) {
				return quick[pid]
			}
			return held{shares.bytes("Pss_Anon:", "SwapPss:"), shares.bytes("Pss_Shmem:")}
		})
	}
	return u
}

// liveThreads replaces each process whose first thread has ended by another of its threads, since that one shows no memory.
func liveThreads(pids []int) []int {
	pids = slices.Clone(pids)
	for i, pid := range pids {
		if stat := statFields(pid); len(stat) > 0 && string(stat[0]) == "Z" {
			others := slices.DeleteFunc(numbered(fmt.Sprintf("/proc/%d/task", pid)), func(thread int) bool { return thread == pid })
			pids[i] = append(others, pid)[0]
		}
	}
	return pids
}

type held struct{ own, shared int64 }

// sameMemory reports whether two processes have one address space, as after vfork.
func sameMemory(a, b int) bool {
	const kcmpVM = 1
	order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(a), uintptr(b), kcmpVM)
	return errno == 0 && order == 0
}

// fields is one of a process's files of named numbers.
type fields string

func readFields(pid int, file string) (fields, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	return fields(text), err
}

func (f fields) number(name string) int64 {
	_, rest, _ := strings.Cut(string(f), "\n"+name)
	line, _, _ := strings.Cut(rest, "\n")
	n, _ := strconv.ParseInt(strings.TrimSpace(strings.TrimSuffix(line, "kB")), 10, 64)
	return n
}

// bytes adds up lines that are given in kB.
func (f fields) bytes(names ...string) (total int64) {
	for _, name := range names {
		total += f.number(name) << 10
	}
	return total
}
