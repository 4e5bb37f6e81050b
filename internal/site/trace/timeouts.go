package trace

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A socket's own timeout is no argument that could be shortened. So a thread whose wait tracing has interrupted polls its
// socket for the time that is left, and makes its call again only once that is ready.

// A readiness is what a call waits for.
type readiness uintptr

const readable, writable readiness = unix.POLLIN, unix.POLLOUT

// timeoutOf returns how long the socket in a thread's first argument lets it wait, or 0.
func (r readiness) timeoutOf(th *thread) time.Duration {
	socket, err := th.borrow(th.int(0))
	if err != nil {
		return 0
	}
	defer unix.Close(socket)
	limit, _ := unix.GetsockoptTimeval(socket, unix.SOL_SOCKET, map[readiness]int{readable: unix.SO_RCVTIMEO, writable: unix.SO_SNDTIMEO}[r]) // it may be no socket
	return time.Duration(limit.Nano())
}

// unwatched is a flag that means nothing to recvfrom. The filter passes a call that has it, as it must before there is a tracer.
const unwatched = unix.MSG_CMSG_CLOEXEC

func timeoutCalls() []call {
	watched := func(t *tracer, _ *thread) bool { return t.timesSockets }
	waiting := func(awaits readiness, names string, when ...seccomp.Test) call {
		return call{names: strings.Fields(names), when: when, awaits: awaits, enter: watched, leave: func(*tracer, *thread, int64) {}}
	}
	setting := func(option uint32) call {
		return call{
			names: strings.Fields("setsockopt"), when: []seccomp.Test{seccomp.Is(1, unix.SOL_SOCKET), seccomp.Is(2, option)},
			enter: func(t *tracer, _ *thread) bool { t.timesSockets = true; return false },
		}
	}
	return []call{
		setting(unix.SO_RCVTIMEO_OLD), setting(unix.SO_RCVTIMEO_NEW), setting(unix.SO_SNDTIMEO_OLD), setting(unix.SO_SNDTIMEO_NEW),
		waiting(readable, "recvfrom", seccomp.Not(seccomp.Has(3, unix.MSG_DONTWAIT|unwatched))),
		waiting(readable, "recvmsg", seccomp.Not(seccomp.Has(2, unix.MSG_DONTWAIT))),
		waiting(readable, "recvmmsg", seccomp.Not(seccomp.Has(3, unix.MSG_DONTWAIT))),
		waiting(readable, "accept accept4"),
		waiting(writable, "sendto sendmmsg", seccomp.Not(seccomp.Has(3, unix.MSG_DONTWAIT))),
		{names: strings.Fields("ppoll"), when: []seccomp.Test{seccomp.Is(5, restMark)}},
	}
}

// outwait follows a call that has been interrupted while it waited for a socket. It reports whether the thread is to poll.
func (th *thread) outwait() bool {
	f := &finishing{first: th.args, since: th.entered, done: failure(unix.EINTR)} // which is what a handler makes of it
	return f.registers.save(th) && th.poll(f, th.awaits, th.number, th.args)
}

// poll has a thread wait for its socket before it makes a call, and reports true, if that socket has a timeout.
func (th *thread) poll(f *finishing, awaits readiness, number uint64, args [6]uint64) bool {
	if f.limit = awaits.timeoutOf(th); f.limit <= 0 {
		return false
	}
	f.awaits, f.number, f.afterwards, th.finishing = awaits, number, args, f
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
		if f.buffers == nil { // or it gives what it has sent
			f.done = failure(unix.EAGAIN)
		}
		th.endFinishing()
		return
	}
	if f.lastLook = left == 0; interrupted || result == 0 {
		const timespec = 16
		if at := push(th, uintptr(left/time.Second), uintptr(left%time.Second), uintptr(uint32(f.first[0]))|uintptr(f.awaits)<<32); at != 0 {
			f.next = [6]uint64{at + timespec, 1, at, 0, 0, restMark}
			f.registers.callAgain(th, unix.SYS_PPOLL, f.next)
			return
		}
	}
	f.registers.callAgain(th, f.number, f.afterwards)
	if f.limit, f.next = 0, f.afterwards; f.buffers == nil {
		th.finishing = nil
	}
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
