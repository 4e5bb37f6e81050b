package sandbox

import (
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// SignalSkew is how far apart two processes may get a signal that a batch system sends to them all.
// A supervisor outlives its last untraced program by as much.
const SignalSkew = 250 * time.Millisecond

// raiseAlarms has the supervisor tell of its own signals. The pilot sends it none, so one that gets there has probably reached its programs too.
func raiseAlarms() {
	caught := make(chan os.Signal, 2*len(trace.Outside()))
	for _, s := range trace.Outside() {
		signal.Notify(caught, s)
	}
	go func() {
		for s := range caught {
			raise(trace.Signalled, unix.SignalName(s.(syscall.Signal)))
		}
	}()
}

// ignoreChildren takes away Go's handler of SIGCHLD, which would run at each stop of a traced thread. Package signal would leave it,
// or else ignore the signal in the way that has the kernel reap the children.
func ignoreChildren() {
	var byDefault [4]uint64
	_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGCHLD), uintptr(unsafe.Pointer(&byDefault)), 0, 8, 0, 0) // cannot fail
}

// inMask reports whether a field of a process's status has the signal.
func inMask(status, field string, signal syscall.Signal) bool {
	_, rest, _ := strings.Cut(status, "\n"+field+":\t")
	digits, _, _ := strings.Cut(rest, "\n")
	mask, _ := strconv.ParseUint(digits, 16, 64)
	return mask>>(signal-1)&1 == 1
}
