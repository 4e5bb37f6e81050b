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
	"sync"
	"syscall"
	"time"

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
	// Passed, if set, hears of the way of each lookup, and then of what was opened or listed, before the thread goes on.
	Passed func(Way)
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
	// Strayed says that the program has read far into the hole at the end of an input, or has asked where that is. Its details are the name of that one's sums, and the offset of the last byte that it may have taken.
	Strayed
	// Cramped says that a process has failed after it met a limit of the site's.
	Cramped
	// Dated says that the program has given a file a date of its choice.
	Dated
	// Unlisted says that the program may have used software that is not on the list.
	Unlisted
	// Unchecked says that it may have got bytes of an input that were not held to their sums.
	Unchecked
	// Barred says that its site has kept it from the address in the details. The fence tells that, and not the tracer.
	Barred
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
