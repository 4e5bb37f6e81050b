package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// alarmFD is the pipe to which a supervisor writes each event, followed by its details and a zero byte.
const alarmFD = supervisorFD + 1

// raise fails only once the pilot is gone, or has thousands of alarms yet to read.
func raise(e trace.Event, details string) {
	const most, crowded = 400, 4096
	if e >= trace.Events { // which must leave room for the others
		if unread, _ := unix.IoctlGetInt(alarmFD, unix.TIOCINQ); unread > crowded {
			return
		}
	}
	_, _ = unix.Write(alarmFD, fmt.Appendf(nil, "%c%s\x00", 'A'+e, details[max(len(details)-most, 0):]))
}

// Seen is what has happened to a sandbox's programs, with the details of the last event of each kind.
type Seen map[trace.Event]string

// Has reports whether there has been such an event.
func (s Seen) Has(e trace.Event) bool {
	_, has := s[e]
	return has
}

// alarms is the pilot's end of that pipe. It is safe for concurrent use.
type alarms struct {
	mu       sync.Mutex
	open     bool
	fd, pid  int
	unread   []byte
	counts   [trace.Kinds]int
	details  [trace.Kinds]string
	untraced bool      // the last program was, so that only the supervisor's signals tell of its
	ended    time.Time // when the last such program did
}

// newAlarmPipe returns the pilot's end, which never blocks, and the supervisor's.
func newAlarmPipe() (int, *os.File, error) {
	var fds [2]int
	if err := unix.Pipe2(fds[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return 0, nil, err
	}
	return fds[0], os.NewFile(uintptr(fds[1]), "alarms"), nil
}

// doubts reports whether a signal to the supervisor may have reached a program unseen. It needs a.mu, as do note, drain and notePending.
func (a *alarms) doubts() bool { return a.untraced || time.Since(a.ended) < 2*SignalSkew }

func (a *alarms) note(e trace.Event, details string) {
	a.counts[e]++
	a.details[e] = details
	if e == trace.Signalled && a.doubts() {
		a.note(trace.Struck, details)
	}
}

// drain takes a supervisor that has died for one that was signalled, with its programs.
func (a *alarms) drain() {
	var buf [512]byte
	for a.open {
		n, err := unix.Read(a.fd, buf[:])
		if n == 0 {
			a.note(trace.Signalled, "SIGKILL")
			a.note(trace.Struck, "SIGKILL")
		}
		if n <= 0 && !errors.Is(err, unix.EINTR) {
			return
		}
		a.unread = append(a.unread, buf[:max(n, 0)]...)
		for bytes.IndexByte(a.unread, 0) >= 0 {
			var alarm []byte
			if alarm, a.unread, _ = bytes.Cut(a.unread, []byte{0}); len(alarm) > 0 && trace.Event(alarm[0]-'A') < trace.Kinds {
				a.note(trace.Event(alarm[0]-'A'), string(alarm[1:]))
			}
		}
	}
}

// notePending counts a signal that waits for a supervisor that has not had a core since.
func (a *alarms) notePending() {
	if !a.open || !a.doubts() {
		return
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", a.pid)) // drain tells of its death
	for _, s := range trace.Outside() {
		if inMask(string(status), "ShdPnd", s) {
			a.note(trace.Signalled, unix.SignalName(s))
		}
	}
}

func (a *alarms) noteStart(traced bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if traced && a.untraced {
		a.notePending()
		a.drain()
	}
	a.untraced = !traced
}

func (a *alarms) noteEnd() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.untraced {
		a.ended = time.Now()
	}
}

// close takes the last count, once no signal that reached a program can still be on its way.
func (a *alarms) close() {
	time.Sleep(time.Until(a.ended.Add(SignalSkew)))
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open {
		a.notePending()
		a.drain()
		a.open = false
		_ = unix.Close(a.fd)
	}
}

// Watch returns a function that tells what has happened from now on. That may be called at any time, even after Release.
func (c *Sandbox) Watch() func() Seen {
	a := &c.alarms
	a.mu.Lock()
	defer a.mu.Unlock()
	a.drain()
	before := a.counts
	return func() (seen Seen) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.notePending()
		a.drain()
		for e := range trace.Events {
			if a.counts[e] > before[e] && seen == nil {
				seen = Seen{}
			}
			if a.counts[e] > before[e] {
				seen[e] = a.details[e]
			}
		}
		return seen
	}
}

// Counts says how often each event has been told. It may be called at any time.
func (c *Sandbox) Counts() [trace.Kinds]int {
	a := &c.alarms
	a.mu.Lock()
	defer a.mu.Unlock()
	a.drain()
	return a.counts
}
