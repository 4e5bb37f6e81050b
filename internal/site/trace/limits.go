package trace

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A program inherits limits from its site. To meet one of those is the machine's doing, and to meet a lower one that it has set is its own.

// inheritedLimits returns those that p starts with.
func inheritedLimits(p Program) map[int]unix.Rlimit {
	limits := map[int]unix.Rlimit{}
	for _, resource := range []int{unix.RLIMIT_CPU, unix.RLIMIT_FSIZE, unix.RLIMIT_NOFILE, unix.RLIMIT_AS, unix.RLIMIT_DATA, unix.RLIMIT_STACK} {
		var limit unix.Rlimit
		_ = unix.Getrlimit(resource, &limit) // cannot fail
		limits[resource] = cmp.Or(p.Limits[resource], limit)
	}
	return limits
}

// limitOf returns a thread's limit as it is now. prlimit would need a privilege, if the thread is another account's.
func limitOf(thread, resource int) unix.Rlimit {
	const nameWidth = 26
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/limits", thread))
	values := [2]uint64{unix.RLIM_INFINITY, unix.RLIM_INFINITY}
	if lines := strings.Split(string(text), "\n"); len(lines) > resource+2 {
		for i, field := range strings.Fields(lines[resource+1][nameWidth:])[:2] {
			if n, err := strconv.ParseUint(field, 10, 64); err == nil {
				values[i] = n
			}
		}
	}
	return unix.Rlimit{Cur: values[0], Max: values[1]}
}

func (t *tracer) siteLimits(resource int) bool {
	return t.inherited[resource].Cur != unix.RLIM_INFINITY
}

// sitesLimit returns the limit that a thread has, and whether that is the site's soft or hard one. Go's programs stay one below the latter.
func (t *tracer) sitesLimit(th *thread, resource int) (limit uint64, sites bool) {
	limit, inherited := limitOf(th.id, resource).Cur, t.inherited[resource]
	return limit, limit != unix.RLIM_INFINITY && (limit == inherited.Cur || limit+1 >= inherited.Max)
}

// hasUsedOwnCPU reports whether a process has reached a hard limit that the program has set.
func (t *tracer) hasUsedOwnCPU(id int) bool {
	var used unix.Timespec
	clock, limit := int32(^id<<3), limitOf(id, unix.RLIMIT_CPU).Max // the process's CPUCLOCK_PROF, by which the kernel goes
	return limit < t.inherited[unix.RLIMIT_CPU].Max && unix.ClockGettime(clock, &used) == nil && uint64(used.Sec) >= limit
}

// hasOwnSoftCPU follows SIGXCPU. With each, the kernel raises the limit by a second.
func (t *tracer) hasOwnSoftCPU(p *process) bool {
	return t.limitsCPU && limitOf(p.id, unix.RLIMIT_CPU).Cur <= t.inherited[unix.RLIMIT_CPU].Cur
}

// tooLarge follows a write that was refused, or cut short, for the size of its file.
func (t *tracer) tooLarge(th *thread) {
	if limit, sites := t.sitesLimit(th, unix.RLIMIT_FSIZE); sites {
		t.tell(FileFailed, "%s", FileLimit(limit))
	}
}

// FileLimit says that a file has reached the site's limit on its size.
func FileLimit(size uint64) string {
	return fmt.Sprintf("this machine allows no file of more than %d bytes (ulimit -f)", size)
}

// wroteShort follows a write that has left some of its bytes. One that ends at the limit gives no error and no signal.
func (t *tracer) wroteShort(th *thread) {
	if t.siteLimits(unix.RLIMIT_FSIZE) {
		info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", th.id, th.int(0)))
		if bytes.HasPrefix(info, fmt.Appendf(nil, "pos:\t%d\n", limitOf(th.id, unix.RLIMIT_FSIZE).Cur)) {
			t.tooLarge(th)
		}
	}
}

// Programs try how much memory or how many files they can have, and make do with less. So such a refusal counts only if its process fails.

// on returns what follows a call, of whose results only one error matters.
func on(errno syscall.Errno, do func(*tracer, *thread)) func(*tracer, *thread, int64) {
	return func(t *tracer, th *thread, result int64) {
		if result == -int64(errno) {
			do(t, th)
		}
	}
}

func limitCalls() []call {
	noProcess := on(unix.EAGAIN, func(t *tracer, th *thread) {
		t.processOf(th.id).cramped = "processes (ulimit -u, or its control group's)"
	})
	return []call{
		{names: strings.Fields("mmap mmap2 mremap"), scope: scope{maps: true}, leave: on(unix.ENOMEM, (*tracer).noMemory)},
		{names: strings.Fields("pipe pipe2 socket socketpair accept accept4 dup eventfd2 epoll_create1 memfd_create"), leave: on(unix.EMFILE, (*tracer).noFile)},
		{names: strings.Fields("fork vfork clone3"), parts: true, leave: noProcess},
		{names: strings.Fields("clone"), when: []seccomp.Test{seccomp.Not(seccomp.Is(0, uint32(asChild)))}, parts: true, leave: noProcess},
		{names: strings.Fields("clone"), when: []seccomp.Test{seccomp.Not(seccomp.Is(2, launchersMark))}, parts: true, leave: noProcess},
	}
}

func (t *tracer) noMemory(th *thread) {
	t.refused(th, unix.RLIMIT_AS, "bytes of address space (ulimit -v)")
	t.refused(th, unix.RLIMIT_DATA, "bytes of data (ulimit -d)")
}

func (t *tracer) noFile(th *thread) { t.refused(th, unix.RLIMIT_NOFILE, "open files (ulimit -n)") }

// mayLackStack follows SIGSEGV. The stack would have grown to any address between it and the mapping below.
// A program that outgrows Linux's own limit, and is free to lift it, would crash on any ordinary machine.
func (t *tracer) mayLackStack(th *thread, address uint64) {
	const usual = 8 << 20
	if limit := limitOf(th.id, unix.RLIMIT_STACK); limit.Cur >= usual && limit.Max == unix.RLIM_INFINITY {
		return
	}
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", th.id))
	for line := range strings.Lines(string(maps)) {
		var start, end uint64
		if _, _ = fmt.Sscanf(line, "%x-%x", &start, &end); address < end {
			if address < start && strings.HasSuffix(line, " [stack]\n") {
				t.refused(th, unix.RLIMIT_STACK, "bytes of stack (ulimit -s)")
			}
			return
		}
	}
}

func (t *tracer) refused(th *thread, resource int, what string) {
	if limit, sites := t.sitesLimit(th, resource); sites {
		t.processOf(th.id).cramped = fmt.Sprintf("%d %s", limit, what)
	}
}
