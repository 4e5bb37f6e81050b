package sim

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/internal/control/replica/core"
)

const tick = time.Second / core.ElectionTicks

// A world is one run: members, clients, the network between them and the time.
type world struct {
	rand       *rand.Rand
	now        time.Duration
	events     events
	serial     int
	trace      hash.Hash64 // of everything that happened
	verbose    bool
	noRecovery bool
	stores     *stores // nil if they never answer, and answers do not wait for them
	keepLog    uint64

	members []*member
	copies  []*member                // the folders that members left behind when they moved
	token   core.Mark                // what clients' tokens say of the history
	cut     map[[2]int]bool          // messages from the first to the second are lost
	stuck   map[[2]int]time.Duration // a large message blocks the connection for votes until then
	lossy   bool                     // messages are lost, repeated and held up at random
	latency time.Duration            // each message takes half to all of this more
	faulty  bool                     // faults are being injected
	tally   map[string]int

	stalledUntil time.Duration // the network holds all messages until then

	tasks   []uint64 // by key; 0 until a client has been told
	history []porcupine.Operation
	order   int64 // of calls and returns

	leaders    map[uint64]int    // by term
	applied    map[uint64]string // entries by index, as first applied
	maxApplied uint64
}

// A violation is panicked, to end the run wherever it is found.
type violation string

func violate(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func must(err error) {
	if err != nil {
		violate("%v", err)
	}
}

func newWorld(seed uint64, size int, noRecovery bool) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), trace: fnv.New64a(), verbose: os.Getenv("TESS_SIM_TRACE") != "",
		noRecovery: noRecovery, cut: map[[2]int]bool{}, stuck: map[[2]int]time.Duration{}, tally: map[string]int{},
		leaders: map[uint64]int{}, applied: map[uint64]string{},
	}
	w.keepLog = 1 << (10 + w.rand.IntN(8))
	for i := range size {
		w.members = append(w.members, &member{world: w, number: i, name: fmt.Sprint("m", i), address: fmt.Sprint("m", i), fs: vfs.NewCrashableMem()})
	}
	return w
}

func (w *world) note(format string, args ...any) {
	line := fmt.Sprintf("%12v ", w.now) + fmt.Sprintf(format, args...)
	w.trace.Write([]byte(line))
	if w.verbose {
		fmt.Println(line)
	}
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// upTo returns a time below limit. Short ones are as likely, by order of magnitude, as long ones.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit>>w.rand.IntN(7)))) + time.Microsecond
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, do})
}

// runUntil runs events until done holds or limit has passed, and reports which.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end, checked := w.now+limit, w.now; w.now < end && len(w.events) > 0; {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
		if w.noRecovery && w.serial > 500_000 {
			violate("a member that has forgotten entries and its leader argue without end")
		}
		if w.now-checked >= tick {
			checked = w.now
			if done() {
				return true
			}
		}
	}
	return false
}

func (w *world) runFor(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// carry delivers a message, or does not. It may reach a later life of its receiver.
func (w *world) carry(from, to *member, deliver func(*life)) {
	if w.cut[[2]int{from.number, to.number}] || w.lossy && w.chance(0.1) {
		return
	}
	delay := max(w.stalledUntil-w.now, 0) + w.upTo(10*time.Millisecond)
	if w.latency > 0 {
		delay += w.latency/2 + w.upTo(w.latency/2)
	}
	if w.lossy && w.chance(0.1) {
		delay = w.upTo(5 * time.Second)
	}
	if w.lossy && w.chance(0.1) {
		w.carry(from, to, deliver)
	}
	sender := from.life
	w.after(delay, func() {
		if l := to.life; l != nil {
			l.do(func() { deliver(l) })
		} else if to.refuses {
			sender.do(func() { sender.core.Unreachable(to.address) })
		}
	})
}

func (w *world) byName(name string) *member { return w.members[name[1]-'0'] }

func (w *world) machines() []*member { return slices.Concat(w.members, w.copies) }

func (w *world) at(address string) *member {
	all := w.machines()
	return all[slices.IndexFunc(all, func(m *member) bool { return m.address == address })]
}

// leader returns the running leader of the highest term, if any.
func (w *world) leader() (found *member) {
	var highest uint64
	for _, m := range w.members {
		if m.life != nil {
			if _, term := m.life.core.Leader(); term > highest {
				found, highest = m, term
			}
		}
	}
	return found
}

// whole reports whether every member is a healthy voter.
func (w *world) whole() bool {
	leader := w.leader()
	if leader == nil {
		return false
	}
	healthy := 0
	for _, m := range leader.life.core.Status().Members {
		if l := w.byName(m.Name).life; m.Healthy && l != nil && l.core.Status().ID == m.ID && l.core.Status().Waiting == "" {
			healthy++
		}
	}
	return healthy == len(w.members)
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
