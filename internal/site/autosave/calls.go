//go:build amd64

package autosave

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
	"example.org/tess/internal/site/trace"
)

// harmless lists the calls that leave only state which a save looks at, or which changes nothing but speed, and that tell no time.
// A process that succeeds with a call which is neither here nor among the handlers cannot be saved, nor can its children.
func harmless() []uint64 {
	return []uint64{
		unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_ACCESS, unix.SYS_ALARM, unix.SYS_BIND, unix.SYS_BRK, unix.SYS_CAPGET, unix.SYS_CHDIR, unix.SYS_CHMOD,
		unix.SYS_CHOWN, unix.SYS_CLOCK_GETRES, unix.SYS_CLONE, unix.SYS_CLONE3, unix.SYS_CLOSE, unix.SYS_CLOSE_RANGE, unix.SYS_CONNECT, unix.SYS_CREAT,
		unix.SYS_DUP, unix.SYS_DUP2, unix.SYS_DUP3, unix.SYS_EPOLL_CREATE, unix.SYS_EPOLL_CREATE1, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT,
		unix.SYS_EPOLL_PWAIT2, unix.SYS_EPOLL_WAIT, unix.SYS_EVENTFD, unix.SYS_EVENTFD2, unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_EXIT,
		unix.SYS_EXIT_GROUP, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_FADVISE64, unix.SYS_FALLOCATE, unix.SYS_FCHDIR, unix.SYS_FCHMOD,
		unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT, unix.SYS_FCNTL, unix.SYS_FDATASYNC, unix.SYS_FGETXATTR,
		unix.SYS_FLISTXATTR, unix.SYS_FLOCK, unix.SYS_FORK, unix.SYS_FREMOVEXATTR, unix.SYS_FSETXATTR, unix.SYS_FSTATFS, unix.SYS_FSYNC,
		unix.SYS_FTRUNCATE, unix.SYS_GETCPU, unix.SYS_GETCWD, unix.SYS_GETEGID, unix.SYS_GETEUID, unix.SYS_GETGID, unix.SYS_GETGROUPS,
		unix.SYS_GETITIMER, unix.SYS_GETPEERNAME, unix.SYS_GETPGID, unix.SYS_GETPGRP, unix.SYS_GETPID, unix.SYS_GETPPID, unix.SYS_GETPRIORITY,
		unix.SYS_GETRANDOM, unix.SYS_GETRESGID, unix.SYS_GETRESUID, unix.SYS_GETRLIMIT, unix.SYS_GETSID, unix.SYS_GETSOCKNAME, unix.SYS_GETSOCKOPT,
		unix.SYS_GETTID, unix.SYS_GETUID, unix.SYS_GETXATTR, unix.SYS_GET_MEMPOLICY, unix.SYS_GET_ROBUST_LIST, unix.SYS_INOTIFY_ADD_WATCH,
		unix.SYS_INOTIFY_INIT, unix.SYS_INOTIFY_INIT1, unix.SYS_INOTIFY_RM_WATCH, unix.SYS_IOCTL, unix.SYS_IOPRIO_GET, unix.SYS_IOPRIO_SET,
		unix.SYS_IO_GETEVENTS, unix.SYS_IO_URING_ENTER, unix.SYS_KILL, unix.SYS_LCHOWN, unix.SYS_LGETXATTR, unix.SYS_LINK, unix.SYS_LINKAT, unix.SYS_LISTEN,
		unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_LSEEK, unix.SYS_LSETXATTR, unix.SYS_MADVISE, unix.SYS_MBIND,
		unix.SYS_MEMFD_CREATE, unix.SYS_MINCORE, unix.SYS_MKDIR, unix.SYS_MKDIRAT, unix.SYS_MKNOD, unix.SYS_MKNODAT, unix.SYS_MLOCK, unix.SYS_MLOCK2,
		unix.SYS_MLOCKALL, unix.SYS_MMAP, unix.SYS_MOVE_PAGES, unix.SYS_MPROTECT, unix.SYS_MREMAP, unix.SYS_MSEAL, unix.SYS_MSYNC, unix.SYS_MUNLOCK,
		unix.SYS_MUNLOCKALL, unix.SYS_MUNMAP, unix.SYS_NANOSLEEP, unix.SYS_OPEN, unix.SYS_OPENAT, unix.SYS_OPENAT2,
		unix.SYS_PAUSE, unix.SYS_PIDFD_OPEN, unix.SYS_PIDFD_SEND_SIGNAL, unix.SYS_PIPE,
		unix.SYS_PIPE2, unix.SYS_POLL, unix.SYS_PPOLL, unix.SYS_PSELECT6, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2,
		unix.SYS_READAHEAD, unix.SYS_READLINK, unix.SYS_READLINKAT, unix.SYS_RECVFROM, unix.SYS_RECVMMSG, unix.SYS_RECVMSG, unix.SYS_REMOVEXATTR,
		unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_RESTART_SYSCALL, unix.SYS_RMDIR, unix.SYS_RSEQ, unix.SYS_RT_SIGPENDING,
		unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGQUEUEINFO, unix.SYS_RT_SIGRETURN, unix.SYS_RT_SIGSUSPEND, unix.SYS_RT_SIGTIMEDWAIT,
		unix.SYS_RT_TGSIGQUEUEINFO, unix.SYS_SCHED_GETATTR, unix.SYS_SCHED_GETPARAM, unix.SYS_SCHED_GETSCHEDULER,
		unix.SYS_SCHED_GET_PRIORITY_MAX, unix.SYS_SCHED_GET_PRIORITY_MIN, unix.SYS_SCHED_SETATTR, unix.SYS_SCHED_SETPARAM,
		unix.SYS_SCHED_SETSCHEDULER, unix.SYS_SCHED_YIELD, unix.SYS_SELECT, unix.SYS_SEMTIMEDOP, unix.SYS_SENDMMSG, unix.SYS_SENDMSG, unix.SYS_SENDTO,
		unix.SYS_SETGID, unix.SYS_SETITIMER, unix.SYS_SETPGID, unix.SYS_SETPRIORITY, unix.SYS_SETREGID, unix.SYS_SETRESGID, unix.SYS_SETRESUID,
		unix.SYS_SETREUID, unix.SYS_SETSID, unix.SYS_SETSOCKOPT, unix.SYS_SETUID, unix.SYS_SETXATTR, unix.SYS_SET_MEMPOLICY,
		unix.SYS_SET_ROBUST_LIST, unix.SYS_SET_TID_ADDRESS, unix.SYS_SHUTDOWN, unix.SYS_SIGALTSTACK, unix.SYS_SIGNALFD, unix.SYS_SIGNALFD4,
		unix.SYS_SOCKET, unix.SYS_SOCKETPAIR, unix.SYS_STATFS, unix.SYS_SYMLINK, unix.SYS_SYMLINKAT, unix.SYS_SYNC, unix.SYS_SYNCFS,
		unix.SYS_SYNC_FILE_RANGE, unix.SYS_TEE, unix.SYS_TGKILL, unix.SYS_TIMERFD_CREATE, unix.SYS_TIMERFD_GETTIME, unix.SYS_TIMER_CREATE,
		unix.SYS_TIMER_DELETE, unix.SYS_TIMER_GETOVERRUN, unix.SYS_TIMER_GETTIME, unix.SYS_TKILL, unix.SYS_TRUNCATE, unix.SYS_UMASK,
		unix.SYS_UNLINK, unix.SYS_UNLINKAT, unix.SYS_VFORK, unix.SYS_WRITE, unix.SYS_WRITEV,
	}
}

// A handler follows one call.
type handler struct {
	// enter reports whether leave is to follow, as it does if there is no enter.
	enter func(*Keeper, *trace.Call) bool
	// leave follows a success, or with always set any result.
	leave  func(*Keeper, *trace.Call, int64)
	always bool
	// when lists the cases in which the keeper's filter stops, each with the tests that it passes. Nil is all, and empty leaves it to the tracer's.
	when [][]seccomp.Test
}

func (h handler) in(cases ...[]seccomp.Test) handler {
	h.when = append([][]seccomp.Test{}, cases...)
	return h
}

func tests(all ...seccomp.Test) []seccomp.Test { return all }

func whenShifted(leave func(*Keeper, *trace.Call, int64)) handler {
	return handler{enter: func(k *Keeper, _ *trace.Call) bool { return k.clocks.shifted() }, leave: leave}
}

func exposes(what string) handler {
	return handler{leave: func(k *Keeper, _ *trace.Call, _ int64) { k.expose(what) }}
}

// unsaved is for a call whose state no image holds.
func unsaved(what string) handler {
	return handler{leave: func(k *Keeper, c *trace.Call, _ int64) {
		k.change(k.processOf(c.Thread), func(t *traits) { t.unsaved = what })
	}}
}

//nolint:gochecknoglobals // they are built once
var handlers = sync.OnceValue(func() map[uint64]handler {
	const futexCommand, setsBase = 0x7f, 0x1000
	is, has, not := seccomp.Is, seccomp.Has, seccomp.Not
	var futexes [][]seccomp.Test
	for _, command := range []uint32{futexLock, futexWait, futexRequeue, futexLock2} {
		futexes = append(futexes, tests(seccomp.Masked(1, futexCommand, command), not(is(3, 0))))
	}
	clockIn := func(arg int) func(*trace.Call) (int32, bool) {
		return func(c *trace.Call) (int32, bool) { return int32(c.Args[arg]), true }
	}
	lists := handler{enter: (*Keeper).willList, leave: (*Keeper).lists, always: true}.in()
	waited := handler{enter: func(k *Keeper, _ *trace.Call) bool { return len(k.spent) > 0 }, leave: (*Keeper).waited}
	all := map[uint64]handler{
		unix.SYS_CLOCK_GETTIME: whenShifted((*Keeper).tellsTime).in(tests(not(is(5, mark))), tests(not(seccomp.From(page-1, markedAt)))),
		unix.SYS_GETTIMEOFDAY:  whenShifted((*Keeper).tellsTimeOfDay),
		unix.SYS_TIME:          whenShifted((*Keeper).tellsSeconds),
		unix.SYS_SYSINFO:       whenShifted((*Keeper).tellsUptime),
		unix.SYS_TIMES:         whenShifted((*Keeper).tellsTicks),
		unix.SYS_GETRUSAGE:     whenShifted((*Keeper).tellsUsage),
		unix.SYS_WAIT4:         waited,
		unix.SYS_WAITID:        waited,

		unix.SYS_FUTEX:           deadline(3, 0, futexClock).in(futexes...),
		unix.SYS_FUTEX_WAITV:     deadline(3, 0, clockIn(4)),
		unix.SYS_CLOCK_NANOSLEEP: deadline(2, 0, sleepClock).in(tests(has(1, unix.TIMER_ABSTIME))),
		unix.SYS_TIMER_SETTIME:   deadline(2, 2, timerClock).in(tests(has(1, unix.TIMER_ABSTIME))),
		unix.SYS_TIMERFD_SETTIME: deadline(2, 2, timerFileClock).in(tests(has(1, unix.TIMER_ABSTIME))),

		unix.SYS_UNAME: whenMoved((*Keeper).tellsName), unix.SYS_SCHED_GETAFFINITY: whenMoved((*Keeper).tellsCores).in(),
		unix.SYS_SCHED_SETAFFINITY: handler{enter: (*Keeper).pins}.in(),

		unix.SYS_ADJTIMEX:        exposes("has called adjtimex"),
		unix.SYS_CLOCK_ADJTIME:   exposes("has called adjtimex"),
		unix.SYS_PERF_EVENT_OPEN: exposes("uses the processor's counters"),
		unix.SYS_IO_URING_SETUP:  exposes("uses io_uring").in(),
		unix.SYS_MQ_OPEN:         exposes("uses a POSIX message queue"),
		unix.SYS_FUTEX_WAIT:      {enter: func(k *Keeper, _ *trace.Call) bool { k.expose("has called futex_wait"); return false }},

		unix.SYS_STAT: describes(1).in(), unix.SYS_LSTAT: describes(1).in(), unix.SYS_FSTAT: describes(1),
		unix.SYS_NEWFSTATAT: describes(2).in(tests(has(3, unix.AT_EMPTY_PATH))),
		unix.SYS_STATX:      whenShifted((*Keeper).describesInFull).in(tests(has(2, unix.AT_EMPTY_PATH))),
		unix.SYS_GETDENTS:   lists, unix.SYS_GETDENTS64: lists,
		unix.SYS_SETRLIMIT: limitsTime(0), unix.SYS_PRLIMIT64: limitsTime(1),
		unix.SYS_UTIMENSAT: handler{enter: (*Keeper).setsDates, always: true, leave: func(_ *Keeper, c *trace.Call, _ int64) { c.SetArgument(2, c.Args[2]) }}.in(),
		unix.SYS_UTIME:     setsDatesCoarsely(1, 1).in(), unix.SYS_UTIMES: setsDatesCoarsely(1, 2).in(), unix.SYS_FUTIMESAT: setsDatesCoarsely(2, 2).in(),

		unix.SYS_SENDFILE: reads(1).in(),

		unix.SYS_RT_SIGACTION: handler{enter: (*Keeper).setsAction}.in(tests(is(0, uint32(unix.SIGSEGV)), not(is(1, 0)))),
		unix.SYS_PRCTL:        handler{leave: (*Keeper).controlled}.in(tests(not(is(0, unix.PR_SET_PDEATHSIG)), not(is(0, unix.PR_SET_NAME)))),
		unix.SYS_ARCH_PRCTL:   handler{leave: (*Keeper).controlledProcessor}.in(tests(not(seccomp.Masked(0, ^uint32(7), setsBase)))),
		unix.SYS_MEMBARRIER:   handler{leave: (*Keeper).replays}.in(tests(has(0, registersBarrier))),
		unix.SYS_PERSONALITY:  unsaved("personality").in(tests(not(is(0, ^uint32(0))))),
		unix.SYS_IO_SETUP:     unsaved("the kernel's asynchronous I/O").in(),
		unix.SYS_PTRACE:       unsaved("ptrace").in(),
		unix.SYS_SECCOMP:      unsaved("a seccomp filter"),
		unix.SYS_UNSHARE:      unsaved("namespaces"),
		unix.SYS_SHMGET:       unsaved("System V memory"),
	}
	for _, call := range []uint64{unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE} {
		all[call] = reads(0).in()
	}
	// The tracer must see these, and where both filters stop it is given only this one's index.
	for _, call := range []uint64{
		unix.SYS_MOUNT, unix.SYS_PIVOT_ROOT, unix.SYS_CHROOT, unix.SYS_OPEN_TREE, unix.SYS_OPEN_TREE_ATTR, unix.SYS_FSOPEN,
		unix.SYS_FSCONFIG, unix.SYS_MOVE_MOUNT, unix.SYS_UMOUNT2, unix.SYS_SETNS,
	} {
		all[call] = unsaved("mounts").in()
	}
	for _, call := range harmless() {
		all[call] = handler{}.in()
	}
	return all
})

// Filter stops at the handlers' calls, and at all that it does not know.
func (k *Keeper) Filter() *unix.SockFprog {
	cases := map[int][][]seccomp.Test{}
	for call, h := range handlers() {
		if h.when != nil {
			cases[int(call)] = h.when
		}
	}
	// A program of 64 bits could ask i386's time, times, getrusage, gettimeofday, sysinfo, clock_gettime and clock_gettime64.
	return seccomp.BuildByNumber(unix.SECCOMP_RET_TRACE|trace.Unindexed, cases, []int{13, 43, 77, 78, 116, 265, 403})
}

const wideCode = 0x33 // the code segment of a program of 64 bits

func handlerOf(c *trace.Call) handler {
	if h, known := handlers()[c.Number]; known {
		return h
	}
	return unsaved(fmt.Sprint("system call ", c.Number))
}

// mend ends a hook. One that has failed with a live thread may have let a clock through.
func (k *Keeper) mend(thread int, err *error) {
	if *err != nil && !errors.Is(unix.PtraceGetRegs(thread, new(unix.PtraceRegs)), unix.ESRCH) {
		k.expose(fmt.Sprintf("has made a call that could not be followed (%v)", *err))
	}
}

// Called is the tracer's.
func (k *Keeper) Called(c *trace.Call) bool {
	const vsyscallPage = 0xffffffffff600000
	var err error
	defer k.mend(c.Thread, &err)
	defer catch(&err)
	if c.Narrow || c.From >= vsyscallPage {
		k.expose("has made a 32-bit call or a vsyscall")
		return false
	}
	h := handlerOf(c)
	return (h.enter == nil || h.enter(k, c)) && h.leave != nil
}

// Returned is the tracer's.
func (k *Keeper) Returned(c *trace.Call, result int64) {
	var err error
	defer k.mend(c.Thread, &err)
	defer catch(&err)
	if h := handlerOf(c); result >= 0 || h.always {
		h.leave(k, c, result)
	}
}

// traits are what a process's calls have left that the kernel does not tell.
type traits struct {
	// Replays are calls of two plain arguments that a resumed process makes again.
	Replays [][3]uint64
	// OnFault is its action for SIGSEGV.
	OnFault action
	unsaved string // what it uses that no image holds
}

// action is the kernel's struct sigaction.
type action struct{ Handler, Flags, Restorer, Mask uint64 }

const resetsHandler = 1 << 31 // SA_RESETHAND

func (k *Keeper) traitsOf(process int) traits {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.traits[process]
}

func (k *Keeper) change(process int, change func(*traits)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.traits[process]
	change(&t)
	k.traits[process] = t
}

// Forked is the tracer's.
func (k *Keeper) Forked(parent, child int) {
	from := k.traitsOf(k.processOf(parent))
	k.change(child, func(t *traits) {
		if k.processes[child] == 0 { // or it has run already, and may have had its exec
			t.Replays, t.OnFault = from.Replays, from.OnFault
		}
		t.unsaved += from.unsaved
	})
}

// Replaced gives a new program its vDSO.
func (k *Keeper) Replaced(thread int) {
	var err error
	defer k.mend(thread, &err)
	defer catch(&err)
	k.change(k.processOf(thread), func(t *traits) { t.Replays, t.OnFault = nil, action{} })
	if k.inherited == nil {
		k.inherited = new(limitsOf(thread))
	}
	if registersOf(thread).Cs != wideCode {
		k.expose("has 32-bit parts")
		return
	}
	k.clocks.writeVDSO(thread)
}

// Gone is the tracer's.
func (k *Keeper) Gone(thread int, status unix.WaitStatus) {
	if status.Signal() == unix.SIGSEGV && k.traitsOf(thread).OnFault.Handler != 0 { // see keepHandler, which another thread's fault may beat
		k.spoil("the program died of SIGSEGV in spite of its handler, which reading the time stamp counter may have taken away", true)
	}
	if s := k.spent[thread]; s != nil {
		s.ended = true
	}
	delete(k.processes, thread)
	delete(k.threads, thread)
	delete(k.started, thread)
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.traits, thread)
}

func (k *Keeper) setsAction(c *trace.Call) bool {
	if a, ok := peek[action](c.Thread, c.Args[1]); ok {
		k.change(k.processOf(c.Thread), func(t *traits) { t.OnFault = a })
	}
	return false
}

// registersBarrier has the commands of membarrier by which a process says that it will use another.
const registersBarrier = 1<<2 | 1<<4 | 1<<6 | 1<<8

func (k *Keeper) replays(c *trace.Call, _ int64) {
	k.change(k.processOf(c.Thread), func(t *traits) {
		if call := [3]uint64{c.Number, c.Args[0], c.Args[1]}; !slices.Contains(t.Replays, call) {
			t.Replays = append(slices.Clip(t.Replays), call)
		}
	})
}

// controlled follows prctl.
func (k *Keeper) controlled(c *trace.Call, result int64) {
	switch option := int32(c.Args[0]); option {
	case unix.PR_SET_TSC:
		k.expose("has taken the time stamp counter in hand")
	case unix.PR_SET_PDEATHSIG, unix.PR_GET_PDEATHSIG, unix.PR_GET_NAME, unix.PR_GET_DUMPABLE, unix.PR_CAPBSET_READ, unix.PR_CAP_AMBIENT, unix.PR_GET_SECCOMP,
		unix.PR_GET_SECUREBITS, unix.PR_SET_VMA, unix.PR_SET_PTRACER, unix.PR_GET_TIMERSLACK, unix.PR_SET_TIMERSLACK, unix.PR_GET_THP_DISABLE,
		unix.PR_SET_THP_DISABLE, unix.PR_GET_NO_NEW_PRIVS, unix.PR_SET_NO_NEW_PRIVS, unix.PR_GET_AUXV, unix.PR_GET_TID_ADDRESS, unix.PR_GET_KEEPCAPS:
	default:
		unsaved(fmt.Sprint("prctl ", option)).leave(k, c, result)
	}
}

// controlledProcessor follows arch_prctl.
func (k *Keeper) controlledProcessor(c *trace.Call, result int64) {
	const getsCPUID, getsSupported, getsPermitted, asksForRegisters, getsShadowStack = 0x1011, 0x1021, 0x1022, 0x1023, 0x5005
	switch option := int32(c.Args[0]); option {
	case asksForRegisters:
		k.replays(c, result)
	case getsCPUID, getsSupported, getsPermitted, getsShadowStack:
	default:
		unsaved(fmt.Sprintf("arch_prctl %#x", option)).leave(k, c, result)
	}
}
