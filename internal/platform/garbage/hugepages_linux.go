package garbage

import (
	"bytes"
	"context"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const movedAtOnce = 16 << 20

// UseHugePages moves the heap to huge pages as it grows, whenever large says so and until ctx ends, on a kernel that gives those only when asked.
// A large grid's planner mostly waits for memory, and each wait is twice as long with small ones.
func UseHugePages(ctx context.Context, large func() bool) {
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	for done := uintptr(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second / 2):
		}
		if !large() {
			continue
		}
		from, to := heapRange()
		for done = max(done, from); done < to && ctx.Err() == nil; {
			n := min(to-done, movedAtOnce)
			for _, advice := range []uintptr{unix.MADV_COLLAPSE, unix.MADV_HUGEPAGE} {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, done, n, advice) // if the kernel will not, the pages stay small
			}
			done += n
		}
	}
}

// heapRange returns the addresses of the adjacent mappings that hold Go's heap.
func heapRange() (from, to uintptr) {
	self, _ := procfs.Self()
	maps, _ := self.ProcMaps()
	inHeap := reflect.ValueOf(maps).Pointer()
	for _, m := range slices.DeleteFunc(maps, func(m *procfs.ProcMap) bool { return !m.Perms.Write }) {
		if m.StartAddr != to && to > inHeap {
			break
		} else if m.StartAddr != to {
			from = m.StartAddr
		}
		to = m.EndAddr
	}
	return from, to
}
