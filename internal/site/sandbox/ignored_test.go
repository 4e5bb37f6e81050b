package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// Under a hail of signals, a timeout that started anew at each would never pass.
func TestASendersTimeoutOutlastsIgnoredSignalsAndEndsAtAHandledOne(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	out := saidByPython(t, c, `
import ctypes, errno, os, signal, socket, struct, threading, time
libc, room = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(b"x" * (4 << 20))
ours, theirs = socket.socketpair()
fd, part = ours.fileno(), (ctypes.c_long * 2)(ctypes.addressof(room), 9)
message = (ctypes.c_long * 8)(0, 0, ctypes.addressof(part), 1)
sends = [lambda: libc.send(fd, room, 9, 0), lambda: libc.send(fd, room, 9000, 0), lambda: libc.write(fd, room, 9), lambda: libc.writev(fd, part, 1),
    lambda: libc.sendmsg(fd, message, 0), lambda: libc.sendmmsg(fd, message, 1, 0)]
def limit(ms):
    for option in socket.SO_SNDTIMEO, socket.SO_RCVTIMEO: ours.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", ms // 1000, ms % 1000 * 1000))
def ends(call):
    began = time.monotonic()
    return call(), errno.errorcode[ctypes.get_errno()], time.monotonic() - began > (ms - 10) / 1000
def until_blocked(call, count=0):
    try:
        while True: count += call()
    except BlockingIOError: return count
fill, drain = lambda: until_blocked(lambda: ours.send(b"y", socket.MSG_DONTWAIT)), lambda: until_blocked(lambda: len(theirs.recv(1 << 16, socket.MSG_DONTWAIT)))
threading.Thread(target=lambda: (signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM]), time.sleep(60), os._exit(0)), daemon=True).start()
fill()
for handler, ms in (signal.SIG_IGN, 150), (lambda *_: None, 600_000):
    limit(ms); signal.signal(signal.SIGALRM, handler); signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    print({ends(call) for call in sends + [lambda: libc.recvmmsg(fd, message, 1, 0, None)]}, end=",")
signal.signal(signal.SIGALRM, signal.SIG_IGN)
for call in sends:
    fill(); later = threading.Timer(0.05, drain); later.start()
    print(call(), end=","); later.join()
drain(); limit(150)
print(0 < libc.send(fd, room, 4 << 20, 0) == drain(), end=",")
limit(600_000); got = []
later = threading.Timer(0.1, lambda: got.append(theirs.recv(4 << 20, socket.MSG_WAITALL))); later.start()
sent = libc.write(fd, room, 4 << 20); later.join()
print(sent == len(got[0]) == 4 << 20)
signal.setitimer(signal.ITIMER_REAL, 0)`)
	if out != "{(-1, 'EAGAIN', True)},{(-1, 'EINTR', False)},9,9000,9,9,9,1,True,True" {
		t.Error(out)
	}
}

func TestATimedWaitForARingOutlastsIgnoredSignals(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	out := saidByPython(t, c, fmt.Sprintf(`
import ctypes, errno, signal, time
libc, long = ctypes.CDLL(None, use_errno=True), ctypes.c_long
ring, limit = libc.syscall(%d, 1, ctypes.create_string_buffer(120)), (long * 2)(0, 2 * 10**8)
given = (long * 3)(0, 0, ctypes.addressof(limit))
for handler in [signal.SIG_IGN, lambda *_: None] if ring >= 0 else []:
    signal.signal(signal.SIGALRM, handler); signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01); began = time.monotonic()
    libc.syscall(%d, ring, 0, 1, 9, given, long(24))
    print(errno.errorcode[ctypes.get_errno()], time.monotonic() - began > 0.19 or limit[0] > 0, end=","); limit[0] = 600
signal.setitimer(signal.ITIMER_REAL, 0)`, unix.SYS_IO_URING_SETUP, unix.SYS_IO_URING_ENTER))
	if out == "" {
		t.Skip("this machine has no io_uring")
	} else if out != "ETIME True,EINTR True," {
		t.Error(out)
	}
}

// buildFor386 puts a program from testdata in a sandbox.
func buildFor386(t *testing.T, c *Sandbox, name string) {
	if runtime.GOARCH != "amd64" {
		t.Skip("this machine cannot run a program for i386")
	}
	build := exec.CommandContext(t.Context(), "go", "build", "-o", c.Work()+"/"+name, "./testdata/"+name)
	build.Env = append(os.Environ(), "GOARCH=386", "CGO_ENABLED=0")
	must(t, build.Run())
	if err := exec.CommandContext(t.Context(), c.Work()+"/"+name).Run(); err != nil {
		t.Skipf("this machine cannot run a program for i386: %v", err)
	}
}

func TestA32BitProgramsWaitsOutlastIgnoredSignals(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	buildFor386(t, c, "waiter")
	if out, _ := watched(t, c, "./waiter"); out != "<nil>, resource temporarily unavailable, 0, interrupted system call" {
		t.Error(out)
	}
}

func TestAnUntracedI386ProgramIsRefusedOnlyASendThatMayBeARepeat(t *testing.T) {
	barred, _ := mock(t, "127.0.0.1")
	c := fenced(t, barred)
	buildFor386(t, c, "sender")
	for args, refused := range map[string]bool{"a b c": false, "a b a": true} {
		cmd, watch := script("./sender "+args, new(bytes.Buffer)), c.Watch()
		cmd.Untraced = true
		_, err := c.Run(t.Context(), cmd)
		must(t, err)
		if seen := watch(); strings.Contains(seen[trace.FileFailed], "32-bit") != refused {
			t.Errorf("the sends %s give %v", args, seen)
		}
	}
}

// Bug 5014. The reader starts late, so signals come while each call waits with a part of the file sent.
func TestAFileIsSentWholeThroughIgnoredSignals(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	out := saidByPython(t, c, `
import fcntl, os, signal, socket, threading
size = 1 << 20
with open("file", "wb") as f: f.write(bytes(size))
ours, theirs = socket.socketpair(); ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 14)
r, w = os.pipe(); fcntl.fcntl(w, fcntl.F_SETPIPE_SZ, size); os.write(w, bytes(size))
def drain():
    for _ in range(size >> 12): theirs.recv(1 << 12, socket.MSG_WAITALL)
signal.signal(signal.SIGALRM, signal.SIG_IGN); signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
for send in lambda: os.sendfile(ours.fileno(), os.open("file", os.O_RDONLY), 0, size), lambda: os.splice(r, ours.fileno(), size):
    later = threading.Timer(0.2, drain); later.daemon = True; later.start()
    if (sent := send()) == size: later.join()
    print(sent, end=",")
print(signal.pthread_sigmask(signal.SIG_BLOCK, []))`)
	if out != "1048576,1048576,set()" {
		t.Error(out)
	}
}
