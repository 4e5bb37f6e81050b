package trace

import (
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel wakes a traced thread even for a signal that it ignores, such as SIGCHLD, or that the tracer will keep from it.
// A large write to a pipe then comes back short. Most programs write the rest. One that does not, such as Python with -u, is started again untraced.

// atomicWrite is the most that a pipe takes whole or not at all.
const atomicWrite = 4096

// A remainder is what a short write has left.
type remainder struct {
	fd      int
	address uint64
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

// interrupted follows a signal, which the thread is to get if it is admitted.
func (th *thread) interrupted(signal syscall.Signal, admitted bool) {
	left := th.remainder
	if left == nil || left.ours {
		return
	}
	caught, _ := strconv.ParseUint(fieldOf(th.id, "status", "SigCgt"), 16, 64)
	flags, _ := strconv.ParseUint(fieldOf(th.id, "fdinfo/"+strconv.Itoa(left.fd), "flags"), 8, 64)
	stops := signal == unix.SIGSTOP || signal == unix.SIGTSTP
	if left.ours = flags&unix.O_NONBLOCK == 0 && (!admitted || set(caught)&bit(signal) == 0 && !stops); !left.ours {
		th.remainder = nil
	}
}

func (t *tracer) droppedRemainder() {
	t.tell(Untraceable, "a short write")
	t.abandon()
}
