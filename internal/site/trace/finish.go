package trace

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// Where it can, the tracer does not let a program see a call that tracing has cut short. It puts the thread back before
// the call's instruction with the rest for arguments, and gives it the sum when that is done. A signal that runs a handler
// ends this, as it would have ended the call.

// A finishing is such a call.
type finishing struct {
	how       finisher
	registers registers // as the call's first part left them
	first     [6]uint64 // its arguments
	buffers   []uint64  // each address, and then its size
	done      uint64
	next      [6]uint64 // the arguments of the call that goes on
	entered   bool      // the thread is in that call

	since time.Time // when it last got anywhere

	// The rest is set if that call is a poll: see outwait.
	awaits     readiness
	number     uint64    // of the call that is to follow
	afterwards [6]uint64 // and its arguments
	limit      time.Duration
	lastLook   bool // it was made after the time had run out
}

// A finisher says how a kind of call goes on.
type finisher struct {
	list buffers
	// due reports whether a short one was meant to be whole.
	due func(*thread) bool
	// rest returns the call for one buffer, given the first one's arguments. The filter must stop at it.
	rest func(first [6]uint64, address, size uint64) (number uint64, args [6]uint64)
	// The filter passes some calls by if they are for less than least bytes, so those repeat some.
	least uint64
	// plain says that rest is a plain read or write, which Notes can hold.
	plain bool
}

// restBy is for a call that takes a file and a buffer.
func restBy(number uint64) func([6]uint64, uint64, uint64) (uint64, [6]uint64) {
	return func(first [6]uint64, address, size uint64) (uint64, [6]uint64) {
		return number, [6]uint64{first[0], address, size}
	}
}

func writes(list buffers) finisher {
	return finisher{list: list, due: waitsForItsReader, rest: restBy(unix.SYS_WRITE), plain: true}
}

// fills is for read's kin. A file that gives whatever is asked of it has no offsets.
func fills(list buffers) finisher {
	return finisher{list: list, due: func(th *thread) bool { return isEndless(th.file(th.int(0))) }, rest: restBy(unix.SYS_READ), plain: true}
}

// restMark has the filter stop at the rest of a send, however small. It is the length of an address that is not given.
const restMark = 0x7e55

// sends and receives are for calls whose flags are in the given argument.
func sends(list buffers, flags int) finisher {
	return finisher{list: list, due: waitsForItsReader, rest: func(first [6]uint64, address, size uint64) (uint64, [6]uint64) {
		return unix.SYS_SENDTO, [6]uint64{first[0], address, size, first[flags]&^(unix.MSG_ZEROCOPY|unix.MSG_FASTOPEN) | unix.MSG_NOSIGNAL, 0, restMark}
	}}
}

func receives(list buffers, flags int, due func(*thread) bool) finisher {
	return finisher{list: list, due: due, rest: func(first [6]uint64, address, size uint64) (uint64, [6]uint64) {
		return unix.SYS_RECVFROM, [6]uint64{first[0], address, size, first[flags]}
	}}
}

// or returns what follows a call, given what follows one that needs no finishing, or can have none.
func (how finisher) or(otherwise func(*tracer, *thread, int64)) func(*tracer, *thread, int64) {
	return func(t *tracer, th *thread, result int64) {
		var saved registers
		if result <= 0 || th.narrow || how.list.after(th, uint64(result)) == 0 || !how.due(th) || !saved.save(th) {
			otherwise(t, th, result)
			return
		}
		th.finishing = &finishing{how: how, registers: saved, first: th.args, buffers: slices.Clone(how.list(th))}
		t.finish(th, result)
	}
}

// finish follows each part of a call that is being finished.
func (t *tracer) finish(th *thread, result int64) {
	f := th.finishing
	if f.limit > 0 {
		th.polled(result)
		return
	}
	f.entered, f.done = false, f.done+uint64(max(result, 0))
	if result > 0 {
		f.since = time.Now()
	}
	address, size := bufferAfter(f.buffers, f.done)
	again := f.how.least - min(size, f.how.least)
	number, next := f.how.rest(f.first, address-again, size+again)
	switch interrupted := isRestart(result) || result == -int64(unix.EINTR); {
	case size > 0 && (result > 0 || interrupted):
		f.done, f.next = f.done-again, next
		if sends := number == unix.SYS_SENDTO || number == unix.SYS_WRITE; !interrupted || !sends || !t.timesSockets || !th.poll(f, writable, number, next) {
			f.registers.callAgain(th, number, next)
		}
	case result < 0 && number == unix.SYS_RECVFROM: // a socket tells its error once, and the next read would seem to be at its end
		f.done = uint64(result)
		th.endFinishing()
	default: // after some bytes, a call keeps its error for the next
		th.endFinishing()
	}
}

// goesOn reports whether a thread has entered the call that is being finished. It makes another only if
// it has got a handler at the last moment, and the first call's count is then lost.
func (t *tracer) goesOn(th *thread) bool {
	f := th.finishing
	if f.entered = th.args == f.next; !f.entered {
		th.finishing = nil
		t.droppedRemainder()
	}
	return f.entered
}

// endFinishing has the thread's call return what it has done so far, if the tracer is finishing one.
func (th *thread) endFinishing() {
	if f := th.finishing; f != nil {
		f.registers.giveResult(th, f.done)
		th.finishing = nil
	}
}

// waitsForItsReader reports whether a thread writes to a pipe, a socket or a terminal, and waits for room there.
func waitsForItsReader(th *thread) bool {
	var file unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", th.id, th.int(0)), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &file)
	kind := file.Mode & unix.S_IFMT
	const ptmx, firstPts, lastPts = 5, 136, 143
	terminal := kind == unix.S_IFCHR && (file.Rdev_major == ptmx || file.Rdev_major >= firstPts && file.Rdev_major <= lastPts)
	return err == nil && (terminal || kind == unix.S_IFIFO || kind == unix.S_IFSOCK) && th.blocks(th.int(0))
}

func readsEndlessly(th *thread) bool {
	return th.args[2] > atomicWrite && isEndless(th.file(th.int(0)))
}

// plainMessage reports whether a recvmsg asks for bytes alone, from a stream that goes on.
func plainMessage(th *thread) bool {
	header := th.words(th.args[1], 5)
	return len(header) == 5 && header[4] == 0 && streamGoesOn(2)(th)
}

// finished is writing, for a call that can be.
func finished(names string, how finisher, when ...seccomp.Test) call {
	c := writing(names, how.list, when...)
	c.leave = how.or(c.leave)
	return c
}
