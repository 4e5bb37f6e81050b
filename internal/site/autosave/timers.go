//go:build amd64

package autosave

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A timer is one that timer_create has made.
type timer struct {
	ID, Clock, Signal, Notify, Thread int32
	Value                             uint64
	Left                              unix.ItimerSpec
}

// A signal is a siginfo_t that waits.
type signal [32]int32

const byUser, byQueue, byTimer, byTkill = 0, -1, -2, -6 // si_code

func timersOf(process int) (all []timer) {
	const byNothing, byThread = 1, 4 // SIGEV_NONE and SIGEV_THREAD_ID
	for _, text := range strings.Split("\n"+read(proc(process, "timers")), "\nID: ")[1:] {
		var t timer
		var how string
		must(fmt.Sscanf(strings.ReplaceAll(text, "id.", "id "), "%d\nsignal: %d/%x\nnotify: %s %d\nClockID: %d", &t.ID, &t.Signal, &t.Value, &how, &t.Thread, &t.Clock))
		if strings.HasPrefix(how, "none") {
			t.Notify = byNothing
		} else if strings.HasSuffix(how, "/tid") {
			t.Notify = byThread
		}
		all = append(all, t)
	}
	slices.SortFunc(all, func(a, b timer) int { return int(a.ID - b.ID) })
	return all
}

// waitingSignals lists a thread's, or with PTRACE_PEEKSIGINFO_SHARED its process's.
func waitingSignals(thread int, queue uint32) []signal {
	all := make([]signal, 256)
	request := [4]uint32{0, 0, queue, uint32(len(all))}
	n, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(thread), uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&all[0])), 0, 0)
	if check(errnoOf(errno)); int(n) == len(all) {
		decline("too many signals wait")
	}
	return all[:n]
}

// checkTimers declines one that counts a thread's time, since the kernel does not say whose, and one that is counting the periods that it has missed.
func (p *process) checkTimers(q puppet) {
	const ofThread, code, timerID = 4, 2, 4
	waiting := waitingSignals(p.ID, unix.PTRACE_PEEKSIGINFO_SHARED)
	for _, t := range p.Threads {
		waiting = append(waiting, waitingSignals(t.ID, 0)...)
	}
	for _, t := range timersOf(p.ID) {
		if t.Clock == unix.CLOCK_THREAD_CPUTIME_ID || t.Clock < 0 && t.Clock&ofThread != 0 {
			decline("a timer counts the time of one thread")
		}
		due := slices.ContainsFunc(waiting, func(s signal) bool { return s[code] == byTimer && s[timerID] == t.ID })
		if due && ask[unix.ItimerSpec](q, unix.SYS_TIMER_GETTIME, uint64(t.ID), q.pad).Interval != (unix.Timespec{}) {
			decline("the signal of a timer that repeats has not been taken")
		}
	}
}

// stopTimers notes what each has left, as at the moment since which the program has been still.
func (p *process) stopTimers(q puppet, since time.Time) {
	p.checkTimers(q)
	for which := range p.Alarms {
		p.Alarms[which] = ask[unix.Itimerval](q, unix.SYS_SETITIMER, uint64(which), q.put(make([]byte, 64))+32, q.pad)
	}
	if real := &p.Alarms[unix.ItimerReal]; real.Value.Nano() != 0 {
		real.Value = unix.NsecToTimeval(real.Value.Nano() + int64(time.Since(since)))
	} else { // one that repeats starts again only when its signal is taken
		real.Value = real.Interval
	}
	for _, t := range timersOf(p.ID) {
		t.Left = ask[unix.ItimerSpec](q, unix.SYS_TIMER_SETTIME, uint64(t.ID), 0, q.put(make([]byte, 64))+32, q.pad)
		if t.Left.Value.Nano() != 0 && t.Clock >= 0 {
			t.Left.Value = unix.NsecToTimespec(t.Left.Value.Nano() + int64(time.Since(since)))
		}
		p.Timers = append(p.Timers, t)
	}
}

// keptSignals returns those that wait. To stop a timer takes its signal back, so that one is to fire again at once.
func (p *process) keptSignals(thread int, queue uint32) []signal {
	const code, sender = 2, 4 // which for a timer's is its id
	return slices.DeleteFunc(waitingSignals(thread, queue), func(s signal) bool {
		for i, t := range p.Timers {
			if s[code] == byTimer && s[sender] == t.ID {
				p.Timers[i].Left.Value = unix.Timespec{Nsec: 1}
			}
		}
		// One from outside is the machine's, and will be kept from the program.
		return s[code] == byTimer || s[sender] <= 1 && (s[code] == byUser || s[code] == byQueue || s[code] == byTkill)
	})
}

// makeTimers counts on the kernel to give out ids in order.
func (p *process) makeTimers(q puppet) {
	for _, t := range p.Timers {
		event := [16]int32{int32(t.Value), int32(t.Value >> 32), t.Signal, t.Notify, t.Thread}
		for id := int32(-1); id != t.ID; {
			if id >= 0 {
				q.call(unix.SYS_TIMER_DELETE, uint64(id))
			}
			if id = ask[int32](q, unix.SYS_TIMER_CREATE, uint64(t.Clock), q.put(bytesOf(&event)), q.pad); id > t.ID {
				decline("a timer's id is taken")
			}
		}
	}
}

func (p *process) startTimers(q puppet) {
	for which, alarm := range p.Alarms {
		if alarm.Value.Nano() != 0 {
			q.call(unix.SYS_SETITIMER, uint64(which), q.put(bytesOf(&alarm)))
		}
	}
	for _, t := range p.Timers {
		q.call(unix.SYS_TIMER_SETTIME, uint64(t.ID), 0, q.put(bytesOf(&t.Left)))
	}
}
