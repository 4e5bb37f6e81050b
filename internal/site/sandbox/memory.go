package sandbox

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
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

// memoryUsed returns the memory that the processes hold and the
// kernel cannot drop. The quick sum counts pages shared after a fork once for
// each process, so a sum past limit is checked with the slow, exact one.
func memoryUsed(pids []int, limit int64) int64 {
	var quick, exact int64
	each := make([]int64, len(pids))
	for i, pid := range pids {
		each[i], _ = sumFields(pid, "status", "RssAnon:", "RssShmem:", "VmSwap:")
		quick += each[i]
	}
	if limit == 0 || quick <= limit {
		return quick
	}
	for i, pid := range pids {
		share, err := sumFields(pid, "smaps_rollup", "Pss_Anon:", "Pss_Shmem:", "SwapPss:")
		if os.IsPermission(err) {
			share = each[i]
		}
		exact += share
	}
	return exact
}

// sumFields adds up the named lines, given in kB, of one of a process's files.
func sumFields(pid int, file string, names ...string) (int64, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	var total int64
	for _, name := range names {
		if _, rest, ok := strings.Cut(string(text), "\n"+name); ok {
			value, _, _ := strings.Cut(rest, "kB")
			kB, _ := strconv.ParseInt(strings.TrimSpace(value), 10, 64)
			total += kB << 10
		}
	}
	return total, err
}
