package trace

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A thread has one tracer, and under another the filter would fail its calls. So a program that runs a debugger is ended,
// and its user must ask for no tracing. The exception is one that has crashed, and has gdb print its stack, as ROOT does: to repeat hours
// of work for that would be a waste. Its threads are lent to the debugger, and whatever it goes on to write is not to be kept.

// Debugger is the details of an event that one has caused.
const Debugger = "a debugger"

type debugging struct {
	crashed map[int]bool // processes that have, and are still there
	loans   map[int]int  // for a thread that is about to be lent, the debugger's thread that waits for it, if any
}

func debuggerCalls() (all []call) {
	request := func(r uint32) []seccomp.Test { return []seccomp.Test{seccomp.Is(0, r)} }
	return []call{
		{names: strings.Fields("ptrace"), when: request(unix.PTRACE_TRACEME), enter: (*tracer).asksForTracer},
		{names: strings.Fields("ptrace"), when: request(unix.PTRACE_ATTACH), enter: (*tracer).attaches},
		{names: strings.Fields("ptrace"), when: request(unix.PTRACE_SEIZE), enter: (*tracer).attaches},
		{names: strings.Fields("ptrace"), when: request(unix.PTRACE_DETACH), leave: (*tracer).detached},
		// LeakSanitizer's debugger hides itself from tracers.
		{names: strings.Fields("clone"), when: []seccomp.Test{seccomp.Has(0, unix.CLONE_UNTRACED)}, parts: true, enter: (*tracer).debugs},
	}
}

func (t *tracer) mayHaveCrashed(th *thread, signal syscall.Signal) {
	if slices.Contains([]syscall.Signal{unix.SIGSEGV, unix.SIGBUS, unix.SIGILL, unix.SIGFPE, unix.SIGABRT}, signal) {
		t.crashed[t.processOf(th.id).id] = true
	}
}

// debugs ends a program that is about to start a debugger, unless it has crashed. It reports whether the program goes on.
func (t *tracer) debugs(*thread) bool {
	if len(t.crashed) == 0 {
		t.tell(Untraceable, Debugger)
		t.abandon()
		return false
	}
	if !t.NoLoans {
		t.tell(Lent, Debugger)
		t.losesSight("the program has run a debugger")
	}
	return true
}

// printsStack reports whether a thread runs below the script by which ROOT has gdb print a stack, as it does at Fatal too.
// With no crash, gdb is then left to fail, and ROOT goes on.
func printsStack(th *thread) bool {
	const generations = 5
	id := th.id
	for range generations {
		id = numberIn(id, "status", "PPid")
		if args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", id)); strings.Contains(string(args), "gdb-backtrace.sh\x00") {
			return true
		}
	}
	return false
}

// asksForTracer serves the child on which gdb tries out what the kernel can do.
func (t *tracer) asksForTracer(th *thread) bool {
	if printsStack(th) || t.debugs(th) {
		t.loans[th.id] = 0
	}
	return false
}

func (t *tracer) attaches(th *thread) bool {
	if target := th.int(1); (len(t.crashed) > 0 || !printsStack(th)) && t.debugs(th) && !t.NoLoans &&
		target != th.id && !t.processOf(th.id).nested && ptrace(unix.PTRACE_INTERRUPT, target, 0, 0) == nil {
		t.release(target)
		t.loans[target] = th.id
	}
	return false
}

// waits reports whether a debugger's thread must stay stopped, until the one that it wants has been let go.
func (t *tracer) waits(th *thread) bool {
	for _, debugger := range t.loans {
		if debugger == th.id {
			return true
		}
	}
	return false
}

// lend lets go of a stopped thread if a debugger waits for it, and reports whether it has.
func (t *tracer) lend(th *thread, pass syscall.Signal) bool {
	if _, wanted := t.loans[th.id]; !wanted || th.finishing != nil && th.finishing.entered {
		return false
	}
	th.endFinishing()
	_ = ptrace(unix.PTRACE_DETACH, th.id, 0, uintptr(pass))
	th.call = nil
	t.release(th.id)
	return true
}

// release lets the debugger go on that waits for a thread, if any does.
func (t *tracer) release(id int) {
	if debugger, waiting := t.loans[id]; waiting {
		delete(t.loans, id)
		_ = ptrace(unix.PTRACE_CONT, debugger, 0, 0)
	}
}

// detached takes a thread back, so that its calls work again.
func (t *tracer) detached(th *thread, result int64) {
	if result == 0 && t.threads[th.int(1)] != nil {
		_ = seize(th.int(1)) // it may have ended
	}
}
