package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SignalSkew is how far apart two processes may get a signal that a batch system sends to them all.
// A supervisor outlives its last program by as much.
const SignalSkew = 250 * time.Millisecond

// alarmFD is the pipe to which a supervisor writes a byte for each alarm.
const alarmFD = supervisorFD + 1

const (
	signalAlarm byte = iota // it has had one of outsideSignals
	diskAlarm               // the disk has filled
)

// raise fails only once the pilot is gone.
func raise(alarm byte) { _, _ = unix.Write(alarmFD, []byte{alarm}) }

// outsideSignals are those with which batch systems and people end or warn processes. The pilot sends none
// of them to a supervisor, so one that gets there has probably reached its programs too.
func outsideSignals() []syscall.Signal {
	return []syscall.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT, unix.SIGUSR1, unix.SIGUSR2, unix.SIGXCPU}
}

// raiseAlarms is the supervisor's part. It catches the signals: programs would inherit one that is ignored.
func raiseAlarms() {
	caught := make(chan os.Signal, 2*len(outsideSignals()))
	for _, s := range outsideSignals() {
		signal.Notify(caught, s)
	}
	go func() {
		for range caught {
			raise(signalAlarm)
		}
	}()
}

// alarms is the pilot's end of that pipe. It is safe for concurrent use.
type alarms struct {
	mu      sync.Mutex
	open    bool
	fd, pid int
	count   int // of signals; two that come close together may count as one
	filled  int
	lastRun time.Time
}

// newAlarmPipe returns the pilot's end, which never blocks, and the supervisor's.
func newAlarmPipe() (int, *os.File, error) {
	var fds [2]int
	if err := unix.Pipe2(fds[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return 0, nil, err
	}
	return fds[0], os.NewFile(uintptr(fds[1]), "alarms"), nil
}

// drain needs a.mu. A supervisor that has died was signalled too.
func (a *alarms) drain() {
	var buf [64]byte
	for a.open {
		n, err := unix.Read(a.fd, buf[:])
		if n == 0 {
			a.count++
		}
		a.count += bytes.Count(buf[:max(n, 0)], []byte{signalAlarm})
		a.filled += bytes.Count(buf[:max(n, 0)], []byte{diskAlarm})
		if n <= 0 && !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// pending reports whether a signal waits for a supervisor that has not had a core since. It needs a.mu.
func (a *alarms) pending() bool {
	if !a.open {
		return false
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", a.pid)) // drain tells of its death
	for _, s := range outsideSignals() {
		if inMask(string(status), "ShdPnd", s) {
			return true
		}
	}
	return false
}

// inMask reports whether a field of a process's status has the signal.
func inMask(status, field string, signal syscall.Signal) bool {
	_, rest, _ := strings.Cut(status, "\n"+field+":\t")
	digits, _, _ := strings.Cut(rest, "\n")
	mask, _ := strconv.ParseUint(digits, 16, 64)
	return mask>>(signal-1)&1 == 1
}

func (a *alarms) noteRun() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastRun = time.Now()
}

// close takes the last count, once no signal that reached a program can still be on its way.
func (a *alarms) close() {
	time.Sleep(time.Until(a.lastRun.Add(SignalSkew)))
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open {
		if a.pending() {
			a.count++
		}
		a.drain()
		a.open = false
		_ = unix.Close(a.fd)
	}
}

// WatchSignals returns a function that reports whether, from now on, the sandbox has had a signal from outside, as when
// a batch system signals every process of the pilot's. It may be called at any time, even after Release.
func (c *Sandbox) WatchSignals() (signalled func() bool) {
	a := &c.alarms
	a.mu.Lock()
	defer a.mu.Unlock()
	a.drain()
	before := a.count
	return func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		pending := a.pending()
		a.drain()
		return pending || a.count > before
	}
}
