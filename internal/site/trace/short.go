package trace

import (
	"encoding/binary"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// The kernel wakes a traced thread even for a signal that it ignores, such as SIGCHLD, or that the tracer will keep from it.
// A large write to a pipe then comes back short. Unless the tracer finishes it, a program that does not write the rest is ended.
// So is one whose read was meant to be whole. A call that gives EINTR is made again.

// atomicWrite is the most that a pipe takes whole or not at all.
const atomicWrite = 4096

// A remainder is what a short call has left.
type remainder struct {
	fd      int
	address uint64
	read    bool
	// doubtful marks a read that may be short for a cause of its own, such as its end, and so counts only if a signal comes with it. The others
	// count unless a handler runs: another thread may have taken the signal, and a disk with too little room gives no error either.
	doubtful bool
	// settled says that the thread has made another call since, so that no later signal excuses it.
	settled bool
}

// buffers returns the address and the size of each that a thread's call is given.
type buffers func(*thread) []uint64

func oneBuffer(th *thread) []uint64     { return th.args[1:3] }
func firstBuffer(th *thread) []uint64   { return th.args[:2] }
func listedBuffers(th *thread) []uint64 { return th.words(th.args[1], 2*th.args[2]) }

func messageBuffers(th *thread) []uint64 {
	if header := th.words(th.args[1], 4); len(header) == 4 { // of a struct msghdr
		return th.words(header[2], 2*header[3])
	}
	return nil
}

// words returns numbers of a pointer's size from a thread's memory, as far as they can be read.
func (th *thread) words(address, count uint64) (words []uint64) {
	const most = 2 * 1024 // the kernel refuses more buffers
	size := 8
	if th.narrow {
		size = 4
	}
	for part := range slices.Chunk(seccomp.Peek(th.id, address, make([]byte, size*int(min(count, most)))), size) {
		var word [8]byte
		copy(word[:], part)
		words = append(words, binary.LittleEndian.Uint64(word[:]))
	}
	return words
}

// after returns where a call's bytes go on after so many, or zero if it has no more.
func (list buffers) after(th *thread, count uint64) uint64 {
	address, _ := bufferAfter(list(th), count)
	return address
}

// bufferAfter returns what is left of the buffer in which they do.
func bufferAfter(left []uint64, count uint64) (address, size uint64) {
	for ; len(left) >= 2; left = left[2:] {
		if count < left[1] {
			return left[0] + count, left[1] - count
		}
		count -= left[1]
	}
	return 0, 0
}

// writing is for calls that write to the file in their first argument.
func writing(names string, list buffers, when ...seccomp.Test) call {
	return call{
		names: strings.Fields(names), when: when, awaits: writable,
		enter: func(t *tracer, th *thread) bool {
			if left := th.remainder; left != nil && (left.fd != th.int(0) || left.address != list.after(th, 0)) {
				t.droppedRemainder()
			}
			th.remainder = nil
			file := th.standard()
			th.feed.note(asPipe(file), time.Now())
			return file != os.DevNull && (th.feed.pipe == "" || list.after(th, atomicWrite) != 0) // or it is whole, and no disk's
		},
		leave: func(t *tracer, th *thread, result int64) {
			if t.used(th, result, 0); result <= 0 {
				return
			}
			if address := list.after(th, uint64(result)); address != 0 && th.blocks(th.int(0)) {
				th.remainder = &remainder{fd: th.int(0), address: address}
				t.wroteShort(th)
			}
		},
	}
}

// blocks reports whether a write to a thread's open file waits for room.
func (th *thread) blocks(fd int) bool {
	flags, _ := strconv.ParseUint(fieldOf(th.id, "fdinfo/"+strconv.Itoa(fd), "flags"), 8, 64)
	return flags&unix.O_NONBLOCK == 0
}

// A cause is why a read was short.
type cause int

const (
	ownCause    cause = iota // as it would have been untraced
	eitherCause              // so it counts only if a signal comes with it
	signalCause
)

// leftUnread follows a read that is meant to be whole.
func leftUnread(list buffers, why func(*thread) cause) func(*tracer, *thread, int64) {
	return func(_ *tracer, th *thread, result int64) {
		if result <= 0 || list.after(th, uint64(result)) == 0 || th.remainder != nil {
			return
		}
		if c := why(th); c != ownCause {
			th.remainder = &remainder{read: true, doubtful: c == eitherCause}
		}
	}
}

func bySignal(*thread) cause { return signalCause }
func always(*thread) bool    { return true }

// streamGoesOn reports whether the socket of a call, whose flags are in the given argument, had no cause of its own to give less than all.
func streamGoesOn(flags int) func(*thread) bool {
	return func(th *thread) bool { return socketsCause(flags)(th) == signalCause }
}

func socketsCause(flags int) func(*thread) cause {
	return func(th *thread) cause {
		if th.int(flags)&(unix.MSG_DONTWAIT|unix.MSG_PEEK|unix.MSG_OOB|unix.MSG_ERRQUEUE) != 0 || !th.blocks(th.int(0)) {
			return ownCause
		}
		socket, err := th.borrow(th.int(0))
		if err != nil {
			return eitherCause
		}
		defer unix.Close(socket)
		kind, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TYPE)
		limit, err := unix.GetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO)
		ended, _ := unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}, 0)
		unread, _ := unix.IoctlGetInt(socket, unix.SIOCINQ) // the rest may have come since, and then the end
		if kind != unix.SOCK_STREAM || ended > 0 && unread == 0 {
			return ownCause
		} else if err != nil || limit.Nano() != 0 {
			return eitherCause
		}
		return signalCause
	}
}

// isEndless reports whether a file gives whatever is asked of it.
func isEndless(path string) bool {
	return path == "/dev/urandom" || path == "/dev/random" || path == "/dev/zero" || path == "/dev/full"
}

// interrupted follows a signal, which the thread is to get if it is admitted.
func (t *tracer) interrupted(th *thread, signal syscall.Signal, admitted bool) {
	if th.finishing != nil && admitted && th.catches(signal) {
		th.endFinishing()
	}
	if signal == unix.SIGSTOP || signal == unix.SIGTSTP { // these do the same to any program
		th.wait.again = th.wait.again && !th.catches(signal)
		if th.remainder != nil && th.remainder.read {
			th.remainder = nil
		}
		return
	}
	if handled := func() bool { return admitted && th.catches(signal) }; repeatCall(th) && !handled() {
		th.mute()
	} else if signal != unix.SIGCONT && cannotRepeat(th) && !handled() {
		t.tell(Untraceable, "a wait that a signal has cut short though the program ignores it")
		t.abandon()
	}
	if th.wait.again = th.wait.again && (!admitted || !th.catches(signal)); th.remainder == nil || th.remainder.settled {
		return
	}
	if admitted && th.catches(signal) {
		th.remainder = nil
	} else if th.remainder.read {
		t.droppedRemainder()
	}
}

func (th *thread) catches(signal syscall.Signal) bool { return th.signalsIn("SigCgt")&bit(signal) != 0 }

func (th *thread) signalsIn(field string) set {
	signals, _ := strconv.ParseUint(fieldOf(th.id, "status", field), 16, 64)
	return set(signals)
}

func (t *tracer) droppedRemainder() {
	t.tell(Untraceable, "a read or write that came back short")
	t.abandon()
}
