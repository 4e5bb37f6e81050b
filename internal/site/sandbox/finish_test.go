package sandbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A signal comes every millisecond. Each program prints True if its calls did as they would untraced.
func TestTheTracerFinishesTheCallsThatItCutsShort(t *testing.T) {
	const storm = `
import hashlib, multiprocessing, os, signal, socket, subprocess, threading, time
data = os.urandom(1 << 22); want = hashlib.md5(data).hexdigest().encode()
def piped(write):
    p = subprocess.Popen("sleep 0.2; md5sum", shell=True, stdin=-1, stdout=-1); write(p.stdin); p.stdin.close(); return p.stdout.read(32) == want
def rest(f, left=memoryview(data), short=0):
    while left := left[os.write(f.fileno(), left):]: short += 1
    assert short
def sent(send):
    ours, theirs = socket.socketpair(); p = subprocess.Popen("sleep 0.2; md5sum", shell=True, stdin=theirs, stdout=-1)
    count = send(ours); ours.close(); return count == len(data) and p.stdout.read(32) == want
def received(receive):
    ours, theirs = socket.socketpair(); subprocess.Popen("for c in a b c d e; do printf $c; sleep 0.05; done", shell=True, stdout=theirs); theirs.close()
    return receive(ours) == b"abcd" and receive(ours) == b"e"
parts = [data[:9], b"", data[9:-70000], data[-70000:-1], data[-1:]]
def steal():
    while True: signal.pthread_sigmask(signal.SIG_BLOCK, [10]); signal.pthread_sigmask(signal.SIG_UNBLOCK, [10])
signal.signal(signal.SIGALRM, signal.SIG_IGN); signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
`
	traced(t, func(t *testing.T, c *Sandbox) {
		for _, program := range []string{
			`print(piped(lambda f: os.write(f.fileno(), data)))`,
			`print(piped(lambda f: [f.write(data[at:at + 9000]) for at in range(0, len(data), 9000)]))`,
			`threading.Thread(target=steal, daemon=True).start(); print(piped(lambda f: os.write(f.fileno(), data)))`,
			`signal.signal(signal.SIGALRM, lambda *_: 0); print(piped(rest)); signal.setitimer(0, 0)`,
			`os.mkfifo("named"); p = subprocess.Popen("exec <named; sleep 0.2; md5sum", shell=True, stdout=-1); f = os.open("named", os.O_WRONLY); os.write(f, data); os.close(f); print(p.stdout.read(32) == want)`,
			`print(piped(lambda f: os.writev(f.fileno(), parts)) and sent(lambda s: s.send(data)) and sent(lambda s: s.sendmsg(parts)))`,
			`threading.Thread(target=steal, daemon=True).start(); print(received(lambda s: s.recv(4, socket.MSG_WAITALL)) and received(lambda s: s.recvmsg(4, 0, socket.MSG_WAITALL)[0]))`,
			`import tty; m, s = os.openpty(); tty.setraw(s); p = subprocess.Popen("sleep 0.2; head -c 99999 | wc -c", shell=True, stdin=m, stdout=-1); print(os.write(s, data[:99999]) == 99999)`,
			`for _ in range(50): a, b = socket.socketpair(); subprocess.Popen(["echo"], stdout=b); b.close(); assert a.recv(99, socket.MSG_WAITALL) == b"\n"` + "\nprint(True)",
			`print(multiprocessing.Pool(2, maxtasksperchild=1).map(bytes, [data] * 6, 1) == [data] * 6)`,
			`p = subprocess.Popen(["sleep", "0.2"], stdin=-1); print(os.write(p.stdin.fileno(), data) == 1 << 16)`,
			`print(bytes(32) not in os.urandom(1 << 26) and len(os.getrandom(1 << 24)) == 1 << 24)`,
			`threading.Thread(target=steal, daemon=True).start(); b = open("/dev/urandom", "rb", 0).read(1 << 24); print(len(b) == 1 << 24 and bytes(32) not in b)`,
		} {
			seen := c.Watch()
			if out := saidByPython(t, c, storm+program); out != "True" || len(seen()) > 0 {
				t.Errorf("%s printed %s, and the sandbox saw %v", program, out, seen())
			}
		}
	})
}

// Were a wait to start anew at each signal, it would never end.
func TestATimedWaitOutlastsIgnoredSignalsAndEndsAtAHandledOne(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	out := saidByPython(t, c, `
import ctypes, errno, select, signal, threading, time
libc, poll, room = ctypes.CDLL(None, use_errno=True), select.epoll(), ctypes.create_string_buffer(128)
def epoll(ms): return libc.epoll_wait(poll.fileno(), room, 1, ms)
def signals(ms): return libc.sigtimedwait(room, None, (ctypes.c_long * 2)(ms // 1000, ms % 1000 * 10**6))
def steal():
    while busy: signal.pthread_sigmask(signal.SIG_BLOCK, [10]); signal.pthread_sigmask(signal.SIG_UNBLOCK, [10])
signal.signal(signal.SIGALRM, signal.SIG_IGN); signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
busy, thief = True, threading.Thread(target=steal, daemon=True); thief.start()
assert epoll(500) == 0
busy = False; thief.join()
for handler, ms in (signal.SIG_IGN, 300), (lambda *_: None, 600_000):
    signal.signal(signal.SIGALRM, handler); signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
    for wait in epoll, signals:
        began = time.monotonic()
        print(wait(ms) and errno.errorcode[ctypes.get_errno()], time.monotonic() - began >= ms / 1000, end=",")
signal.setitimer(signal.ITIMER_REAL, 0)`)
	if out != "0 True,EAGAIN True,EINTR False,EINTR False," {
		t.Error(out)
	}
}

// Signals never stop coming, so a timeout that each started anew would never end.
func TestAReceiversTimeoutOutlastsIgnoredSignalsAndEndsAtAHandledOne(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	out := saidByPython(t, c, `
import ctypes, errno, os, signal, socket, struct, threading, time
libc, room = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(128)
(ours, theirs), server = socket.socketpair(), socket.socket(socket.AF_UNIX); server.bind("s"); server.listen()
fd, part = ours.fileno(), (ctypes.c_long * 2)(ctypes.addressof(room), 9)
message = (ctypes.c_long * 7)(0, 0, ctypes.addressof(part), 1)
calls = [lambda: libc.recv(fd, room, 9, 0), lambda: libc.recv(fd, room, 9, socket.MSG_WAITALL), lambda: libc.read(fd, room, 9),
    lambda: libc.readv(fd, part, 1), lambda: libc.recvmsg(fd, message, 0), lambda: libc.accept(server.fileno(), None, None)]
def limit(ms):
    for s in ours, server: s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", ms // 1000, ms % 1000 * 1000))
def ends(call):
    began = time.monotonic()
    return call(), errno.errorcode[ctypes.get_errno()], time.monotonic() - began > (ms - 10) / 1000
threading.Thread(target=lambda: (signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM]), time.sleep(60), os._exit(0)), daemon=True).start()
for handler, ms in (signal.SIG_IGN, 150), (lambda *_: None, 600_000):
    limit(ms); signal.signal(signal.SIGALRM, handler); signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    print({ends(call) for call in calls}, end=",")
signal.signal(signal.SIGALRM, signal.SIG_IGN)
for call in calls[:-1]:
    threading.Timer(0.05, theirs.send, [b"123456789"]).start(); room.raw = bytes(128)
    print(call(), room.value.decode(), end=",")
signal.setitimer(signal.ITIMER_REAL, 0)`)
	if out != "{(-1, 'EAGAIN', True)},{(-1, 'EINTR', False)},"+strings.Repeat("9 123456789,", 5) {
		t.Error(out)
	}
}

func TestATimedWaitForTheKernelsOwnIOOutlastsIgnoredSignals(t *testing.T) {
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	out := saidByPython(t, c, fmt.Sprintf(`
import ctypes, signal
libc, context, long = ctypes.CDLL(None), ctypes.c_long(), ctypes.c_long
signal.signal(signal.SIGALRM, signal.SIG_IGN); signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
print(libc.syscall(%d, 1, ctypes.byref(context)) and "none" or libc.syscall(%d, context, long(1), long(1), ctypes.create_string_buffer(32), (long * 2)(0, 2 * 10**8)))`,
		unix.SYS_IO_SETUP, unix.SYS_IO_GETEVENTS))
	if out != "0" && out != "none" {
		t.Error(out)
	}
}

// The tracer and the program are stopped for longer than the timeout, and the sender, which was stopped too, goes on just afterwards.
func TestAReceiversTimeoutDoesNotPassWhileItsJobIsSuspended(t *testing.T) {
	need(t, "python3")
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	out, _ := disturbed(t, c, Command{Env: []string{"PATH=/usr/bin"}, Args: []string{"python3", "-c", `
import os, socket, struct, threading, time
ours, theirs = socket.socketpair(); ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 5, 0))
def send():
    time.sleep(0.1); os.write(2, b"cue")
    while not os.path.exists("go"): time.sleep(0.01)
    time.sleep(0.1); theirs.send(b"x")
threading.Thread(target=send).start()
os.write(1, ours.recv(1))`}}, func(pids []int) {
		for _, signal := range []unix.Signal{unix.SIGSTOP, unix.SIGCONT} {
			for _, pid := range append([]int{c.supervisor.Pid}, pids...) {
				_ = unix.Kill(pid, signal)
				time.Sleep(20 * time.Millisecond)
			}
			if signal == unix.SIGSTOP {
				time.Sleep(5 * time.Second)
			}
		}
	})
	if out != "x" {
		t.Errorf("it received %q", out)
	}
}

func TestADebuggerDoesNotWaitForAReceiversTimeout(t *testing.T) {
	need(t, "gdb")
	c := acquire(t, newHost(t, Config{}), "ada")
	needTracing(t, c)
	began := time.Now()
	out := saidByPython(t, c, `
import ctypes, os, signal, socket, struct, threading, time
ours, theirs = socket.socketpair(); ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 100, 0))
receiver = threading.Thread(target=ours.recv, args=(1,)); receiver.start()
time.sleep(0.1); signal.pthread_kill(receiver.ident, signal.SIGCHLD); time.sleep(0.1)
ctypes.CDLL(None).prctl(0x59616d61, ctypes.c_ulong(-1)) # Yama's PR_SET_PTRACER
signal.signal(signal.SIGABRT, lambda *_: os.system(f"gdb -nx -batch -readnever -p {os.getpid()} -ex bt -ex kill"))
os.kill(os.getpid(), signal.SIGABRT)`)
	if !strings.Contains(out, "\n#0 ") || time.Since(began) >= 100*time.Second {
		t.Error(out)
	}
}
