package sandbox

import (
	"os"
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

// instant is a reading of the monotonic clock, which pilot and keeper share. Zero is never.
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

// hold stops a cell's programs when their time is up. It lives in the keeper, so that
// a pilot that is too busy to give them more cannot also be too busy to stop them.
type hold struct {
	k       *keeper
	timer   *time.Timer
	stopped bool
}

func (k *keeper) newHold(until instant) *hold {
	h := &hold{k: k, timer: time.NewTimer(time.Hour)}
	h.set(until)
	return h
}

func (h *hold) set(until instant) {
	left := time.Duration(until - now())
	if h.timer.Stop(); until != 0 {
		h.timer.Reset(left)
	}
	if h.stopped && (until == 0 || left > 0) {
		h.stopped = false
		h.k.signalAll(unix.SIGCONT)
	}
}

// stop repeats itself, since others may continue a process too.
func (h *hold) stop() {
	h.stopped = true
	h.timer.Reset(250 * time.Millisecond)
	h.k.signalAll(unix.SIGSTOP)
}

// Listens reports whether the running program is ready for the signal: it has a
// handler, or takes it with sigwait or signalfd. It may be called during Run.
func (c *Cell) Listens(signal syscall.Signal) bool {
	read := func(pid, file string) string {
		text, _ := os.ReadFile("/proc/" + pid + "/" + file) // a process that has gone does not listen
		return string(text)
	}
	keeper := strconv.Itoa(c.keeper.Pid)
	// The program is the keeper's oldest child; later ones are orphans that it has adopted.
	pid, _, started := strings.Cut(read(keeper, "task/"+keeper+"/children"), " ")
	if !started {
		return false
	}
	status := read(pid, "status")
	for _, field := range []string{"\nSigCgt:\t", "\nSigBlk:\t"} {
		_, rest, _ := strings.Cut(status, field)
		digits, _, _ := strings.Cut(rest, "\n")
		if mask, _ := strconv.ParseUint(digits, 16, 64); mask>>(signal-1)&1 == 1 {
			return true
		}
	}
	// A thread in sigwait shows the signals that it waits for as not blocked.
	return strings.Contains(read(pid, "wchan"), "sigtimedwait")
}
