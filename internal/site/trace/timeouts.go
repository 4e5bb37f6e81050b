package trace

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A socket's own timeout is no argument that could be shortened. So a receiver whose wait tracing has interrupted polls its
// socket for the time that is left, and makes its call again only once there is something to take.

// unwatched is a flag that means nothing to recvfrom. The filter passes a call that has it, as it must before there is a tracer.
const unwatched = unix.MSG_CMSG_CLOEXEC

func timeoutCalls() []call {
	watched := func(t *tracer, _ *thread) bool { return t.timesSockets }
	receiving := func(names string, when ...seccomp.Test) call {
		return call{names: strings.Fields(names), when: when, receives: true, enter: watched, leave: func(*tracer, *thread, int64) {}}
	}
	setting := func(option uint32) call {
		return call{
			names: strings.Fields("setsockopt"), when: []seccomp.Test{seccomp.Is(1, unix.SOL_SOCKET), seccomp.Is(2, option)},
			enter: func(t *tracer, _ *thread) bool { t.timesSockets = true; return false },
		}
	}
	return []call{
		setting(unix.SO_RCVTIMEO_OLD), setting(unix.SO_RCVTIMEO_NEW),
		receiving("recvfrom", seccomp.Not(seccomp.Has(3, unix.MSG_DONTWAIT|unwatched))),
		receiving("recvmsg", seccomp.Not(seccomp.Has(2, unix.MSG_DONTWAIT))),
		receiving("accept accept4"),
		{names: strings.Fields("ppoll"), when: []seccomp.Test{seccomp.Is(5, restMark)}},
	}
}

// outwait follows a call that has been interrupted while it waited to receive. It reports whether the thread is to poll.
func (th *thread) outwait() bool {
	f := &finishing{first: th.args, number: th.number, done: failure(unix.EINTR)} // which is what a handler makes of it
	socket, err := th.borrow(th.int(0))
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	limit, err := unix.GetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO)
	if err != nil || limit.Nano() <= 0 || !f.registers.save(th) {
		return false
	}
	f.limit, f.since, th.finishing = time.Duration(limit.Nano()), th.entered, f
	th.polled(-int64(unix.EINTR))
	return true
}

// overdue is how late an interruption must be seen to show that the job was frozen, of which no signal tells.
const overdue = 100 * time.Millisecond

// suspended starts a polling thread's time anew. Its sender may have been stopped too, and without a tracer its call would not have timed out.
func (th *thread) suspended() {
	if th.finishing != nil {
		th.finishing.since = time.Now()
	}
}

// polled follows each of those polls.
func (th *thread) polled(result int64) {
	f := th.finishing
	f.entered = false
	interrupted := isRestart(result) || result == -int64(unix.EINTR)
	if interrupted && time.Since(f.since)-f.limit > overdue {
		th.suspended()
	}
	left := max(f.limit-time.Since(f.since), 0)
	if left == 0 && (result == 0 || interrupted && f.lastLook) {
		f.done = failure(unix.EAGAIN)
		th.endFinishing()
		return
	}
	if f.lastLook = left == 0; interrupted || result == 0 {
		const timespec = 16
		if at := push(th, uintptr(left/time.Second), uintptr(left%time.Second), uintptr(uint32(f.first[0]))|unix.POLLIN<<32); at != 0 {
			f.next = [6]uint64{at + timespec, 1, at, 0, 0, restMark}
			f.registers.callAgain(th, unix.SYS_PPOLL, f.next)
			return
		}
	}
	f.registers.callAgain(th, f.number, f.first)
	th.finishing = nil
}

// failure is the result by which a call gives an error.
func failure(errno unix.Errno) uint64 { return -uint64(errno) }

// borrow returns a copy of one of a thread's open files. That needs Linux 5.6.
func (th *thread) borrow(fd int) (int, error) {
	process, err := unix.PidfdOpen(numberIn(th.id, "status", "Tgid"), 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(process)
	return unix.PidfdGetfd(process, fd, 0)
}
