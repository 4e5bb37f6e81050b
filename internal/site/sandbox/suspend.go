package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Steer is a word to a running program.
type Steer struct {
	// Signal, if set, is sent to its first process.
	Signal syscall.Signal
	// Until replaces Command.Until. A stopped program goes on if it is zero or still to come.
	Until time.Time
}

// instant is a reading of the monotonic clock, which pilot and supervisor share. Zero is never.
type instant time.Duration

func now() instant {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // cannot fail for this clock
	return instant(t.Nano())
}

// instantOf errs early, if the caller is delayed between the two readings.
func instantOf(t time.Time) instant {
	if t.IsZero() {
		return 0
	}
	return max(now()+instant(time.Until(t)), 1)
}

// hold stops a sandbox's programs when their time is up. It lives in the supervisor, so that
// a pilot that is too busy to give them more cannot also be too busy to stop them.
type hold struct {
	k       *supervisor
	program int // its first process
	timer   *time.Timer
	stopped bool
}

func (k *supervisor) newHold(program int, until instant) *hold {
	h := &hold{k: k, program: program, timer: time.NewTimer(time.Hour)}
	h.set(until)
	return h
}

func (h *hold) set(until instant) {
	left := time.Duration(until - now())
	h.timer.Stop()
	if until != 0 {
		h.timer.Reset(left)
	}
	if h.stopped && (until == 0 || left > 0) {
		h.stopped = false
		for _, pid := range h.k.members() {
			_ = unix.Kill(pid, unix.SIGCONT)
		}
	}
}

// stop repeats itself, since one process may have just been forked, and another continued by someone else.
//
// It names each thread. A process's signal goes to one thread, and the others work on until that one
// has a core and is out of any disk wait or vfork. Kill(-1) would also walk all the machine's processes,
// under a lock that every fork needs.
func (h *hold) stop() {
	_ = unix.Kill(h.program, unix.SIGSTOP) // first, since it needs neither a look at /proc nor that lock
	h.stopped = true
	h.timer.Reset(250 * time.Millisecond)
	for _, pid := range h.k.members() {
		for _, thread := range numbered("/proc/" + strconv.Itoa(pid) + "/task") {
			_ = unix.Tgkill(pid, thread, unix.SIGSTOP)
		}
	}
}

func (c supervised) Listens(signal syscall.Signal) bool {
	read := func(pid, file string) string {
		text, _ := os.ReadFile("/proc/" + pid + "/" + file) // a process that has gone does not listen
		return string(text)
	}
	program, started := c.program()
	if !started {
		return false
	}
	pid := strconv.Itoa(program)
	status := read(pid, "status")
	has := func(field string, signal syscall.Signal) bool { return inMask(status, field, signal) }
	// A shell blocks every signal while it starts a command, which on a busy machine takes long.
	likeAShell := has("SigBlk", unix.SIGSEGV) && strings.Contains(status, "\nThreads:\t1\n")
	if has("SigCgt", signal) || has("SigBlk", signal) && (!likeAShell || hasSignalfd(pid)) {
		return true
	}
	// A thread in sigwait shows the signals that it waits for as not blocked.
	return strings.Contains(read(pid, "wchan"), "sigtimedwait")
}

func hasSignalfd(pid string) bool {
	open, _ := filepath.Glob("/proc/" + pid + "/fd/*") // the pattern is good
	return slices.ContainsFunc(open, func(fd string) bool {
		target, _ := os.Readlink(fd)
		return target == "anon_inode:[signalfd]"
	})
}
