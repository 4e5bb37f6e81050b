package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// What a program prints and what it does to its files reach the pilot by different ways, with no order between them.
// But the kernel can send a signal from within the call that gives a folder a new name, and that signal can be SIGSTOP.

const (
	// interceptBeat is how often an Interception shows that the pilot is awake.
	interceptBeat = 100 * time.Millisecond
	// relayTime is how long a program's other processes, such as tee, get to pass on what it has printed.
	relayTime = 100 * time.Millisecond

	dnCreate, dnMultishot = 0x4, 0x80000000 // of F_NOTIFY
)

// An Interception halts a program's first process each time that a name is made in a folder, before that process does anything more.
type Interception struct {
	program     *os.Process
	dir, events *os.File
	serving     sync.WaitGroup
	longest     atomic.Int64
}

// Intercept calls look during each halt, with the Longest of those before. It takes dir over. It may be called during Run, and returns nil if no program is running.
func (c *Sandbox) Intercept(dir *os.File, look func(time.Duration)) (*Interception, error) {
	pid, started := c.program()
	if !started {
		return nil, dir.Close()
	}
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	i := &Interception{dir: dir, events: os.NewFile(uintptr(events), "inotify")}
	_, err = unix.InotifyAddWatch(events, fmt.Sprint("/proc/self/fd/", dir.Fd()), unix.IN_CREATE|unix.IN_MOVED_TO)
	for _, call := range [][2]int{{unix.F_SETOWN, pid}, {unix.F_SETSIG, int(unix.SIGSTOP)}, {unix.F_NOTIFY, dnCreate | dnMultishot}} {
		if err == nil {
			_, err = unix.FcntlInt(dir.Fd(), call[0], call[1])
		}
	}
	if err != nil {
		return nil, errors.Join(err, dir.Close(), i.events.Close())
	}
	i.program, _ = os.FindProcess(pid) // it cannot fail on Linux
	awake := time.Now()
	i.serving.Go(func() { i.serve(look, awake) })
	return i, nil
}

func (i *Interception) serve(look func(time.Duration), awake time.Time) {
	buf := make([]byte, 16<<10)
	for {
		listening := time.Now()
		err := i.events.SetReadDeadline(listening.Add(interceptBeat))
		if err == nil {
			_, err = i.events.Read(buf)
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			awake = listening // not now: the deadline may have passed in a freeze, with an event waiting
			continue
		} else if err != nil {
			return
		}
		// The event may come before the signal. Both come under the folder's lock, which a listing waits for.
		_, _ = unix.Getdents(int(i.dir.Fd()), buf)
		look(i.Longest())
		resumed := time.Now()
		_ = i.program.Signal(unix.SIGCONT) // the supervisor stops it again if it is due to be stopped
		i.longest.Store(max(i.longest.Load(), int64(time.Since(awake))))
		awake = resumed
	}
}

// Longest is a bound on the longest halt so far. There need be no Interception.
func (i *Interception) Longest() time.Duration {
	if i == nil {
		return 0
	}
	return time.Duration(i.longest.Load())
}

// Close lets the program run freely. There need be no Interception.
func (i *Interception) Close() {
	if i != nil {
		i.events.Close()
		i.serving.Wait()
		i.dir.Close()
		_, _ = i.program.Signal(unix.SIGCONT), i.program.Release() // it may have ended
	}
}

// Settle is Flush for a halted program, whose other processes may still be passing on what it has printed.
func (c *Sandbox) Settle() {
	first, _ := c.program()
	busy := func() (found bool) {
		for _, pid := range below(c.supervisor.Pid) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // one that has gone is not busy
			found = cmp.Or(found, pid != first && strings.Contains(string(status), "\nState:\tR"))
		}
		return found
	}
	for end := time.Now().Add(relayTime); busy() && time.Now().Before(end); time.Sleep(time.Millisecond) {
		c.Flush()
	}
	c.Flush()
}
