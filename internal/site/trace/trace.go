// Package trace runs a program, and sees what happens to it: who signals its processes, which errors its files give,
// and on request which names it looks up. It needs no privilege.
//
// Programs exit 0 after a signal or a failed write, and the kernel tells of either to nobody but the program and its tracer.
// So every thread is traced with ptrace, and a seccomp filter stops it only at the calls that matter.
// Whatever is seen is told before the thread goes on, so nothing that it writes afterwards can be taken for sound.
// journal/tracing.md compares the other ways.
package trace

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Program is what to start, in a process group of its own. It has the caller's standard input.
type Program struct {
	Path, Dir      string
	Args, Env      []string
	Stdout, Stderr int
	// Stdin, if not zero, takes the place of the caller's. If it is a Terminal, the program leads a session there, and prints there.
	Stdin    int
	Terminal bool
	// Account, if not zero, is its user and group.
	Account int
	// Private lists files of the caller's that are closed before Path is looked up, which could lead through /proc/self/fd.
	Private []int
	// Limits are set as far as they can be, each for the resource that is its key.
	Limits map[int]unix.Rlimit
	// Cores, if set, are the processors that it runs on, and Pinned is the filter that keeps it there.
	Cores  *unix.CPUSet
	Pinned *unix.SockFprog
}

// Options say what to look for.
type Options struct {
	// Tell hears of each kind of event once, with its details in words. It is called from Start or Wait.
	Tell func(Event, string)
	// Ledger, if set, gets a record of every name that the program looks up.
	Ledger io.Writer
	// Linked, if set, hears of each symbolic link that the program makes. A relative target is taken from its working folder.
	Linked func(link, target string)
	// Shared says that the program has no namespaces. Its System V objects are then removed when it has ended.
	Shared bool
	// NoLoans keeps a debugger from a process that has crashed, which then stays traced.
	NoLoans bool
	// Sums, if set, is a folder with the sums of the files whose reads are to be checked.
	Sums string
	// Software has the folders of which each entry that the program uses is to be written to Used, once for each Use.
	Software []string
	Used     io.Writer
	// Searched has names that the caller has looked up for the program.
	Searched []string
	// SendInterrupted, if set, hears of each thread of an i386 program whose send a signal has interrupted, before it goes on.
	SendInterrupted func(thread int)
	// Connecting, if set, says that each connect is made by another on the program's behalf. It reports whether a thread's has come to wait
	// for its peer. One that has not is made again after a signal's handler, as if the signal had come just before it.
	Connecting func(thread int) bool
	// Disk, if not zero, is what it may write. To be refused more room than that is no fault of the machine's.
	Disk int64
	// Companion, if set, follows the program too.
	Companion Companion
	// Resume, if set, gets the program frozen before its first instruction, to make another of it. Its error is the Ending's.
	Resume func(*Frozen) error
}

// An Event is something that the program's exit code may not show.
type Event byte

const (
	// Signalled is a signal from outside. Unless Struck is told too, it was kept from the program.
	Signalled Event = iota
	// Struck is a signal from outside that could not be kept from the program, such as SIGKILL.
	Struck
	// DiskFailed says that a call has found the disk full or failing on which the program started.
	DiskFailed
	// FileFailed is such an error from any other file, which might give it on every machine.
	FileFailed
	// Unseen says that the program reads and writes in a way whose errors cannot be seen, such as io_uring.
	Unseen
	// Untraceable says that the program traces processes itself, or cannot bear being traced. It has been killed.
	Untraceable
	// Lent says that the program has crashed, and has had a debugger look at it. It runs on, but is no longer seen in full.
	Lent
	// Strayed says that the program has read far into the hole at the end of an input. Its details are the name of that one's sums, and the offset.
	Strayed
	// Cramped says that a process has failed after it met a limit of the site's.
	Cramped
	// Dated says that the program has given a file a date of its choice.
	Dated
	// Unlisted says that the program may have used software that is not on the list.
	Unlisted
	// Unchecked says that it may have got bytes of an input that were not held to their sums.
	Unchecked
	// Events is how many kinds there are that may speak against a run.
	Events
)

// These are the program's own doing, and may show a deadline. They are told each time.
const (
	// Exited says that a process has.
	Exited = Events + iota
	// Ended says that a signal other than SIGPIPE has ended one.
	Ended
	// Unread says that one has lost a reader that it may have kept waiting.
	Unread
	// TimedOut says that one has exited with the code by which curl or timeout tell of their deadline.
	TimedOut
	// Kinds is how many events there are in all.
	Kinds
)

// ErrRefused says that the machine does not let a program be traced. None of it has run.
var ErrRefused = errors.New("tracing is refused")

// A Run is a program and all that it starts. A process can have only one at a time, and no other children.
type Run struct {
	// Pid is that of the first process.
	Pid int
	// Ended is closed when that has ended.
	Ended chan struct{}
	// Continued hears when a stopped process may have been continued, and Reaped when any has ended.
	Continued, Reaped chan struct{}

	script *script
	before time.Duration // the CPU time of earlier runs
	tracer *tracer       // nil if it is not traced

	mu     sync.Mutex
	ending Ending
	over   bool

	request *freezeRequest
}

// Ending says how a run ended.
type Ending struct {
	Status unix.WaitStatus // of the first process
	// Err is set if the program could not be started.
	Err error
	CPU time.Duration
	// PeakMemory is the most that one process has held, or zero if that is less than the caller's.
	PeakMemory int64
}

// Start starts p, traced unless opts is nil, and returns when it runs or has failed to. The caller
// must be locked to its thread, which must have no_new_privs, and call Wait from it.
// It must be the same thread each time. A traced program may lack limits that the thread has taken on since the first.
func Start(p Program, opts *Options) (*Run, error) {
	r := &Run{Ended: make(chan struct{}), Continued: make(chan struct{}, 1), Reaped: make(chan struct{}, 1), before: childrensCPU()}
	launch := func(s *script) (int, error) { return spawn(asChild, s.steps[0]) }
	if opts != nil {
		r.tracer = newTracer(*opts, p)
		launch = r.tracer.scope.launch
	}
	dir, err := unix.Open(p.Dir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(dir)
	// The child waits for the end of what it can read, and its exec closes its own side.
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := pair[0], pair[1]
	defer unix.Close(ours)
	var companion Companion
	if opts != nil {
		companion = opts.Companion
	}
	if r.script, err = p.script(ours, theirs, dir, companion); err == nil {
		r.Pid, err = launch(r.script)
	}
	if _ = unix.Close(theirs); err != nil {
		return nil, err
	}
	if opts != nil {
		if err := r.tracer.begin(r.Pid); err != nil {
			_ = unix.Kill(r.Pid, unix.SIGKILL)
			_, _ = unix.Wait4(r.Pid, nil, 0, nil)
			return nil, fmt.Errorf("%w: ptrace: %w", ErrRefused, err)
		}
	}
	_ = unix.Shutdown(ours, unix.SHUT_WR) // cannot fail
	if opts != nil {
		if opts.Resume != nil {
			r.tracer.beginFreeze()
		}
		r.serveUntil(func() bool { return r.tracer.started || r.over })
		if opts.Resume != nil {
			r.resume()
		}
		return r, nil
	}
	await(ours)
	return r, nil
}

func childrensCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_CHILDREN, &usage) // cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A change is what wait4 has said of a thread.
type change struct {
	thread int
	status unix.WaitStatus
}

// Wait serves the program until all its processes are gone. The caller must end those that outlive the first.
func (r *Run) Wait() {
	r.serveUntil(func() bool { return false })
	if r.tracer != nil {
		r.tracer.objects.remove()
		r.tracer.closeInput()
	}
}

func (r *Run) serveUntil(done func() bool) {
	for changes := []change(nil); !done(); {
		if changes = r.changes(changes[:0], 0); len(changes) == 0 {
			return
		}
		r.serve(changes)
		for _, c := range changes {
			if r.tracer != nil && r.tracer.Companion != nil && !c.status.Stopped() {
				r.answer(c.thread)
			}
		}
	}
}

func (r *Run) serve(changes []change) {
	for _, c := range changes {
		switch {
		case c.status.Continued():
			nudge(r.Continued)
		case c.status.Stopped() && r.tracer == nil: // it has asked its parent to trace it
			_ = ptrace(unix.PTRACE_DETACH, c.thread, 0, uintptr(c.status.StopSignal()))
		case c.status.Stopped():
			r.tracer.stopped(c.thread, c.status)
			if c.status>>16 == unix.PTRACE_EVENT_STOP && c.status.StopSignal() == unix.SIGTRAP { // or it is new
				nudge(r.Continued)
			}
		default:
			r.gone(c)
		}
	}
}

// changes waits for the next, and returns none if no process is left. wait4 favours some threads, so among many it takes all that are waiting.
func (r *Run) changes(found []change, flags int) []change {
	if flags |= unix.WALL; r.tracer == nil { // a tracer would take that news from the real parent
		flags |= unix.WCONTINUED
	} else if len(r.tracer.backlog) > 0 {
		found, r.tracer.backlog = append(found, r.tracer.backlog...), nil
		return found
	}
	for ; ; flags |= unix.WNOHANG {
		var status unix.WaitStatus
		var usage unix.Rusage
		thread := r.tracer.wait(flags, &status, &usage)
		if thread <= 0 {
			return found
		}
		if status.Exited() || status.Signaled() {
			r.mu.Lock()
			r.ending.PeakMemory = max(r.ending.PeakMemory, usage.Maxrss<<10)
			r.mu.Unlock()
		}
		if found = append(found, change{thread, status}); r.tracer == nil || len(r.tracer.threads) < 3 {
			return found
		}
	}
}

func (r *Run) gone(c change) {
	nudge(r.Reaped)
	if r.tracer != nil {
		r.tracer.gone(c.thread, c.status)
	}
	if c.thread != r.Pid || r.over {
		return
	}
	r.Doom()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ending.Status, r.over = c.status, true
	if r.ending.Err = r.script.failure(); r.tracer != nil && r.tracer.refusal != nil {
		r.ending.Err = fmt.Errorf("%w: %w", ErrRefused, r.tracer.refusal)
	} else if r.tracer != nil && r.tracer.unresumed != nil {
		r.ending.Err = r.tracer.unresumed
	}
	close(r.Ended)
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Lasts reports whether any process is left.
func (r *Run) Lasts() bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil) == nil
}

// Ending returns what is known so far.
func (r *Run) Ending() Ending {
	r.mu.Lock()
	defer r.mu.Unlock()
	end := r.ending
	end.CPU = childrensCPU() - r.before
	// A child's peak starts at its parent's, so only a higher one is its own.
	var own unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &own) != nil || end.PeakMemory <= own.Maxrss<<10 {
		end.PeakMemory = 0
	}
	return end
}

// Signal sends the first process a signal, and reports whether it was there to get it. A traced one gets it once,
// though the kernel may merge it with one from outside.
func (r *Run) Signal(signal syscall.Signal) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	var info unix.Siginfo
	if r.over || unix.Waitid(unix.P_PID, r.Pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) != nil || hasEnded(&info) {
		return false
	}
	if r.tracer != nil {
		r.tracer.owed.Or(uint64(bit(signal)))
	}
	return unix.Kill(r.Pid, signal) == nil
}

// hasEnded reads waitid's answer, which tells a tracer of stops too.
func hasEnded(info *unix.Siginfo) bool {
	const exited, dumped = 1, 3 // CLD_EXITED, CLD_KILLED and CLD_DUMPED
	return info.Code >= exited && info.Code <= dumped
}

// Doom says that the caller is about to kill the program's processes, so that nothing more counts against it.
func (r *Run) Doom() {
	if r.tracer != nil {
		r.tracer.doomed.Store(true)
	}
}

// A tracer follows the threads of one run. It belongs to the thread that calls Wait, but for its atomic fields.
type tracer struct {
	Options
	dir     string
	scope   scope
	first   int
	started bool // that has called exec
	threads map[int]*thread
	told    [Events]bool
	refusal error
	doomed  atomic.Bool
	ledger  *ledger
	objects objects
	places  map[string]*placeState // in the software
	began   time.Time
	input   *input
	pages   []byte // of that, as they are checked

	frozen    *Frozen  // while it is being, too
	backlog   []change // see await
	unresumed error

	timesSockets bool // a process has given one a timeout

	inherited map[int]unix.Rlimit
	counted   [Kinds]time.Time // when each was last told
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
	t.began, t.places = time.Now(), map[string]*placeState{}
	t.findSoftware()
	for _, name := range opts.Searched {
		t.follow(t.self, name, true)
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
	}
	if t.record(found, caller.name); t.ledger != nil { // the kernel opens a script's interpreter, and makes that the first argument
		args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", th.id))
		first, _, _ := strings.Cut(string(args), "\x00")
		t.record(found, first)
	}
	if t.lists() { // the machine may have an interpreter for any kind of file
		program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", th.id))
		t.listRead(program)
	}
	th.call, th.finishing, t.started = nil, nil, true
	if th.shared, th.borrows, th.replaced = nil, false, true; t.Companion != nil {
		t.Companion.Replaced(th.id)
	}
}

func (t *tracer) gone(id int, status unix.WaitStatus) {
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
