// Package fence keeps programs from connecting to some addresses, with no privilege and no network of their own.
//
// A seccomp filter hands each connect to the fence, which copies the address, borrows the socket, and connects it. It never lets
// the program's own call go on, since another thread could change the address or the socket after the check.
// The other ways to open a connection, TCP Fast Open and io_uring, are closed. journal/metadata-fence.md has the alternatives.
package fence

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A Fence serves the programs that one thread starts.
type Fence struct {
	// Lenient lets a process that has closed its memory make its own calls. It is for programs that could get round the fence anyway.
	Lenient atomic.Bool

	barred   Barred
	confined Confinement
	account  int
	listener int
	isListen func(arch uint32, number int32) bool

	mu       sync.Mutex
	latest   map[int]*attempt // by thread
	woken    map[int]func()   // see Interrupted
	own      map[int]bool     // the threads that have been let make their own calls
	untraced *sends
	tell     func(netip.AddrPort) // see TellBars
}

// An attempt is a call that the fence makes for a thread. It outlasts a signal that interrupts the thread's wait,
// so that the call is not made twice when the kernel repeats it.
type attempt struct {
	request request
	socket  int  // borrowed; -1 once the call has returned
	blocks  bool // that socket
	began   time.Time
	done    chan struct{}
	answer  answer
	// The kernel drops an answer that comes just after a signal, and does not say so. So a call that was answered may be repeated too.
	told    bool
	toldTo  uint64  // the id of that notification
	earlier *answer // to the same call, if that was the thread's last
}

// keep returns the earlier answer in place of one that says only that the call has been made before.
func (a *attempt) keep(now answer) answer {
	connected := now == answerOf(0, unix.EISCONN) || now == answerOf(0, unix.EAGAIN) && !a.request.sends // the first may have filled a local peer's queue
	if a.earlier != nil && (connected && a.earlier.errno == 0 || now == answerOf(0, unix.EALREADY)) {
		return *a.earlier
	}
	return now
}

// Raise puts the calling thread, which must be locked and have no_new_privs, and all that it starts behind a fence. That needs Linux 5.6.
// account, if not zero, is the user and group as whom the programs run.
func Raise(barred Barred, confined Confinement, account int) (*Fence, error) {
	ask := uint32(unix.SECCOMP_RET_USER_NOTIF)
	fastOpen := func(call string, flags uint32) seccomp.Rule { // it fails as it does where a sysctl turns it off
		return seccomp.Rule{Call: call, When: []seccomp.Test{seccomp.Has(flags, unix.MSG_FASTOPEN)}, Action: seccomp.Fail(unix.EOPNOTSUPP)}
	}
	rules := []seccomp.Rule{{Call: "connect", Action: ask}, fastOpen("sendto", 3), fastOpen("sendmsg", 2), fastOpen("sendmmsg", 3)}
	for _, call := range []uint32{oldConnect, oldSendto, oldSendmsg, oldSendmmsg} {
		rules = append(rules, seccomp.Rule{Call: "socketcall", When: []seccomp.Test{seccomp.Is(0, call)}, Action: ask})
	}
	if confined.Any() {
		rules = append(rules, confiningRules()...)
	}
	if confined.Any() || restrictRings() != nil { // programs then do without, as they must in most containers
		rules = append(rules, seccomp.Rule{Call: "io_uring_setup", Action: seccomp.Fail(unix.ENOSYS)})
	}
	listener, err := seccomp.Listen(seccomp.Build(rules))
	if err != nil {
		return nil, fmt.Errorf("seccomp: %w", err)
	}
	f := &Fence{barred: barred, confined: confined, account: account, listener: listener, latest: map[int]*attempt{}, woken: map[int]func(){}, own: map[int]bool{}}
	f.isListen = seccomp.Matcher("listen")
	go f.serve()
	return f, nil
}

// restrictRings takes from io_uring the operations that can open a connection. Linux 7.0 is the first that can.
func restrictRings() error {
	const (
		registerRestrictions        = 11
		allowOperation, allowFlags  = 1, 2
		operations                  = 58 // those of Linux 6.11
		sendmsg, connect, send      = 9, 16, 26
		sendNoCopy, sendmsgNoCopy   = 47, 48
		everyFlag, noRing, oneEntry = 0xff, ^uintptr(0), 1
	)
	type restriction struct {
		kind  uint16
		value uint8
		_     [13]uint8
	}
	var all struct {
		_, count uint16
		_        [3]uint32
		list     [operations]restriction
	}
	list := append(all.list[:0], restriction{kind: allowFlags, value: everyFlag})
	for op := range uint8(operations) {
		if op != sendmsg && op != connect && op != send && op != sendNoCopy && op != sendmsgNoCopy {
			list = append(list, restriction{kind: allowOperation, value: op})
		}
	}
	all.count = uint16(len(list))
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, noRing, registerRestrictions, uintptr(unsafe.Pointer(&all)), oneEntry, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// notification and answer are the kernel's struct seccomp_notif and seccomp_notif_resp.
type notification struct {
	id        uint64
	thread, _ uint32
	number    int32
	arch      uint32
	_         uint64
	args      [6]uint64
}

type answer struct {
	id    uint64
	value int64
	errno int32 // negative
	flags uint32
}

func answerOf(value int, err error) answer {
	if err == nil {
		return answer{value: int64(value)}
	}
	errno, ok := errors.AsType[syscall.Errno](err)
	if !ok {
		errno = unix.EPERM
	}
	return answer{errno: -int32(errno)}
}

func ioctl[T any](fd int, request uintptr, arg *T) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(arg))); errno != 0 {
		return errno
	}
	return nil
}

func (f *Fence) serve() {
	// A program's threads could otherwise use up those of this process. Those beyond wait their turn.
	busy := make(chan struct{}, 1024)
	for {
		busy <- struct{}{}
		var n notification
		if ioctl(f.listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &n) != nil { // a signal has come, to either side
			<-busy
			continue
		}
		go func() {
			defer func() { <-busy }()
			f.handle(&n)
		}()
	}
}

func (f *Fence) handle(n *notification) {
	thread := int(n.thread)
	a, mine, err := f.attemptFor(n)
	switch {
	case f.Lenient.Load() && (errors.Is(err, unix.EFAULT) || errors.Is(err, unix.EPERM)):
		a = &attempt{answer: answer{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}}
	case err != nil:
		a = &attempt{answer: answerOf(0, err)}
	case mine:
		a.answer = a.keep(answerOf(f.perform(thread, a.socket, a.request)))
		f.mu.Lock()
		_ = unix.Close(a.socket)
		a.socket = -1
		f.mu.Unlock()
		close(a.done)
	default:
		<-a.done
	}
	reply := a.answer
	reply.id = n.id
	f.mu.Lock()
	defer f.mu.Unlock()
	if reply.flags != 0 {
		f.own[thread] = true
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = ioctl(f.listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &reply)
	}
	if err == nil {
		a.told, a.toldTo = true, n.id
	}
}

// Interrupted is how a tracer says that a signal has ended a thread's wait for a send. If the thread then asks for the send that was last
// answered, either that answer was dropped or it has more of the same to send. doubt is called if there is no telling which.
func (f *Fence) Interrupted(thread int, doubt func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.woken[thread] = doubt
}

// Waits reports whether the connect in which a signal has interrupted a thread is under way, and kept waiting by its peer.
// Only such a call could have been interrupted without a fence. One that is new is given a moment to end.
func (f *Fence) Waits(thread int) bool {
	const moment = 100 * time.Millisecond
	f.mu.Lock()
	a, own := f.latest[thread], f.own[thread]
	going := a != nil && a.blocks && a.socket >= 0
	f.mu.Unlock()
	if own || !going {
		return own
	}
	select {
	case <-a.done:
		return false
	case <-time.After(time.Until(a.began.Add(moment))):
		return true
	}
}

// attemptFor returns the attempt that answers a notification, and whether that is yet to be made.
func (f *Fence) attemptFor(n *notification) (a *attempt, fresh bool, err error) {
	thread := int(n.thread)
	fd, r, err := f.readRequest(n)
	if err != nil {
		return nil, false, err
	}
	socket, err := borrow(thread, fd)
	if err != nil {
		return nil, false, err
	}
	var stat unix.Stat_t
	_ = unix.Fstat(socket, &stat) // the call itself will tell of what is no socket
	r.inode = stat.Ino
	f.mu.Lock()
	defer f.mu.Unlock()
	// Unless the thread still waits, what was read may be of another call, or of another process.
	err = ioctl(f.listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, &n.id)
	last := f.latest[thread]
	same := last != nil && last.request == r
	if doubt := f.woken[thread]; doubt != nil && err == nil {
		delete(f.woken, thread)
		if again := same && last.told && r.sends; again && n.id == last.toldTo+1 { // the kernel numbers calls in turn, so it was that one which was interrupted
			last.told = false
		} else if again {
			doubt()
		}
	}
	if err == nil && (!same || last.told) {
		err = f.untraced.admit(thread, r)
	}
	if err != nil || same && !last.told {
		_ = unix.Close(socket)
		return last, false, err
	}
	flags, _ := unix.FcntlInt(uintptr(socket), unix.F_GETFL, 0) // it is open
	a = &attempt{request: r, socket: socket, blocks: flags&unix.O_NONBLOCK == 0, began: time.Now(), done: make(chan struct{})}
	if same {
		a.earlier = new(last.answer)
	}
	f.latest[thread] = a
	return a, true, nil
}

// Clear gives up the calls of programs that have ended.
func (f *Fence) Clear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, a := range f.latest {
		if a.socket >= 0 {
			_ = unix.Shutdown(a.socket, unix.SHUT_RDWR) // this ends a wait for the peer, if there is one
		}
	}
	clear(f.latest)
	clear(f.woken)
	clear(f.own)
}
