package simgrid

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/simgrid/simdisk"
)

// simulate runs a story in virtual time. Each has a process of its own, since the servers log to slog's default,
// their syncs are intercepted for good, and one that panics or hangs must not end the others.
func simulate(t *testing.T, seed uint64, story func(*grid)) {
	if dir := os.Getenv("TESS_SIM_FOLDER"); dir != "" {
		inside(t, dir, seed, story)
	}
	t.Parallel()
	dir, err := os.MkdirTemp("/dev/shm", "simgrid")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.timeout=0", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	child.Env = append(os.Environ(), "TESS_SIM_FOLDER="+dir, "TMPDIR="+dir, "GOMAXPROCS=1", "GOGC=300")
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	said, err := child.CombinedOutput()
	if err == nil && !bytes.Contains(said, []byte(passed)) {
		err = errors.New("the story did not run")
	}
	if err != nil || os.Getenv("TESS_SIM_KEEP") != "" {
		kept, keepErr := os.MkdirTemp("", "simgrid-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
		keepErr = errors.Join(keepErr, os.WriteFile(filepath.Join(dir, "logs", "output"), said, 0o600), os.CopyFS(kept, os.DirFS(filepath.Join(dir, "logs"))))
		t.Log("the history and the nodes' log are in", kept, cmp.Or[any](keepErr, ""))
	}
	if err != nil {
		t.Fatalf("%v: %.6000s", err, said)
	}
	t.Logf("%s, in %.1f s of CPU", bytes.TrimSpace(said), (child.ProcessState.UserTime() + child.ProcessState.SystemTime()).Seconds())
}

const passed = "held:"

// inside never returns, since a bubble cannot end while its servers run.
func inside(t *testing.T, dir string, seed uint64, story func(*grid)) {
	logs := filepath.Join(dir, "logs")
	check(os.Mkdir(logs, 0o700))
	slog.SetDefault(slog.New(slog.NewTextHandler(must(os.Create(filepath.Join(logs, "nodes"))), nil)))
	disks, history := must(simdisk.Intercept()), must(os.Create(filepath.Join(logs, "history")))
	if path := os.Getenv("TESS_SIM_PROFILE"); path != "" {
		check(pprof.StartCPUProfile(must(os.Create(path))))
	}
	var seconds atomic.Int64
	ended := make(chan struct{})
	go watch(&seconds, ended, filepath.Join(logs, "goroutines"))
	// Files get their dates from the real clock, so the virtual one starts just ahead of it.
	began := time.Now().Truncate(time.Hour).Add(time.Hour + time.Minute)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(began))
		g := newGrid(dir, seed, disks, history)
		g.pulse = time.NewTicker(time.Second)
		go func() {
			for range g.pulse.C {
				seconds.Add(1)
			}
		}()
		story(g)
		fmt.Println(passed, time.Since(began).Round(time.Second), g.summary())
		ended <- struct{}{}
		<-ended
	})
}

// watch ends the process, by the real clock, once the story has ended or virtual time stands still.
// That time moves only while every goroutine waits for a channel, a timer or a sync.Cond. A busy machine does not look like that.
func watch(seconds *atomic.Int64, ended <-chan struct{}, dump string) {
	for last, still := int64(-1), 0; ; last = seconds.Load() {
		select {
		case <-ended:
			pprof.StopCPUProfile()
			syscall.Exit(0) // testing refuses os.Exit(0)
		case <-time.After(2 * time.Second):
		}
		if still++; seconds.Load() != last {
			still = 0
			continue
		}
		all := make([]byte, 256<<20)
		all = all[:runtime.Stack(all, true)]
		var awake []string
		working := false
		for stack := range strings.SplitSeq(string(all), "\n\n") {
			if state, _, _ := strings.Cut(stack, "\n"); strings.Contains(state, "synctest bubble") && !strings.Contains(state, "(durable)") {
				awake, working = append(awake, stack), working || !strings.Contains(state, "Mutex") && !strings.Contains(state, "IO wait")
			}
		}
		if len(awake) > 0 && !working && still > 1 || still > 300 {
			check(os.WriteFile(dump, all, 0o600))
			fail("virtual time stands still for these goroutines. A lock that is held during a wait must be a turn.Lock.\n\n%s", strings.Join(awake[:min(len(awake), 3)], "\n\n"))
		}
	}
}

// fail ends the process, from any goroutine.
func fail(format string, args ...any) {
	fmt.Printf("BROKEN "+format+"\n", args...)
	os.Exit(1)
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
