package trace

import (
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel wakes a traced thread even for a signal that it ignores, such as SIGCHLD, or that the tracer will keep from it.
// A large write to a pipe then comes back short. Most programs write the rest. One that does not, such as Python with -u, is started again untraced.
// So is one whose read was meant to be whole. A call that gives EINTR is made again.

// atomicWrite is the most that a pipe takes whole or not at all.
const atomicWrite = 4096

// A remainder is what a short call has left.
type remainder struct {
	fd      int
	address uint64
	read    bool // few programs would ask for the rest
	ours    bool // only tracing has cut it short
}

// writes comes before a plain write, and reports whether its result matters.
func (t *tracer) writes(th *thread) bool {
	if left := th.remainder; left != nil && left.ours && (left.fd != th.int(0) || left.address != th.args[1]) {
		t.droppedRemainder()
	}
	th.remainder = nil
	return th.args[2] > atomicWrite || t.mayBeFile(th)
}

func (t *tracer) wrote(th *thread, result int64) {
	if t.used(th, result, 0); result > 0 && uint64(result) < th.args[2] {
		th.remainder = &remainder{fd: th.int(0), address: th.args[1] + uint64(result)}
	}
}

// leftUnread follows a read that is short only if a signal or the end of its file has come. size is its argument that says how much to read.
func leftUnread(size int) func(*tracer, *thread, int64) {
	return func(_ *tracer, th *thread, result int64) {
		if result > 0 && uint64(result) < th.args[size] {
			th.remainder = &remainder{fd: -1, read: true}
		}
	}
}

// isEndless reports whether a file gives whatever is asked of it.
func isEndless(path string) bool {
	return path == "/dev/urandom" || path == "/dev/random" || path == "/dev/zero"
}

// interrupted follows a signal, which the thread is to get if it is admitted.
func (t *tracer) interrupted(th *thread, signal syscall.Signal, admitted bool) {
	if signal == unix.SIGSTOP || signal == unix.SIGTSTP { // these do the same to any program
		if th.remainder != nil && !th.remainder.ours {
			th.remainder = nil
		}
		return
	}
	repeatCall(th)
	left := th.remainder
	if left == nil || left.ours {
		return
	}
	caught, _ := strconv.ParseUint(fieldOf(th.id, "status", "SigCgt"), 16, 64)
	flags, _ := strconv.ParseUint(fieldOf(th.id, "fdinfo/"+strconv.Itoa(left.fd), "flags"), 8, 64)
	if left.ours = flags&unix.O_NONBLOCK == 0 && (!admitted || set(caught)&bit(signal) == 0); !left.ours {
		th.remainder = nil
	} else if left.read {
		t.droppedRemainder()
	}
}

func (t *tracer) droppedRemainder() {
	t.tell(Untraceable, "a call that was cut short")
	t.abandon()
}
