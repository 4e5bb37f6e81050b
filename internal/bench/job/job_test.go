package job

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/platform/waittest"
)

// A run is the program, started from the test's own binary, and the replay's end of its socket.
type run struct {
	*exec.Cmd
	lines *bufio.Scanner
	gauge Gauge
}

func start(t *testing.T, dir string, b Brief, inputs ...string) run {
	l, err := new(net.ListenConfig).Listen(t.Context(), "unix", filepath.Join(t.TempDir(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	self, _ := os.Executable()
	cmd := exec.CommandContext(t.Context(), self, append([]string{Command, l.Addr().String(), "j"}, inputs...)...)
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	gauge, err := ReceiveGauge(conn.(*net.UnixConn))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { gauge.Close() })
	fmt.Fprintln(conn, b)
	return run{cmd, bufio.NewScanner(conn), gauge}
}

// await returns the time slept that the next message of that kind gives.
func (r run) await(t *testing.T, what string) (slept time.Duration) {
	for r.lines.Scan() {
		if _, err := fmt.Sscanf(r.lines.Text(), what+" %d", &slept); err == nil {
			return slept
		}
	}
	t.Fatalf("the program ended without saying %q", what)
	return 0
}

func TestSavesDoNotChangeTheAnswer(t *testing.T) {
	dir := t.TempDir()
	a, b := (&scenario.File{ContentSeed: "a"}).Content(0, 100_000), (&scenario.File{ContentSeed: "b"}).Content(0, 5_000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(a))
	}))
	defer server.Close()
	if err := os.WriteFile(filepath.Join(dir, "b"), b, 0o600); err != nil {
		t.Fatal(err)
	}
	brief := Brief{Compute: time.Second, OutputBytes: 300, CheckpointBytes: 256, Inputs: 2, Spans: []Span{{0, 10, 100}, {0, 900, 7}, {0, 70_000, 10_001}, {1, 3, 4_000}, {1, 4_500, 9}}}
	for exit := exitSaved; exit != 0; {
		r := start(t, dir, brief, server.URL+"/a", "b")
		r.await(t, Work)
		_ = r.Process.Signal(SaveSignal)
		time.Sleep(brief.Compute / 10)
		_ = r.Process.Signal(syscall.SIGTERM)
		_ = r.Wait()
		exit = r.ProcessState.ExitCode()
		if exit != 0 && exit != exitSaved {
			t.Fatal(r.ProcessState)
		}
	}
	result, _ := os.ReadFile(filepath.Join(dir, ResultFile))
	if want := fmt.Sprintf("%x ", scenario.Answer("j", slices.Concat(a[10:110], a[900:907], a[70_000:80_001], b[3:4_003], b[4_500:4_509]))); len(result) != 300 || !strings.HasPrefix(string(result), want) {
		t.Errorf("got %q, want %q", result, want)
	}
}

func TestAPauseStopsProgress(t *testing.T) {
	const pause = time.Second
	began := time.Now()
	r := start(t, t.TempDir(), Brief{Compute: time.Hour, CheckpointBytes: 1})
	r.await(t, Work)
	time.Sleep(100 * time.Millisecond) // so that the pause falls in its sleep
	_ = r.Process.Signal(syscall.SIGSTOP)
	_, _ = syscall.Wait4(r.Process.Pid, nil, syscall.WUNTRACED, nil)
	time.Sleep(pause)
	_, _ = r.Process.Signal(syscall.SIGCONT), r.Process.Signal(syscall.SIGTERM)
	if slept, awake := r.await(t, Saved), time.Since(began)-pause; slept > awake {
		t.Errorf("it slept for %v, but was awake for only %v", slept, awake)
	}
	_ = r.Wait()
}

func TestTheGaugeCountsTicksUpToADeathOrAStopBeforeIt(t *testing.T) {
	const nap = 300 * time.Millisecond
	for _, stopped := range []bool{false, true} {
		began := time.Now()
		r := start(t, t.TempDir(), Brief{Compute: steps * time.Hour})
		r.await(t, Work)
		waittest.Until(t, "it has slept for a while", func() bool {
			b := make([]byte, gaugeSize)
			_, _ = r.gauge.ReadAt(b, 0)
			// Each tick needs a core, so a job earns at most one while it waits for a core, or for a stop to reach it.
			if asleep := time.Duration(asCountdown(b).tick.Nano()); asleep > 50*time.Millisecond {
				t.Fatalf("it asked to sleep for %v at once", asleep)
			}
			return asCountdown(b).rest <= time.Hour-nap-tick
		})
		var away time.Duration
		if stopped {
			_ = r.Process.Signal(syscall.SIGSTOP)
			_, _ = syscall.Wait4(r.Process.Pid, nil, syscall.WUNTRACED, nil)
			away = time.Second
			time.Sleep(away)
		}
		_, _ = r.Process.Kill(), r.Wait()
		if slept, awake := time.Hour-r.gauge.Left(), time.Since(began)-away; slept < nap || slept > awake {
			t.Errorf("stopped %v: the gauge says %v, not between %v and %v", stopped, slept, nap, awake)
		}
	}
}
