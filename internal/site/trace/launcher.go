package trace

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A launcher is a thread that holds a filter, and starts programs that inherit it. The kernel takes half as long to compile
// a filter as to run a small program. No thread of Go's could hold it, since the calls that it stops at fail without a tracer.
// So a launcher follows a script too, for as long as the process lives: it waits for a byte, starts a child, and answers with a byte.
type launcher struct {
	script
	thread  int
	sockets [2]int // the caller's, and its own
	start   *step
}

// launchersMark, in an argument that its flags leave unused, lets a launcher's clone pass the filter. It has no tracer to stop for.
const launchersMark = 0x74657373

//nolint:gochecknoglobals // they belong to the one thread that calls Start
var launchers = map[scope]*launcher{}

// launch starts a child under the scope's filter, as spawn does without one.
func (s scope) launch(child *script) (pid int, err error) {
	l := launchers[s]
	if l == nil {
		if l, err = newLauncher(s.filter()); err != nil {
			return 0, err
		}
		launchers[s] = l
	}
	if l.start.ifZero = child.steps[0]; child.before != nil {
		child.before()
	}
	if _, err := unix.Write(l.sockets[0], []byte{0}); err != nil {
		return 0, err
	}
	if !l.answers() {
		delete(launchers, s)
		l.close()
		return 0, fmt.Errorf("%w: seccomp: %w", ErrRefused, cmp.Or(l.failure(), errors.New("a filter of the site's kills whoever adds one")))
	} else if errno := l.start.errno(); errno != 0 {
		return 0, errno
	}
	return l.start.result, nil
}

func newLauncher(filter *unix.SockFprog) (_ *launcher, err error) {
	l := &launcher{script: script{giveUp: &step{call: unix.SYS_EXIT}}}
	if l.sockets, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return nil, err
	}
	socket, letter := uintptr(l.sockets[1]), address(&l.script, new(byte))
	l.add(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, seccomp.Flags, address(&l.script, filter))
	wait := l.add(unix.SYS_RECVFROM, socket, letter, 1, unwatched)
	wait.ifZero = l.giveUp
	l.start = l.try(unix.SYS_CLONE, asChild, 0, launchersMark)
	l.add(unix.SYS_SENDTO, socket, letter, 1, unix.MSG_DONTWAIT).then(wait)
	if l.thread, err = spawn(asThread, l.steps[0]); err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// answers waits for that, or for the thread's end.
func (l *launcher) answers() bool {
	const lookEvery = 20 // ms
	for !errors.Is(unix.Tgkill(os.Getpid(), l.thread, 0), unix.ESRCH) {
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(l.sockets[0]), Events: unix.POLLIN}}, lookEvery); n > 0 {
			await(l.sockets[0])
			return true
		}
	}
	return false
}

func (l *launcher) close() { _, _ = unix.Close(l.sockets[0]), unix.Close(l.sockets[1]) }

// await returns when a socket has given a byte, or is at its end.
func await(socket int) {
	for err := error(syscall.EINTR); errors.Is(err, syscall.EINTR); {
		_, err = unix.Read(socket, make([]byte, 1))
	}
}
