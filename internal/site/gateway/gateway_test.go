package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
)

// The worker's only wire: a port on its own loopback, carried over a Unix socket to the gateway.
const (
	wireVariable = "TESS_TEST_WIRE"
	wireAddress  = "127.0.0.1:3128"
)

func TestMain(m *testing.M) {
	if socket := os.Getenv(wireVariable); socket != "" {
		fmt.Fprintln(os.Stderr, worker(socket, os.Args[1:]))
		return
	}
	m.Run()
}

// worker runs argv in the new network namespace that it was started in.
func worker(socket string, argv []string) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	lo, _ := unix.NewIfreq("lo")
	lo.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, lo); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", wireAddress)
	if err != nil {
		return err
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM) // the wire stays up while the pilot leaves
	go forward(listener, "unix", socket)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd.Run()
}

func forward(listener net.Listener, network, address string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial(network, address)
		if err != nil {
			near.Close()
			continue
		}
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		go func() { _, _ = io.Copy(near, far); near.Close() }()
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func ask(gateway, method, target string) int {
	conn, err := net.Dial("tcp", gateway)
	if err != nil {
		return 0
	}
	defer conn.Close()
	fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\n\r\n", method, target, gateway)
	var status int
	_, _ = fmt.Fscanf(bufio.NewReader(conn), "HTTP/1.1 %d", &status)
	return status
}

func TestGateway(t *testing.T) {
	shape := gridtest.Small()
	shape.Pilots = 0
	g := gridtest.Start(t, shape)
	token := "@" + localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0")
	addresses, err := node.FreeAddresses(1)
	check(t, err)
	gateway := g.Command(t.Context(), "gateway", "--join", token, "--listen", addresses[0])
	gateway.Env = append(gateway.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	check(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	g.Eventually("the gateway", func() bool { return ask(addresses[0], "GET", "/healthz") == http.StatusOK })

	t.Run("is no open proxy", func(t *testing.T) {
		stranger := httptest.NewServer(http.NotFoundHandler())
		defer stranger.Close()
		for _, r := range [][2]string{{"CONNECT", stranger.Listener.Addr().String()}, {"GET", stranger.URL}, {"CONNECT", g.Process("origin-0").Address}} {
			if status := ask(addresses[0], r[0], r[1]); status != http.StatusForbidden {
				t.Errorf("%v gave %d", r, status)
			}
		}
	})

	t.Run("carries work, blocks, checkpoints and outputs", func(t *testing.T) {
		g := g.With(t)
		socket := filepath.Join(g.Dir, "wire")
		wire, err := net.Listen("unix", socket)
		check(t, err)
		defer wire.Close()
		go forward(wire, "tcp", addresses[0])
		startPilot := func(name string) *exec.Cmd {
			cmd := exec.CommandContext(t.Context(), os.Args[0], gridtest.Build(t), "pilot", "--join", token, "--name", name, "--dir", t.TempDir(),
				"--slots", "1", "--memory", "4GB", "--no-namespaces", "--any-user", "--lifetime", "1000h", "--proxy", "http://"+wireAddress)
			cmd.Env, cmd.Stderr = append(os.Environ(), wireVariable+"="+socket), t.Output()
			cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Setpgid: true,
				UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}}
			if err := cmd.Start(); err != nil {
				t.Skipf("this machine forbids network namespaces: %v", err)
			}
			t.Cleanup(func() { _ = cmd.Wait() })
			return cmd
		}
		first := startPilot("first")
		g.Write(g.Archive, "data/a", []byte("from the archive\n"))
		g.Run("dataset", "add", "data", "data/")
		// The first attempt saves on notice. Only a second that gets that checkpoint can finish.
		began := filepath.Join(g.Work, "began")
		task := g.Run("submit", "--dataset", "data", "--checkpoint", "state", "--output", "out", "--", "sh", "-c",
			`if [ -e state ]; then cat "$1" state > out; exit; fi; trap 'echo saved > state; exit 85' TERM; touch "$0"; sleep 600 & wait`, began, "{inputs}")
		g.Eventually("the job to start", func() bool { _, err := os.Stat(began); return err == nil })
		check(t, syscall.Kill(-first.Process.Pid, syscall.SIGTERM))
		startPilot("second")
		g.Run("wait", task, "--timeout", "1m")
		g.Run("get", task, "results")
		if out, err := os.ReadFile(g.Work + "/results/0/out"); string(out) != "from the archive\nsaved\n" {
			t.Fatalf("the job wrote %q: %v", out, err)
		}
	})
}
