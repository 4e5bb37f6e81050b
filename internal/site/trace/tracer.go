package trace

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A tracer follows the threads of one run. It belongs to the thread that calls Wait, but for its atomic fields.
type tracer struct {
	Options
	dir      string
	scope    scope
	first    int
	started  bool // that has called exec
	threads  map[int]*thread
	told     [Events]bool
	refusal  error
	doomed   atomic.Bool
	ledger   *ledger
	objects  objects
	places   map[string]*placeState // in the software
	trees    trees
	attended *thread // whose call is being followed
	began    time.Time
	input    *input
	pages    []byte // of that, as they are checked

	frozen    *Frozen  // while it is being, too
	backlog   []change // see await
	unresumed error

	timesSockets bool // a process has given one a timeout

	inherited map[int]unix.Rlimit
	counted   [Kinds]time.Time // when each was last told
	together  together
	signals
	debugging
}

type thread struct {
	id      int
	process *process // nil unless the thread is the first of its process
	call    *call    // whose result is awaited
	args    [6]uint64
	narrow  bool   // that call is a 32-bit program's
	name    string // what it names, if that had to be read beforehand

	entered time.Time // when it made that call, if a socket's timeout may end it
	number  uint64    // of the call, likewise
	awaits  readiness
	unmuted *set // its own mask of signals, while it has the tracer's

	refused   bool // that call is to fail
	reading   reading
	remainder *remainder // of its last call
	finishing *finishing
	feed      feed
	wait      timedWait

	shared   *Call // whose result the companion awaits
	borrows  bool  // its parent's memory, until its exec
	replaced bool  // it has had one
}

func newTracer(opts Options, p Program) *tracer {
	t := &tracer{Options: opts, dir: p.Dir, inherited: inheritedLimits(p), threads: map[int]*thread{}, signals: newSignals(), debugging: debugging{crashed: map[int]bool{}, loans: map[int]int{}}}
	t.scope = scope{sleeps: opts.Companion != nil, objects: opts.Shared, closes: !isLocal(p.Dir), maps: t.siteLimits(unix.RLIMIT_AS) || t.siteLimits(unix.RLIMIT_DATA), inputs: opts.Sums != "", clones: mayClone(p.Dir)}
	t.began, t.places, t.together.asking = time.Now(), map[string]*placeState{}, map[int]bool{}
	t.findSoftware()
	for _, name := range opts.Searched {
		t.pass(t.follow(t.self, name, true))
	}
	if opts.Ledger != nil {
		t.ledger = &ledger{w: opts.Ledger, written: map[string]bool{}}
	}
	return t
}

func (t *tracer) begin(pid int) error {
	t.first = pid
	t.meet(pid)
	return seize(pid)
}

func seize(thread int) error {
	return ptrace(unix.PTRACE_SEIZE, thread, 0, unix.PTRACE_O_TRACESECCOMP|unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_EXITKILL|
		unix.PTRACE_O_TRACEFORK|unix.PTRACE_O_TRACEVFORK|unix.PTRACE_O_TRACECLONE|unix.PTRACE_O_TRACEEXEC)
}

// ptrace never blocks for long. A request fails if its thread has been killed meanwhile, which wait4 will say.
func ptrace(request, thread int, addr, data uintptr) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), addr, data, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// fetch is ptrace for a request that fills *into.
func fetch[T any](request, thread int, addr uintptr, into *T) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(thread), addr, uintptr(unsafe.Pointer(into)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (t *tracer) tell(e Event, format string, args ...any) {
	if !t.told[e] && !t.doomed.Load() {
		t.told[e] = true
		t.Tell(e, fmt.Sprintf(format, args...))
	}
}

// count tells of an event that recurs. It leaves out those that come in quick succession.
func (t *tracer) count(e Event) {
	if time.Since(t.counted[e]) > 10*time.Millisecond && !t.doomed.Load() {
		t.counted[e] = time.Now()
		t.Tell(e, "")
	}
}

func (t *tracer) meet(id int) *thread {
	th := t.threads[id]
	if th == nil {
		th = &thread{id: id}
		t.threads[id] = th
		if !errors.Is(unix.Tgkill(id, id, 0), unix.ESRCH) {
			th.process = t.newProcess(id)
		}
	}
	return th
}

// stopped deals with a thread that waits for its tracer, and lets it go on.
func (t *tracer) stopped(id int, status unix.WaitStatus) {
	const atResult = unix.SIGTRAP | 0x80
	th, signal := t.meet(id), status.StopSignal()
	t.together.stops(id, signal == atResult || status>>16 == unix.PTRACE_EVENT_SECCOMP)
	request, pass := unix.PTRACE_CONT, syscall.Signal(0)
	if event := status >> 16; t.SendInterrupted != nil && signal != atResult && (event == 0 || event == unix.PTRACE_EVENT_STOP) && wasSending(th) {
		t.SendInterrupted(id)
	}
	if status>>16 == 0 && signal != atResult { // before a handler could inherit the mask
		th.unmute()
	}
	if status>>16 == unix.PTRACE_EVENT_STOP { // which every thread has when its process is stopped or continued
		th.suspended()
	}
	if t.Companion != nil && status>>16 == unix.PTRACE_EVENT_STOP && signal == unix.SIGTRAP { // a freeze must give no EINTR
		repeatCall(th)
	}
	switch event := int(status >> 16); {
	case signal == atResult:
		t.returned(th)
	case event == unix.PTRACE_EVENT_SECCOMP:
		if !t.called(th) {
			return
		}
	case event == unix.PTRACE_EVENT_FORK || event == unix.PTRACE_EVENT_VFORK:
		t.forked(th, event == unix.PTRACE_EVENT_VFORK)
	case event == unix.PTRACE_EVENT_EXEC:
		t.replaced(th)
	case event == unix.PTRACE_EVENT_STOP && signal != unix.SIGTRAP:
		request = unix.PTRACE_LISTEN // it stays stopped until SIGCONT
	case event == 0 && signal == unix.SIGSEGV && t.Companion != nil && t.Companion.Faulted(id, t.await):
	case event == 0:
		if t.admits(th, signal) {
			pass = signal
		}
		if t.interrupted(th, signal, pass != 0); t.Connecting != nil {
			repeatConnect(th, t.Connecting)
		}
	}
	if t.lend(th, pass) || t.frozen.holds(th, status) {
		return
	}
	if th.call != nil || th.unmuted != nil || th.shared != nil {
		request = unix.PTRACE_SYSCALL
	}
	t.together.goesOn(id)
	_ = ptrace(request, id, 0, uintptr(pass))
}

// forked meets a new process before its parent can signal it, which may be before its own first stop.
func (t *tracer) forked(parent *thread, waits bool) {
	var child uint64
	if fetch(unix.PTRACE_GETEVENTMSG, parent.id, 0, &child) == nil {
		if p := t.meet(int(child)).process; p != nil {
			p.maker = parent.id
		}
		if waits {
			t.vforked(t.threads[int(child)])
		}
		if t.Companion != nil {
			t.Companion.Forked(parent.id, int(child))
		}
	}
}

// replaced follows an exec, in which any thread may have become its process's first.
func (t *tracer) replaced(th *thread) {
	var former uint64
	caller := th
	if fetch(unix.PTRACE_GETEVENTMSG, th.id, 0, &former) == nil && int(former) != th.id && t.threads[int(former)] != nil {
		caller = t.threads[int(former)]
		delete(t.threads, caller.id)
		t.together.gone(caller.id)
	}
	if t.record(found, caller.name); t.ledger != nil { // the kernel opens a script's interpreter, and makes that the first argument
		args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", th.id))
		first, _, _ := strings.Cut(string(args), "\x00")
		t.record(found, first)
	}
	if t.follows() { // the machine may have an interpreter for any kind of file
		defer t.attend(th)()
		program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", th.id))
		t.opened(t.wayTo(th.id, Way{End: program}))
	}
	th.call, th.finishing, t.started = nil, nil, true
	if th.shared, th.borrows, th.replaced = nil, false, true; t.Companion != nil {
		t.Companion.Replaced(th.id)
	}
}

func (t *tracer) gone(id int, status unix.WaitStatus) {
	t.together.gone(id)
	if th := t.threads[id]; th != nil && th.process != nil {
		t.ended(th.process, status)
	}
	if th := t.threads[id]; th != nil && th.remainder != nil && !th.remainder.doubtful && status.Exited() {
		t.droppedRemainder()
	}
	if t.Companion != nil {
		t.Companion.Gone(id, status)
	}
	if t.frozen != nil {
		delete(t.frozen.held, id)
	}
	delete(t.threads, id)
	delete(t.sending, id)
	delete(t.crashed, id)
	t.release(id)
}

func (t *tracer) ended(p *process, status unix.WaitStatus) {
	if status.Signal() == unix.SIGKILL {
		t.killed(p)
	}
	if code := status.ExitStatus(); code == 28 || code == 124 {
		t.count(TimedOut)
	}
	if status.Exited() {
		t.count(Exited)
	} else if status.Signal() != unix.SIGPIPE {
		t.count(Ended)
	}
	if status != 0 && p.cramped != "" {
		t.tell(Cramped, "%s", p.cramped)
	}
}

// abandon kills a program that cannot be traced.
func (t *tracer) abandon() {
	t.doomed.Store(true)
	_ = unix.Kill(t.first, unix.SIGKILL) // the caller ends the rest
}
