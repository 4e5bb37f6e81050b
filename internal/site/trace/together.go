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
// to compute is soon free again. The invariant: no call tells a program of the pin, is undone by its end, or hands on a copy of it.
// So nothing is pinned from the stop before a call that shows, sets or hands on any thread's cores, until its caller's next stop.
// A status in /proc shows them at any later read, so nothing is pinned again once the program has opened one.
// journal/waking-cores.md has the measurements.

const (
	// So many stops in a row, each soon after the last, are worth the calls that pin.
	stopsToPin = 6
	soon       = time.Millisecond
	longestPin = 20 * time.Millisecond
)

// together is a tracer's knowledge of pins. It belongs to the tracer's thread, but for what mu guards.
type together struct {
	last    int // the thread that has stopped last
	lastAt  time.Time
	inARow  int
	asking  map[int]bool // the threads that may be in such a call
	watched bool         // the program may have a status open

	mu     sync.Mutex
	pinned map[int]unix.CPUSet // that thread and the tracer's, with the cores that each had before; or empty
	core   unix.CPUSet
	expiry *time.Timer
}

func togetherCalls() []call {
	return []call{{names: strings.Fields("sched_getaffinity sched_setaffinity"), parts: true, leave: func(*tracer, *thread, int64) {}}} // that stop lets pins go on
}

// stops comes first at each stop of a thread.
func (g *together) stops(id int, atCall bool) {
	now := time.Now()
	delete(g.asking, id)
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
	} else if g.inARow >= stopsToPin && len(g.asking) == 0 && !g.watched {
		g.join(id)
	}
}

// join needs mu. A failure costs only time.
func (g *together) join(id int) {
	g.inARow = 0
	var core uint32
	var own, before unix.CPUSet
	_, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	if errno != 0 || unix.SchedGetaffinity(0, &own) != nil || unix.SchedGetaffinity(id, &before) != nil || before.Count() == 0 || own.Count() == 1 {
		return
	}
	for !before.IsSet(int(core)) { // the program may have been given fewer
		core = (core + 1) % uint32(8*unsafe.Sizeof(own))
	}
	g.core.Zero()
	if g.core.Set(int(core)); !own.IsSet(int(core)) || unix.SchedSetaffinity(id, &g.core) != nil {
		return
	}
	_ = unix.SchedSetaffinity(0, &g.core)
	g.pinned = map[int]unix.CPUSet{id: before, unix.Gettid(): own}
	g.expiry = time.AfterFunc(longestPin, g.unpin)
}

func (g *together) gone(id int) {
	g.part()
	delete(g.asking, id)
}

// asks comes before a call that shows, sets or hands on a thread's cores.
func (g *together) asks(id int) {
	g.part()
	g.asking[id] = true
}

func (g *together) part() {
	g.inARow = 0
	g.unpin()
}

// unpin may be called from any thread.
func (g *together) unpin() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, cores := range g.pinned {
		g.expiry.Stop()
		var now unix.CPUSet
		if unix.SchedGetaffinity(id, &now) == nil && now != g.core { // the site has moved it meanwhile
			cores = now
		}
		_ = unix.SchedSetaffinity(id, &cores) // it may have ended
	}
	g.pinned = nil
}

// opened follows a call that has opened a file. A thread's status in /proc lists its cores.
func (g *together) opened(th *thread, fd int) {
	if g.watched {
		return
	}
	if file := th.file(fd); file == "" || strings.HasSuffix(file, "/status") {
		g.watched = true
		g.part()
	}
}
