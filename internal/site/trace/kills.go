package trace

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel sends SIGKILL for a program in three cases, and names no sender. Each must be shown for the very process, since
// it sends the same signal when the machine is out of memory.

// killed follows a death by SIGKILL.
func (t *tracer) killed(p *process) {
	if p.expected&bit(unix.SIGKILL) == 0 && !p.outOfCPU && !slices.ContainsFunc(p.diesWith, isEnding) && !t.namespaceEnds(p) {
		t.struck(unix.SIGKILL)
	}
}

// diesWithParent follows a request for SIGKILL at the end of the parent, which for this is the thread that has made the process.
func (t *tracer) diesWithParent(th *thread) bool {
	p, parent := t.processOf(th.id), numberIn(th.id, "status", "PPid")
	p.diesWith = []int{parent, cmp.Or(p.maker, parent)}
	return false
}

// endsOtherThreads comes before an exec. A thread that is not the first ends that one and takes its id, so its end would not be seen.
func (t *tracer) endsOtherThreads(th *thread) {
	if th.process != nil {
		return
	}
	first := t.processOf(th.id).id
	for _, other := range t.threads {
		if p := other.process; p != nil && slices.Contains(p.diesWith, first) {
			p.expected |= bit(unix.SIGKILL)
		}
	}
}

// namespaceEnds reports whether the first process of p's namespace is ending, or that of one further out.
func (t *tracer) namespaceEnds(p *process) bool {
	for _, th := range t.threads {
		first := th.process
		if first == nil || first == p || len(first.ids) == 0 || first.ids[len(first.ids)-1] != "1" {
			continue
		}
		if (first.namespace == p.namespace || len(first.ids) < len(p.ids)) && isEnding(first.id) {
			return true
		}
	}
	return false
}

// idsOf returns a thread's id in each namespace that it is in, the outermost first.
func idsOf(thread int) []string { return strings.Fields(fieldOf(thread, "status", "NSpid")) }

// isEnding reports whether a thread has begun to exit, or is gone.
func isEnding(thread int) bool {
	const flagsAt, exiting = 6, 4 // PF_EXITING
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", thread))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= flagsAt {
		return true
	}
	flags, _ := strconv.ParseUint(string(fields[flagsAt]), 10, 64)
	return flags&exiting != 0
}

// wait is wait4 for any thread. There need be no tracer. Once a killed process has been reaped, nobody can tell
// whether it had used up its CPU time, so if the program has set such a limit, each change is looked at before it is taken.
func (t *tracer) wait(flags int, status *unix.WaitStatus, usage *unix.Rusage) (thread int) {
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		if t == nil || !t.limitsCPU {
			thread, err = unix.Wait4(-1, status, flags, usage)
		} else if thread, err = t.lookAtNext(flags); thread > 0 {
			if thread, err = unix.Wait4(thread, status, flags|unix.WNOHANG, usage); thread == 0 {
				err = unix.EINTR // it has been killed since it stopped
			}
		}
	}
	return thread
}

func (t *tracer) lookAtNext(flags int) (thread int, err error) {
	const wasKilled = 2 // CLD_KILLED
	var info siginfo
	err = unix.Waitid(unix.P_ALL, 0, (*unix.Siginfo)(unsafe.Pointer(&info)), flags|unix.WEXITED|unix.WNOWAIT, nil)
	thread = info.arrival().sender
	if th := t.threads[thread]; th != nil && th.process != nil && info.code == wasKilled {
		th.process.outOfCPU = t.hasUsedOwnCPU(thread)
	}
	return thread, err
}
