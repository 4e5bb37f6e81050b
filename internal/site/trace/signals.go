package trace

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A signal from outside is kept from the program, which may then be asked to save as if none had come. Its sender tells it from
// the program's own. Where the kernel names none, as for SIGKILL, it is from outside unless the program was seen to send it.

// A set has a bit for each signal.
type set uint64

func bit(signal syscall.Signal) set { return 1 << (uint(signal-1) % lastSignal) }

// signals is a tracer's knowledge of them.
type signals struct {
	owed      atomic.Uint64 // the set that the caller has sent the first process, and that has yet to arrive
	self      int
	namespace func() string  // of process ids
	members   map[int]uint64 // a bit for the id of each process that the run has had
	sending   map[int]set    // by thread, what it is now sending to a group, which may still grow
	signalfd  bool           // a process has made one
	limitsCPU bool           // a process has set its limit on CPU time
}

type process struct {
	id       int
	nested   bool // it has a namespace of process ids of the program's making
	expected set  // the program has sent it these, and they have yet to arrive

	namespace string
	ids       []string // if it is nested: see idsOf
	maker     int      // the thread that has forked it, if that is known
	diesWith  []int    // the threads at whose end it has asked to be killed
	outOfCPU  bool     // it has died at a limit that the program has set
	cramped   string   // a limit of the site's that it has met
}

func newSignals() signals {
	namespace := sync.OnceValue(func() string {
		own, _ := os.Readlink("/proc/self/ns/pid")
		return own
	})
	return signals{self: os.Getpid(), namespace: namespace, members: map[int]uint64{}, sending: map[int]set{}}
}

func (t *tracer) newProcess(id int) *process {
	p := &process{id: id}
	if id != t.first {
		namespace, err := os.Readlink("/proc/" + strconv.Itoa(id) + "/ns/pid")
		p.nested = err == nil && namespace != t.namespace()
		if p.nested {
			p.namespace, p.ids = namespace, idsOf(id)
		}
	}
	t.members[id/64] |= 1 << (id % 64)
	for _, signal := range t.sending {
		p.expected |= signal
	}
	return p
}

// fieldOf returns a value from one of a process's files in /proc, or nothing.
func fieldOf(id int, file, field string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", id, file))
	_, rest, _ := strings.Cut("\n"+string(text), "\n"+field+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func numberIn(id int, file, field string) int {
	n, _ := strconv.Atoi(fieldOf(id, file, field))
	return n
}

// processOf returns a blank for a thread that is not the program's.
func (t *tracer) processOf(id int) *process {
	th := t.threads[id]
	if th == nil || th.process == nil {
		th = t.threads[numberIn(id, "status", "Tgid")]
	}
	if th == nil || th.process == nil {
		return &process{}
	}
	return th.process
}

func signalCalls() []call {
	sends := func(names string, signalArg uint32, target func(*tracer, *thread) int) call {
		return call{
			names: strings.Fields(names),
			// Go's programs send SIGURG all the time, and gdb's child stops itself once it has been lent.
			when: []seccomp.Test{seccomp.Not(seccomp.Is(signalArg, uint32(unix.SIGURG))), seccomp.Not(seccomp.Is(signalArg, uint32(unix.SIGSTOP)))},
			enter: func(t *tracer, th *thread) bool {
				return t.sends(th, target(t, th), syscall.Signal(th.int(int(signalArg))))
			},
			leave: func(t *tracer, th *thread, _ int64) { delete(t.sending, th.id) },
		}
	}
	byID := func(_ *tracer, th *thread) int { return th.int(0) }
	byFile := func(t *tracer, th *thread) int {
		if id := numberIn(th.id, "fdinfo/"+strconv.Itoa(th.int(0)), "Pid"); id > 0 && th.args[3] == 0 && !t.processOf(th.id).nested {
			return id
		}
		return -1
	}
	limitsCPU := func(t *tracer, _ *thread) bool { t.limitsCPU = true; return false }
	return []call{
		sends("kill tkill rt_sigqueueinfo", 1, byID),
		sends("tgkill rt_tgsigqueueinfo", 2, byID),
		sends("pidfd_send_signal", 1, byFile),
		{names: strings.Fields("prctl"), when: []seccomp.Test{seccomp.Is(0, unix.PR_SET_PDEATHSIG), seccomp.Is(1, uint32(unix.SIGKILL))}, enter: (*tracer).diesWithParent},
		{names: strings.Fields("setrlimit"), when: []seccomp.Test{seccomp.Is(0, unix.RLIMIT_CPU)}, enter: limitsCPU},
		{names: strings.Fields("prlimit64"), when: []seccomp.Test{seccomp.Is(1, unix.RLIMIT_CPU), seccomp.Not(seccomp.Is(2, 0))}, enter: limitsCPU},
		{names: strings.Fields("signalfd signalfd4"), enter: func(t *tracer, _ *thread) bool { t.signalfd = true; return false }},
		{names: strings.Fields("rt_sigpending"), leave: (*tracer).peeked},
	}
}

// sends notes who will get a signal of the program's own, and reports whether that is a group. target is as for kill.
func (t *tracer) sends(th *thread, target int, signal syscall.Signal) bool {
	if signal == 0 {
		return false
	}
	depth := len(t.processOf(th.id).ids)
	nested := depth > 0 // its ids mean nothing here
	if target > 0 && !nested {
		t.processOf(target).expected |= bit(signal)
		return false
	}
	if target > 0 {
		for id := range t.threads {
			if ids := idsOf(id); len(ids) >= depth && ids[depth-1] == strconv.Itoa(target) {
				t.processOf(id).expected |= bit(signal)
			}
		}
		return false
	}
	if target == 0 {
		group, _ := unix.Getpgid(th.id)
		target = -group
	}
	for id, other := range t.threads {
		if other.process == nil {
			continue
		}
		if group, _ := unix.Getpgid(id); nested || target == -1 || target == -group {
			other.process.expected |= bit(signal)
		}
	}
	t.sending[th.id] = bit(signal)
	return true
}

func (t *tracer) struck(signal syscall.Signal) {
	t.tell(Struck, "%s", nameOf(signal))
	t.tell(Signalled, "%s", nameOf(signal))
}

func nameOf(signal syscall.Signal) string {
	if name := unix.SignalName(signal); name != "" {
		return name
	}
	return signal.String()
}

// The values of si_code that matter here.
const (
	byKill   = 0
	byQueue  = -1
	byTkill  = -6
	byKernel = 0x80
	badPage  = 2 // BUS_ADRERR
)

// siginfo is the kernel's, as a program of 64 bits gets it.
type siginfo struct {
	signal, _, code, _ int32
	detail             uint64 // the sender's id in its lower half, or the address of a fault
	_                  [13]uint64
}

// An arrival is a signal that has reached a process.
type arrival struct {
	signal syscall.Signal
	code   int32
	sender int
}

func (i *siginfo) arrival() arrival {
	return arrival{syscall.Signal(i.signal), i.code, int(int32(i.detail))}
}

// isHarmless reports whether a signal only suspends a program, or is ignored unless it is asked for.
func isHarmless(signal syscall.Signal) bool {
	return slices.Contains([]syscall.Signal{unix.SIGSTOP, unix.SIGTSTP, unix.SIGCONT, unix.SIGTTIN, unix.SIGTTOU, unix.SIGCHLD, unix.SIGURG, unix.SIGWINCH}, signal)
}

// isForeign reports whether a signal is neither the program's own nor the caller's. The kernel gives 0 for a sender outside the receiver's namespace.
func (t *tracer) isForeign(p *process, a arrival) bool {
	switch {
	case a.code == byKernel && a.signal == unix.SIGXCPU:
		return !t.hasOwnSoftCPU(p)
	case a.code != byKill && a.code != byQueue && a.code != byTkill:
		return false
	case a.sender == 0:
		return !p.nested || p.expected&bit(a.signal) == 0
	}
	return t.Shared && !p.nested && a.sender != t.self && t.members[a.sender/64]>>(a.sender%64)&1 == 0
}

// arrives accounts for a signal, and reports whether the program is meant to have it. taken says that it has it already.
//
// The kernel merges a signal into one of its kind that waits. So one from outside stands in for the caller's, if that is on its way.
func (t *tracer) arrives(th *thread, a arrival, taken bool) bool {
	if isHarmless(a.signal) {
		return true
	}
	p := t.processOf(th.id)
	foreign, expected := t.isForeign(p, a), p.expected&bit(a.signal) != 0
	p.expected &^= bit(a.signal)
	owed := p.id == t.first && set(t.owed.And(^uint64(bit(a.signal))))&bit(a.signal) != 0
	switch {
	case !foreign && a.code == byKill && a.sender == t.self:
		return owed || !t.told[Signalled]
	case !foreign:
		return true
	case !owed && (taken || expected):
		t.struck(a.signal)
		return true
	}
	t.tell(Signalled, "%s", nameOf(a.signal))
	return owed
}

// admits reports whether a thread is to get the signal at which it has stopped.
func (t *tracer) admits(th *thread, signal syscall.Signal) bool {
	var info siginfo
	if isHarmless(signal) || fetch(unix.PTRACE_GETSIGINFO, th.id, 0, &info) != nil {
		return true
	}
	if signal == unix.SIGBUS && info.code == badPage {
		t.faulted(th, info.detail)
	}
	if signal == unix.SIGSEGV && info.code > 0 {
		t.mayLackStack(th, info.detail)
	}
	if signal == unix.SIGXFSZ {
		t.tooLarge(th)
	}
	if signal == unix.SIGPIPE && info.code != byTkill { // by which a handler raises it again
		t.lostReader(th)
	}
	admitted := t.arrives(th, info.arrival(), false)
	if admitted {
		t.mayHaveCrashed(th, signal)
	}
	return admitted
}

// peek returns what a thread has at an address, or zero.
func peek[T any](th *thread, address uint64) (value T) {
	seccomp.Peek(th.id, address, unsafe.Slice((*byte)(unsafe.Pointer(&value)), unsafe.Sizeof(value)))
	return value
}

// waited follows sigwait, by which a program takes a signal that stops it for no tracer.
func (t *tracer) waited(th *thread, result int64) {
	if result <= 0 {
		return
	}
	info := peek[[5]int32](th, th.args[1])
	a := arrival{syscall.Signal(result), info[2], int(info[4])}
	if th.narrow {
		a.sender = int(info[3])
	}
	// One that has not asked for the sender may well be waiting for a timer.
	if th.args[1] == 0 && (t.processOf(th.id).expected&bit(a.signal) != 0 || !slices.Contains(Outside(), a.signal)) {
		a.code = byKernel + 1
	}
	t.arrives(th, a, true)
}

// Outside lists the signals with which batch systems and people end or warn processes.
func Outside() []syscall.Signal {
	return []syscall.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGQUIT, unix.SIGUSR1, unix.SIGUSR2, unix.SIGXCPU}
}

// readSignals follows a read, which may be of a signalfd.
func (t *tracer) readSignals(th *thread, result int64) {
	const size = 128 // of struct signalfd_siginfo
	if !t.signalfd || result <= 0 || result%size != 0 || th.file(th.int(0)) != "anon_inode:[signalfd]" {
		return
	}
	for record := range slices.Chunk(seccomp.Peek(th.id, th.args[1], make([]byte, result)), size) {
		if word := func(i int) int32 { return int32(binary.LittleEndian.Uint32(record[4*i:])) }; len(record) == size {
			t.arrives(th, arrival{syscall.Signal(word(0)), word(2), int(word(3))}, true)
		}
	}
}

// peeked follows sigpending, by which a program learns of a signal that it has blocked.
func (t *tracer) peeked(th *thread, _ int64) {
	if peek[uint32](th, th.args[0]) == 0 {
		return
	}
	p := t.processOf(th.id)
	for _, queue := range []uint32{0, unix.PTRACE_PEEKSIGINFO_SHARED} {
		var waiting [lastSignal]siginfo
		ask := struct {
			from         uint64
			flags, count uint32
		}{0, queue, lastSignal}
		n, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(th.id), uintptr(unsafe.Pointer(&ask)), uintptr(unsafe.Pointer(&waiting)), 0, 0)
		for i := 0; errno == 0 && i < int(n); i++ {
			if a := waiting[i].arrival(); !isHarmless(a.signal) && t.isForeign(p, a) {
				t.struck(a.signal)
			}
		}
	}
}
