package sandbox

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/fence"
)

// Every address here is that of the test's own listener, on loopback.

func confined(t *testing.T, c fence.Confinement) *Sandbox {
	if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
		t.Skip("needs Python")
	}
	h := newHost(t, Config{Confined: c})
	if err := h.Fencing(); err != nil {
		t.Skip(err)
	}
	return acquire(t, h, "ada")
}

// try runs some Python, and returns what it has printed, or the name of its error.
func try(t *testing.T, c *Sandbox, code string) string {
	return shell(t, c, "python3 - <<'END'\nfrom socket import *\ntry:\n  "+code+"\nexcept OSError as e:\n  print(type(e).__name__)\nEND")
}

func TestAConfinedProgramReachesOnlyMarkedListenersInABarredRange(t *testing.T) {
	loopback := []fence.Range{{Prefix: netip.MustParsePrefix("127.0.0.0/8")}, {Prefix: netip.MustParsePrefix("::1/128")}}
	for name, confinement := range map[string]fence.Confinement{"ranges": {Ranges: loopback}, "grid only": {GridOnly: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := confined(t, confinement)
			service, calls := mock(t, "127.0.0.1")
			datagrams, err := net.ListenPacket("udp4", "127.0.0.1:0")
			must(t, err)
			defer datagrams.Close()
			port, udp := service.Port(), datagrams.LocalAddr().(*net.UDPAddr).Port
			const refused = "PermissionError"
			for code, want := range map[string]string{
				fmt.Sprintf("socket().connect(('127.0.0.1', %d))", port):                                                              refused,
				fmt.Sprintf("socket().connect(('0.0.0.0', %d))", port):                                                                refused,
				fmt.Sprintf("socket().connect(('localhost', %d))", port):                                                              refused,
				fmt.Sprintf("socket(AF_INET6).connect(('::ffff:127.0.0.1', %d))", port):                                               refused,
				fmt.Sprintf("socket(AF_INET6).connect(('::ffff:0.0.0.0', %d))", port):                                                 refused,
				fmt.Sprintf("socket(type=SOCK_DGRAM).sendto(b'x', ('127.0.0.1', %d))", udp):                                           refused,
				"socket(AF_INET6, SOCK_DGRAM)":                                                                                        refused,
				"socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP)":                                                                          refused,
				"socket(AF_INET, SOCK_SEQPACKET)":                                                                                     refused,
				"socket(AF_INET6).setsockopt(41, 57, b'')":                                                                            refused,
				"s = create_server(('127.0.0.1', 0)); create_connection(s.getsockname()).send(b'own'); print(s.accept()[0].recv(9))":  "b'own'",
				"s = socket(AF_UNIX); s.bind('x'); s.listen(); c = socket(AF_UNIX); c.connect('x'); print(s.accept()[0].send(b'ab'))": "2",
			} {
				if got := try(t, c, code); got != want {
					t.Errorf("%s: %s", code, got)
				}
			}
			if calls.Load() != 0 {
				t.Errorf("the machine's service had %d calls", calls.Load())
			}
		})
	}
}

func TestAConfinedProgramOverIPv6(t *testing.T) {
	service, calls := mock(t, "::1")
	c := confined(t, fence.Confinement{Ranges: []fence.Range{{Prefix: netip.MustParsePrefix("::/0")}}})
	open, _ := mock(t, "127.0.0.1")
	for code, want := range map[string]string{
		fmt.Sprintf("socket(AF_INET6).connect(('::1', %d))", service.Port()):                                        "PermissionError",
		fmt.Sprintf("socket(AF_INET6).connect(('::', %d))", service.Port()):                                         "PermissionError",
		fmt.Sprintf("print(len(create_connection(('127.0.0.1', %d)).recv(1)))", open.Port()):                        "1",
		"s = create_server(('::1', 0), family=AF_INET6); print(create_connection(s.getsockname()[:2]).send(b'ab'))": "2",
	} {
		if got := try(t, c, code); got != want || calls.Load() != 0 {
			t.Errorf("%s: %s", code, got)
		}
	}
}

func TestAGridOnlyProgramListensOnlyOnLoopback(t *testing.T) {
	c := confined(t, fence.Confinement{GridOnly: true})
	if got := try(t, c, "s = create_server(('127.0.0.1', 0)); print(s.getsockopt(SOL_SOCKET, SO_BINDTODEVICE, 16)); s.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, b'')"); got != "b'lo\\x00'\nPermissionError" {
		t.Errorf("its listener's device, and undoing that: %s", got)
	}
}

func TestAConfinedProgramOfEitherWidthSendsNoDatagram(t *testing.T) {
	eachWidth(t, func(t *testing.T, put func(*Sandbox)) {
		service, calls := mock(t, "127.0.0.1")
		c := confined(t, fence.Confinement{GridOnly: true})
		put(c)
		for _, way := range []string{"datagrams", "dial tcp", "ring"} {
			if got := shell(t, c, fmt.Sprint("./subject ", way, " ", service)); got == "" || strings.Contains(got, "<nil>") || calls.Load() != 0 {
				t.Errorf("%s: %s", way, got)
			}
		}
	})
}

func TestPinnedProgramsKeepToProcessorsOfTheirOwn(t *testing.T) {
	var own unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &own))
	var cores []int
	for core := 0; len(cores) < min(3, own.Count()); core++ {
		if own.IsSet(core) {
			cores = append(cores, core)
		}
	}
	if len(cores) < 3 {
		t.Skip("needs three processors")
	}
	h := newHost(t, Config{Cores: cores})
	must(t, h.Pinning())
	c := acquire(t, h, "ada")
	uses := func(n int) string {
		var out bytes.Buffer
		cmd := script(fmt.Sprintf("taskset -c %d-%d sh -c 'nproc; taskset -cp $$ | cut -d: -f2' | xargs", cores[0], cores[2]), &out)
		cmd.Cores = n
		_, err := c.Run(t.Context(), cmd)
		must(t, err)
		return strings.TrimSpace(out.String())
	}
	if got := uses(2); !strings.HasPrefix(got, "2 ") {
		t.Errorf("a program of two cores has %s", got)
	}
	_, giveBack := h.cores.take(2)
	defer giveBack()
	if got := uses(1); got != fmt.Sprint("1 ", cores[2]) {
		t.Errorf("beside one that has the first two, the next has %s", got)
	}
}

func TestASignalDoesNotFailAConfinedProgramsListen(t *testing.T) {
	c := confined(t, fence.Confinement{GridOnly: true})
	if !c.Traces() || runtime.GOARCH != "amd64" {
		t.Skip("only a tracer on amd64 can have the call repeated")
	}
	const storm = "import signal as s; s.signal(s.SIGALRM, lambda *_: 0); s.setitimer(s.ITIMER_REAL, 1e-3, 1e-3); "
	if got := try(t, c, storm+"[create_server(('127.0.0.1', 0)).close() for _ in range(1000)]; s.setitimer(s.ITIMER_REAL, 0); print('all')"); got != "all" {
		t.Error(got)
	}
}
