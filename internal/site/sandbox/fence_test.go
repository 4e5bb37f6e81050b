package sandbox

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/internal/site/fence"
	"example.org/tess/internal/site/trace"
)

// eachWidth builds testdata/subject for 64 and 32 bits, and runs the test with a function that puts it in a sandbox, as ./subject.
func eachWidth(t *testing.T, test func(t *testing.T, put func(*Sandbox))) {
	for _, arch := range []string{runtime.GOARCH, map[string]string{"amd64": "386", "arm64": "arm"}[runtime.GOARCH]} {
		t.Run(arch, func(t *testing.T) {
			t.Parallel()
			program := t.TempDir() + "/subject"
			build := exec.CommandContext(t.Context(), "go", "build", "-o", program, "./testdata/subject")
			build.Env = append(os.Environ(), "GOARCH="+arch, "CGO_ENABLED=0")
			if out, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			if err := exec.CommandContext(t.Context(), program, "nothing").Run(); err != nil {
				t.Skipf("this machine cannot run such a program: %v", err)
			}
			test(t, func(c *Sandbox) {
				must(t, exec.CommandContext(t.Context(), "install", "-m", "755", program, c.Work()).Run())
			})
		})
	}
}

// mock listens on loopback, sends each caller a byte, and counts them.
func mock(t *testing.T, host string) (netip.AddrPort, *atomic.Int32) {
	l, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		t.Skipf("this machine has no %s: %v", host, err)
	}
	t.Cleanup(func() { _ = l.Close() })
	calls := new(atomic.Int32)
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			calls.Add(1)
			_, _ = c.Write([]byte{1})
			_ = c.Close()
		}
	}()
	return netip.MustParseAddrPort(l.Addr().String()), calls
}

func fenced(t *testing.T, barred ...netip.AddrPort) *Sandbox {
	h := newHost(t, Config{Barred: fence.Barred(barred)})
	if err := h.Fencing(); err != nil {
		t.Skip(err)
	}
	return acquire(t, h, "ada")
}

func TestAProgramReachesEverythingButWhatIsBarred(t *testing.T) {
	eachWidth(t, func(t *testing.T, put func(*Sandbox)) {
		barred, calls := mock(t, "127.0.0.1")
		open, _ := mock(t, "127.0.0.1")
		c := fenced(t, barred)
		put(c)
		for way, times := range map[string]int{"dial tcp": 1, "threads": 50, "blocking": 1} {
			if got := shell(t, c, fmt.Sprint("./subject ", way, " ", barred)); strings.Count(got, "permission denied") != times {
				t.Errorf("%s to what is barred: %s", way, got)
			}
			if got := shell(t, c, fmt.Sprint("./subject ", way, " ", open)); strings.Count(got, "<nil>") != times {
				t.Errorf("%s to what is not: %s", way, got)
			}
		}
		if got := shell(t, c, fmt.Sprint("./subject blocking 0.0.0.0:", barred.Port())); got != "permission denied" {
			t.Errorf("to no address, which is the machine's own: %s", got)
		}
		if got := shell(t, c, fmt.Sprint("./subject fastopen ", barred)); strings.Count(got, "not supported") != 2 {
			t.Errorf("TCP Fast Open: %s", got)
		}
		if got := shell(t, c, "./subject ring"); got != "<nil>\npermission denied" && strings.Count(got, "not implemented") != 2 {
			t.Errorf("io_uring, for nothing and for a connection: %s", got)
		}
		if calls.Load() != 0 {
			t.Errorf("what is barred had %d calls", calls.Load())
		}
	})
}

func TestTheFenceHoldsForIPv6(t *testing.T) {
	eachWidth(t, func(t *testing.T, put func(*Sandbox)) {
		barred, _ := mock(t, "::1")
		open, _ := mock(t, "::1")
		barred4, _ := mock(t, "127.0.0.1")
		c := fenced(t, barred, barred4)
		put(c)
		got := shell(t, c, fmt.Sprintf("./subject dial tcp '%s'; ./subject mapped %s; ./subject dial tcp '%s'", barred, barred4, open))
		if !strings.HasSuffix(got, "permission denied\npermission denied\n<nil>") {
			t.Error(got)
		}
	})
}

func TestLocalSocketsAndDatagramsPassTheFence(t *testing.T) {
	eachWidth(t, func(t *testing.T, put func(*Sandbox)) {
		barred, _ := mock(t, "127.0.0.1")
		c := fenced(t, barred)
		put(c)
		abstract := fmt.Sprint("@tess-test-", barred.Port())
		for _, name := range []string{"here", "/tmp/there", abstract, "/proc/self/fd/7/within", "/dev/fd/7/a", "/proc/$$/fd/7/b", "/proc/thread-self/fd/7/c", "/proc/self/cwd/d"} {
			if got := shell(t, c, "mkdir -p sub; cd sub; exec ../subject local "+name+" 7</tmp"); got != "true <nil>" {
				t.Errorf("%s: %s", name, got)
			}
		}
		if got := shell(t, c, "./subject dial unix /tmp/none"); !strings.HasSuffix(got, "no such file or directory") {
			t.Error(got)
		}

		udp, err := net.ListenPacket("udp", "127.0.0.1:0")
		must(t, err)
		defer udp.Close()
		if got := shell(t, c, fmt.Sprint("./subject datagrams ", udp.LocalAddr())); got != "<nil> <nil>" {
			t.Fatal(got)
		}
		must(t, udp.SetDeadline(time.Now().Add(time.Minute)))
		for _, want := range []string{"one", "two"} {
			buf := make([]byte, 10)
			if n, _, err := udp.ReadFrom(buf); string(buf[:n]) != want {
				t.Errorf("got %q for %q: %v", buf[:n], want, err)
			}
		}
	})
}

// A listener whose queue is full keeps a connect waiting. The caller is stopped, the connection is made, and the kernel then repeats the call.
func TestAConnectThatASignalInterruptsIsMadeOnce(t *testing.T) {
	barred, _ := mock(t, "127.0.0.1")
	got := saidByPython(t, fenced(t, barred), `
import os, signal, socket, time
l, first, second = (socket.socket(socket.AF_UNIX) for _ in range(3))
l.bind("s"); l.listen(0); first.connect("s")
child = os.fork()
if not child:
    print(second.connect_ex("s")); os._exit(0)
while open(f"/proc/{child}/stat").read().split()[2] != "S": pass
time.sleep(0.1)
os.kill(child, signal.SIGSTOP); os.waitpid(child, os.WUNTRACED)
l.accept(); l.settimeout(1)
try: kept = l.accept()
except TimeoutError: pass # the fence had yet to take the call
os.kill(child, signal.SIGCONT); os.wait()`)
	if got != "0" {
		t.Error(got)
	}
}

// The kernel drops an answer that comes just after a signal, tells the fence that it was given, and repeats the call.
func TestConnectsSucceedUnderAStormOfSignals(t *testing.T) {
	barred, _ := mock(t, "127.0.0.1")
	got := saidByPython(t, fenced(t, barred), `
import signal, socket
l = socket.socket(socket.AF_UNIX); l.bind("s"); l.listen()
signal.signal(signal.SIGALRM, lambda *_: 0); signal.siginterrupt(signal.SIGALRM, False)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
errors = set()
for _ in range(2000):
    errors.add(socket.socket(socket.AF_UNIX).connect_ex("s")); l.accept()
signal.setitimer(signal.ITIMER_REAL, 0)
print(errors)`)
	if got != "{0}" {
		t.Error(got)
	}
}

// A handler that does not restart calls ends only a connect that its peer keeps waiting.
func TestAHandledSignalEndsOnlyAConnectThatWaits(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("calls are made again only on amd64")
	}
	barred, _ := mock(t, "127.0.0.1")
	c := fenced(t, barred)
	needTracing(t, c)
	got := saidByPython(t, c, `
import ctypes, errno, signal, socket
libc = ctypes.CDLL(None, use_errno=True)
def connect(kind):
    s = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | kind)
    return libc.connect(s.fileno(), b"\1\0s", 3) and errno.errorcode[ctypes.get_errno()]
l = socket.socket(socket.AF_UNIX); l.bind("s"); l.listen(0); l.setblocking(False)
signal.signal(signal.SIGALRM, lambda *_: 0); signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
errors = set()
for _ in range(1000):
    errors.add(connect(socket.SOCK_NONBLOCK) or l.accept() and 0)
print(errors, connect(socket.SOCK_NONBLOCK), connect(0))
signal.setitimer(signal.ITIMER_REAL, 0)`)
	if got != "{0} 0 EINTR" {
		t.Error(got)
	}
}

// systemd's programs reach a long path in the first way. The second names the supervisor's folder, which is closed to programs.
func TestAProgramConnectsThroughItsOwnOpenFilesOnly(t *testing.T) {
	barred, _ := mock(t, "127.0.0.1")
	got := saidByPython(t, fenced(t, barred), `
import os, socket
l = socket.socket(socket.AF_UNIX); l.bind("s"); l.listen()
for path in f"/proc/self/fd/{os.open('s', os.O_PATH)}", "/proc/1/root/job/work/s":
    print(socket.socket(socket.AF_UNIX).connect_ex(path) == 0)`)
	if got != "True\nFalse" {
		t.Error(got)
	}
}

func TestAProgramThatIsNotIsolatedIsFencedToo(t *testing.T) {
	barred, calls := mock(t, "127.0.0.1")
	open, _ := mock(t, "127.0.0.1")
	fenced(t, barred) // or the machine has no fences
	c := acquire(t, newHost(t, Config{NoNamespaces: true, Barred: fence.Barred{barred}}), "ada")
	got := saidByPython(t, c, fmt.Sprintf(`
import socket
server, caller = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX); server.bind("s"); server.listen(); caller.connect("s")
print([socket.socket().connect_ex(("127.0.0.1", port)) for port in (%d, %d)])
import ctypes; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0); socket.socket().connect(("127.0.0.1", %[2]d)) # though it is undumpable`, barred.Port(), open.Port()))
	if got != "[13, 0]" || calls.Load() > 0 {
		t.Errorf("it got %s, and %d calls came through", got, calls.Load())
	}
}

// Most signals come too early or too late to have the kernel drop an answer, so this can pass by luck, but not fail by it.
func TestNoSendOfAnI386ProgramIsMadeTwiceUnseen(t *testing.T) {
	barred, _ := mock(t, "127.0.0.1")
	c := fenced(t, barred)
	needTracing(t, c)
	buildFor386(t, c, "sender")
	out, seen := watched(t, c, "./sender")
	if t.Log(out, seen); out != "0" && !seen.Has(trace.FileFailed) {
		t.Errorf("%s were", out)
	}
}
