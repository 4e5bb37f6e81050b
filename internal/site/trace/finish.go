package trace

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Where it can, the tracer does not let a program see a call that tracing has cut short. It puts the thread back before
// the call's instruction with the rest for arguments, and gives it the sum when that is done. A signal that runs a handler
// ends this, as it would have ended the call.

// A finishing is such a call.
type finishing struct {
	registers registers // as the call's first part left them
	buffer    int       // which argument is the address, before the size
	address   uint64
	size      uint64
	done      uint64
	entered   bool // the thread is in the call again
}

// finishes wraps what follows a call with one buffer. due reports whether a short one was meant to be whole.
// The filter passes some calls by if they are for less than least bytes, so those repeat some.
func finishes(buffer int, least uint64, due func(*thread) bool, otherwise func(*tracer, *thread, int64)) func(*tracer, *thread, int64) {
	return func(t *tracer, th *thread, result int64) {
		f := th.finishing
		if f == nil {
			if result <= 0 || uint64(result) >= th.args[buffer+1] || th.narrow || !due(th) {
				otherwise(t, th, result)
				return
			}
			if f = (&finishing{buffer: buffer, address: th.args[buffer], size: th.args[buffer+1]}); !f.registers.save(th) {
				otherwise(t, th, result)
				return
			}
		}
		th.finishing, f.entered, f.done = f, false, f.done+uint64(max(result, 0))
		if f.done == f.size || result <= 0 && !isRestart(result) { // after some bytes, a call keeps its error for the next
			th.endFinishing()
			return
		}
		f.done = min(f.done, f.size-least)
		f.registers.callAgain(th, f.buffer, f.address+f.done, f.size-f.done)
	}
}

// goesOn reports whether a thread has entered the call that is being finished. It makes another only if
// it has got a handler at the last moment, and the first call's count is then lost.
func (t *tracer) goesOn(th *thread) bool {
	f := th.finishing
	if f.entered = th.args[f.buffer] == f.address+f.done && th.args[f.buffer+1] == f.size-f.done; !f.entered {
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

// waitsForItsReader reports whether a thread writes to a pipe or a socket, and waits for room there.
func waitsForItsReader(th *thread) bool {
	var file unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", th.id, th.int(0)), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &file)
	kind := file.Mode & unix.S_IFMT
	return err == nil && (kind == unix.S_IFIFO || kind == unix.S_IFSOCK) && th.blocks(th.int(0))
}

func readsEndlessly(th *thread) bool {
	return th.args[2] > atomicWrite && isEndless(th.file(th.int(0)))
}

// finished is for a call of writing's that has one buffer.
func finished(c call) call {
	c.leave = finishes(1, 0, waitsForItsReader, c.leave)
	return c
}
