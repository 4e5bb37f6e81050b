package trace

import (
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// At each stop the tracer and a thread wake each other, and the kernel puts whichever wakes on an idle core. To wake a core costs
// several times what the stop does. So while one thread makes call after call, it and the tracer are pinned together, to one core.
//
// They part at any other thread's stop, at any stop that is not for a call, and after longestPin, so that a thread which has gone on
// to compute is soon free again. The invariant: no call tells a program of the pin, and no new thread runs with a copy of it. So they part
// too before a call that shows or hands on a thread's cores. A clone has no stop before it, and its child is unpinned before it first runs.
// Only a thread's status in /proc can show the pin, to a program that has opened that many calls before.
// journal/waking-cores.md has the measurements.

const (
	// So many stops in a row, each soon after the last, are worth the calls that pin.
	stopsToPin = 6
	soon       = time.Millisecond
	longestPin = 20 * time.Millisecond
)

// A pin is a thread's one core, and the cores that it had before.
type pin struct{ core, before unix.CPUSet }

// together is a tracer's knowledge of pins. It belongs to the tracer's thread, but for what mu guards.
type together struct {
	last    int // the thread that has stopped last
	lastAt  time.Time
	inARow  int
	mayCopy map[int]pin // by thread: the pin with which it was let go, until its next stop

	mu     sync.Mutex
	pinned map[int]unix.CPUSet // that thread and the tracer's, with the cores that each had before; or empty
	expiry *time.Timer
}

func togetherCalls() []call {
	return []call{{names: strings.Fields("sched_getaffinity sched_setaffinity"), parts: true}}
}

// stops comes first at each stop of a thread.
func (g *together) stops(id int, atCall bool) {
	now := time.Now()
	if id != g.last || !atCall {
		g.part()
	} else if g.inARow++; now.Sub(g.lastAt) > soon {
		g.inARow = 0
	}
	g.last, g.lastAt = id, now
}

// goesOn comes last at each stop.
func (g *together) goesOn(id int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.pinned) > 0 {
		g.inARow = 0 // so that the kernel can move them before the next pin
	} else if delete(g.mayCopy, id); g.inARow >= stopsToPin {
		g.join(id)
	}
}

// join needs mu. A failure costs only time.
func (g *together) join(id int) {
	g.inARow = 0
	var core uint32
	var own unix.CPUSet
	var p pin
	_, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	if errno != 0 || unix.SchedGetaffinity(0, &own) != nil || unix.SchedGetaffinity(id, &p.before) != nil || p.before.Count() == 0 || own.Count() == 1 {
		return
	}
	for !p.before.IsSet(int(core)) { // the program may have been given fewer
		core = (core + 1) % uint32(8*unsafe.Sizeof(own))
	}
	if p.core.Set(int(core)); !own.IsSet(int(core)) || unix.SchedSetaffinity(id, &p.core) != nil {
		return
	}
	_ = unix.SchedSetaffinity(0, &p.core)
	g.pinned, g.mayCopy[id] = map[int]unix.CPUSet{id: p.before, unix.Gettid(): own}, p
	g.expiry = time.AfterFunc(longestPin, g.unpin)
}

func (g *together) gone(id int) {
	g.part()
	delete(g.mayCopy, id)
}

func (g *together) part() {
	g.inARow = 0
	g.unpin()
}

// unpin may be called from any thread.
func (g *together) unpin() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, before := range g.pinned {
		g.expiry.Stop()
		_ = unix.SchedSetaffinity(id, &before) // it may have ended
	}
	g.pinned = nil
}

// born unpins a thread that has yet to run, if its maker was pinned. It comes at the first stop of either.
func (g *together) born(id int) {
	for _, p := range g.mayCopy {
		var now unix.CPUSet
		if unix.SchedGetaffinity(id, &now) == nil && now == p.core {
			_ = unix.SchedSetaffinity(id, &p.before) // likewise
		}
	}
}

// opened follows a call that has opened a file. A thread's status in /proc lists its cores.
func (g *together) opened(th *thread, fd int) {
	if strings.HasSuffix(th.file(fd), "/status") {
		g.part()
	}
}
