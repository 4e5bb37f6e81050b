//go:build amd64

package autosave

import (
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// A program's clocks are the machine's plus an offset, which is zero until its first pause. Each pause and each move changes the
// offsets, so that the clocks go on from where they stood. Whatever the program tells the kernel in those terms is turned back.

const clockCount = unix.CLOCK_TAI + 1

// tick is what a pause looks like. Without it a coarse clock, which lags by up to a tick of the kernel's, could go back.
const tick = 10 * time.Millisecond

// A reading has each clock in nanoseconds, or the differences between two.
type reading struct {
	Clocks  [clockCount]int64
	Counter uint64 // the processor's time stamp counter
	Ticks   int64  // as times returns them
}

// An epoch is the wall clock's offset from a time of the machine's on. The dates of files go by them.
type epoch struct{ from, offset int64 }

type clocks struct {
	Generation uint64 // of the offsets
	offsets    reading
	epochs     []epoch
}

func counter() uint64

func (c *clocks) shifted() bool { return len(c.epochs) > 0 }

// offset is zero for a clock of processor time.
func (c *clocks) offset(clock int) int64 {
	switch clock {
	case unix.CLOCK_REALTIME, unix.CLOCK_REALTIME_COARSE, unix.CLOCK_REALTIME_ALARM:
		return c.offsets.Clocks[unix.CLOCK_REALTIME]
	case unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_COARSE:
		return c.offsets.Clocks[unix.CLOCK_MONOTONIC]
	case unix.CLOCK_BOOTTIME, unix.CLOCK_BOOTTIME_ALARM:
		return c.offsets.Clocks[unix.CLOCK_BOOTTIME]
	case unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_TAI:
		return c.offsets.Clocks[clock]
	}
	return 0
}

// read returns what the program would.
func (c *clocks) read() reading {
	now := c.offsets
	for _, clock := range []int32{unix.CLOCK_REALTIME, unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_BOOTTIME, unix.CLOCK_TAI} {
		var t unix.Timespec
		check(unix.ClockGettime(clock, &t))
		now.Clocks[clock] += t.Nano()
	}
	now.Counter += counter()
	now.Ticks += int64(must(unix.Times(new(unix.Tms))))
	return now
}

// set has the clocks go on from a tick after a reading.
func (c *clocks) set(to reading) {
	now := c.read()
	for clock := range to.Clocks {
		c.offsets.Clocks[clock] += to.Clocks[clock] + int64(tick) - now.Clocks[clock]
	}
	c.offsets.Counter += to.Counter - now.Counter
	c.offsets.Ticks += to.Ticks + 1 - now.Ticks
	c.Generation++
	offset := c.offset(unix.CLOCK_REALTIME)
	c.epochs = append(c.epochs, epoch{to.Clocks[unix.CLOCK_REALTIME] - offset, offset})
}

// shownDate turns a date that the machine has given a file into the program's. One in a gap becomes the moment of that.
func (c *clocks) shownDate(date int64) int64 {
	latest := int64(math.MaxInt64)
	for _, e := range slices.Backward(c.epochs) {
		if date >= e.from {
			return min(date+e.offset, latest)
		}
		latest = e.from + e.offset
	}
	return min(date, latest)
}

// realDate undoes that.
func (c *clocks) realDate(date int64) int64 {
	for _, e := range slices.Backward(c.epochs) {
		if date >= e.from+e.offset {
			return date - e.offset
		}
	}
	return date
}

// isDate is false for a time that nanoseconds cannot hold, as when a wait is meant to last for ever.
func isDate(seconds int64) bool { return seconds > -8e9 && seconds < 8e9 }

// tellsTime follows clock_gettime.
func (k *Keeper) tellsTime(c *trace.Call, _ int64) {
	edit(c.Thread, c.Args[1], func(t *unix.Timespec) { *t = unix.NsecToTimespec(t.Nano() + k.offsetFor(c.Thread, int32(c.Args[0]))) })
}

// tellsTimeOfDay follows gettimeofday.
func (k *Keeper) tellsTimeOfDay(c *trace.Call, _ int64) {
	edit(c.Thread, c.Args[0], func(t *unix.Timeval) {
		now := unix.NsecToTimespec(k.clocks.read().Clocks[unix.CLOCK_REALTIME])
		t.Sec, t.Usec = now.Sec, now.Nsec/1e3
	})
}

// tellsSeconds follows time.
func (k *Keeper) tellsSeconds(c *trace.Call, _ int64) {
	now := k.clocks.read().Clocks[unix.CLOCK_REALTIME] / 1e9
	c.SetResult(now)
	edit(c.Thread, c.Args[0], func(t *int64) { *t = now })
}

// tellsUptime follows sysinfo, which rounds up.
func (k *Keeper) tellsUptime(c *trace.Call, _ int64) {
	edit(c.Thread, c.Args[0], func(seconds *int64) { *seconds = k.clocks.read().Clocks[unix.CLOCK_BOOTTIME]/1e9 + 1 })
}

// deadline is for a call that is given a time of day on some clock, at an offset in the words that one of its arguments points to.
// clockOf reports false if this call is not.
func deadline(arg, at int, clockOf func(*trace.Call) (int32, bool)) handler {
	return handler{
		always: true,
		enter: func(k *Keeper, c *trace.Call) bool {
			clock, absolute := clockOf(c)
			given, ok := peek[unix.Timespec](c.Thread, c.Args[arg]+uint64(8*at))
			if !absolute || !ok {
				return false
			}
			if offset := k.offsetFor(c.Thread, clock); offset != 0 && isDate(given.Sec) && given.Nano() > 0 && uint64(given.Nsec) < 1e9 {
				before, _ := peek[[2]uintptr](c.Thread, c.Args[arg])
				given = unix.NsecToTimespec(max(given.Nano()-offset, 1))
				k.replace(c, arg, append(before[:at], uintptr(given.Sec), uintptr(given.Nsec))...)
			}
			return true
		},
		leave: func(_ *Keeper, c *trace.Call, result int64) {
			// The kernel would go on to the deadline that it has, which is no use after a pause.
			const restartByKernel, restartUnlessHandled = -516, -514
			if c.SetArgument(arg, c.Args[arg]); result == restartByKernel {
				c.SetResult(restartUnlessHandled)
			}
		},
	}
}

// replace has an argument point to other words. The caller must put it back.
func (k *Keeper) replace(c *trace.Call, arg int, words ...uintptr) {
	at := c.Push(words...)
	if at == 0 {
		decline("a thread's stack is full")
	}
	c.SetArgument(arg, at)
}

// The commands of futex that are given a time of day.
const futexLock, futexWait, futexRequeue, futexLock2 = 6, 9, 11, 13

func futexClock(c *trace.Call) (int32, bool) {
	const byWallClock = 256
	command := c.Args[1] & 0x7f
	if c.Args[1]&byWallClock != 0 || command == futexLock {
		return unix.CLOCK_REALTIME, true
	}
	return unix.CLOCK_MONOTONIC, command == futexWait || command == futexRequeue || command == futexLock2
}

func sleepClock(c *trace.Call) (int32, bool) {
	return int32(c.Args[0]), c.Args[1]&unix.TIMER_ABSTIME != 0
}

func timerClock(c *trace.Call) (int32, bool) {
	for _, t := range timersOf(c.Thread) {
		if t.ID == int32(c.Args[0]) {
			return t.Clock, c.Args[1]&unix.TIMER_ABSTIME != 0
		}
	}
	return 0, false
}

func timerFileClock(c *trace.Call) (int32, bool) {
	if c.Args[1]&unix.TIMER_ABSTIME == 0 || fileOf(c.Thread, c.Args[0]) != "anon_inode:[timerfd]" {
		return 0, false
	}
	return int32(number(field(read(proc(c.Thread, "fdinfo/", int32(c.Args[0]))), "clockid"), 10)), true
}

// Faulted answers rdtsc and rdtscp in the processor's place.
func (k *Keeper) Faulted(thread int, await trace.Await) (answered bool) {
	defer catch(new(error)) // it has been killed
	const byKernel = 0x80
	var info unix.Siginfo
	ptrace(unix.PTRACE_GETSIGINFO, thread, 0, &info)
	regs := registersOf(thread)
	code, _ := peek[[3]byte](thread, regs.Rip)
	switch {
	case info.Code == byKernel && strings.HasPrefix(string(code[:]), "\x0f\x31"):
		regs.Rip += 2
	case info.Code == byKernel && string(code[:]) == "\x0f\x01\xf9":
		regs.Rip, regs.Rcx = regs.Rip+3, 0
	default:
		k.change(k.processOf(thread), func(t *traits) {
			if t.OnFault.Flags&resetsHandler != 0 {
				t.OnFault = action{}
			}
		})
		return false
	}
	now := counter() + k.clocks.offsets.Counter
	regs.Rax, regs.Rdx = now&(1<<32-1), now>>32
	defer ptrace(unix.PTRACE_SETREGS, thread, 0, &regs)
	answered = true
	k.keepHandler(thread, await)
	return true
}

// keepHandler undoes what the kernel does to deliver a fault to a thread that blocks or ignores it: it takes the handler away, and unblocks it.
func (k *Keeper) keepHandler(thread int, await trace.Await) {
	const fault, ignored = 1 << (unix.SIGSEGV - 1), 1
	own := k.traitsOf(k.processOf(thread)).OnFault
	if own.Handler == 0 || registersOf(thread).Cs != wideCode {
		return
	}
	if status := read(proc(thread, "status")); (number(field(status, "SigCgt"), 16)|number(field(status, "SigIgn"), 16))&fault != 0 {
		return
	}
	mask := maskOf(thread)
	if own.Handler != ignored {
		mask |= fault
	}
	defer setMask(thread, mask)
	setMask(thread, none)
	at := (&trace.Call{Thread: thread}).Push(uintptr(own.Handler), uintptr(own.Flags), uintptr(own.Restorer), uintptr(own.Mask))
	puppet{id: thread, await: await, gadget: vdsoOf(thread) + gadgetAt}.call(unix.SYS_RT_SIGACTION, uint64(unix.SIGSEGV), at, 0, 8)
}
